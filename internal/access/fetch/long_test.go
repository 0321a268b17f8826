package fetch

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestALongChallengeVerifiesEveryByteAndKeepsNone(t *testing.T) {
	data := make([]byte, 40*content.GroupSize)
	id, item := content.InMemory(data)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, want, _ := content.ParseRead(r.URL.Path, r.URL.RawQuery)
		_ = item.WriteSlice(w, want)
	}))
	defer server.Close()
	f := New(Config{Allow: Loopback, Timeout: time.Minute})
	for _, want := range []mesh.Outcome{mesh.Pass, mesh.BadData} {
		kept, outcome, err := f.Challenge(t.Context(), Source{URL: server.URL}, id, item.Size, 0, item.Size)
		if outcome != want || len(kept) > 0 {
			t.Errorf("%v with %d bytes, want %v and none: %v", outcome, len(kept), want, err)
		}
		if want == mesh.Pass {
			data[len(data)/2]++
		}
	}
}
