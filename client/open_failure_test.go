package client_test

import (
	"errors"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/format/content"
)

// hangingUp sends the first half of each answer.
func hangingUp(honest http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		whole := httptest.NewRecorder()
		honest.ServeHTTP(whole, r)
		maps.Copy(w.Header(), whole.Header())
		w.Header().Set("Content-Length", strconv.Itoa(whole.Body.Len()))
		w.WriteHeader(whole.Code)
		_, _ = w.Write(whole.Body.Next(whole.Body.Len() / 2))
	})
}

func TestAHolderThatHangsUpDoesNotLookLikeTheEndOfTheFile(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	f := must(w.open(client.Options{}).Open(t.Context(), content.ID(w.data)))
	defer f.Close()
	for i, p := range w.providers {
		p.serve(hangingUp(w.daemons[i]))
	}
	into := make([]byte, 100_000)
	for _, err := range []error{second(io.ReadAll(f)), second(f.ReadAt(into, 0))} {
		if !errors.Is(err, download.ErrUnreadable) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("got %v", err)
		}
	}
}
