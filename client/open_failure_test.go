package client_test

import (
	"errors"
	"io"
	"net/http"
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/format/content"
)

func TestAHolderThatHangsUpDoesNotLookLikeTheEndOfTheFile(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	f := must(w.open(client.Options{}).Open(t.Context(), content.ID(w.data)))
	defer f.Close()
	for _, p := range w.providers {
		p.serve(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	}
	into := make([]byte, 100_000)
	for _, err := range []error{second(f.Read(into)), second(f.ReadAt(into, 0))} {
		if !errors.Is(err, download.ErrUnreadable) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("got %v", err)
		}
	}
}
