package demo

import (
	"io"
	"testing"
)

func TestTwoDemosNeverPickTheSamePort(t *testing.T) {
	picked := map[string]bool{}
	for range 2 {
		s := newStage(t.Context(), "", "", io.Discard)
		t.Cleanup(s.close)
		s.port = 0
		for range 3 {
			addr, err := s.freeAddress()
			if err != nil || picked[addr] {
				t.Fatalf("%s was picked before, or %v", addr, err)
			}
			picked[addr] = true
		}
	}
}
