package client_test

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// The offers are raced, newest first, and the race widens every 0.4 s. An old offer that came whole then wins at once.
// A fix must still not let a liar hold a read up, by offering a new bulletin and sending it slowly.
//
// Known issue (delay): If some servers offer an older bulletin, and those with the newest need over 0.4 s to send its list, a client can use the older one.
// A read may then try a suspended provider first. With more servers that offer the newest, they have up to about 1.6 s.
func TestKnownBugAnOldBulletinOutrunsANewOneThatComesSlowly(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	old := w.post(client.Down)
	w.post(client.Down, manyAnd(0)...)
	for _, liar := range w.auditors[1:] {
		liar.serve(w.replaying(old))
	}
	honest := w.Handler()
	w.auditors[0].serve(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if whole := r.URL.Path == "/"+layout.Bulletin && r.Header.Get("Range") == ""; !whole || wait.For(r.Context(), 1800*time.Millisecond) {
			honest.ServeHTTP(out, r)
		}
	}))
	transfer := must(w.open(client.Options{}, w.auditors[0]).GetInOrder(t.Context(), content.ID(w.data), io.Discard))
	knownbug.Expect(t, transfer.Attempts[0].Provider == 0, "the read tried the providers %v, of which 0 is suspended", tried(transfer.Attempts))
}
