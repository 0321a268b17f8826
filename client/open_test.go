package client_test

import (
	"bytes"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/iotest"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/content"
)

func TestAnOpenItemBehavesAsAFile(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	c := w.open(client.Options{})
	for _, data := range [][]byte{w.small, {}} {
		f := must(c.Open(t.Context(), content.ID(data)))
		if err := iotest.TestReader(f, data); err != nil {
			t.Error(err)
		}
		must(0, f.Close())
		wantError(t, second(f.Read(make([]byte, 1))), fs.ErrClosed)
	}
	wantError(t, second(c.Open(t.Context(), client.ItemID{1})), client.ErrNotFound)

	request, answer := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil), httptest.NewRecorder()
	request.Header.Set("Range", "bytes=70000-199999")
	f := must(c.Open(t.Context(), content.ID(w.data)))
	defer f.Close()
	http.ServeContent(answer, request, "", time.Time{}, f)
	if !bytes.Equal(answer.Body.Bytes(), w.data[70_000:200_000]) {
		t.Errorf("a range over HTTP gave %d bytes", answer.Body.Len())
	}
}

func TestAReadThatNoHolderCanFinishFailsAndCanGoOnLater(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	f := must(w.open(client.Options{}).Open(t.Context(), content.ID(w.data)))
	defer f.Close()
	for i := range 3 {
		w.providers[i].serve(http.NotFoundHandler())
	}
	w.providers[0].serve(corrupting(w.daemons[0]))
	start, err := io.ReadAll(f)
	if err == nil {
		t.Fatalf("%d bytes were taken for the whole item", len(start))
	}
	w.providers[1].serve(w.daemons[1])
	if rest := must(io.ReadAll(f)); !bytes.Equal(append(start, rest...), w.data) {
		t.Errorf("got %d and then %d bytes", len(start), len(rest))
	}
}
