package remote

import "testing"

func TestAPageMayBeginWithAByteOrderMark(t *testing.T) {
	if !isPage([]byte("\uFEFF<!doctype html>")) || isPage([]byte("\uFEFF{}")) {
		t.Error("the mark decides what is a page")
	}
}
