package client_test

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/content"
)

func TestReadsOfOneItemNeedOneProofAVerdict(t *testing.T) {
	w := newWorld(t)
	id, honest := content.ID(w.data), w.Handler()
	var proofs atomic.Int64
	c := w.open(client.Options{OnlyServers: true}, newHost(t, http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.RawQuery, id.String()) {
			proofs.Add(1)
		}
		honest.ServeHTTP(out, r)
	})))
	for verdicts := int64(1); verdicts <= 2; verdicts++ {
		w.pass(1)
		must(c.Latest(t.Context()))
		for offset := range uint64(5) {
			must(c.GetRange(t.Context(), id, offset, 10, io.Discard))
		}
		if proofs.Load() != verdicts {
			t.Fatalf("%d proofs for %d verdicts", proofs.Load(), verdicts)
		}
	}
}
