package client_test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/provider/reach"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// The client repeats the same signed request on the next way, and takes the daemon's 409 as final.
//
// Known issue (delay): If a relay stops during a job, the job fails with status 409, although the provider's other
// relay works. It takes an input that no other holder runs jobs on.
// To avoid it: Run the job again.
func TestKnownBugARelayThatStopsFailsARunningJob(t *testing.T) {
	w := newWorld(t)
	var stopping atomic.Bool
	daemon := reach.Handler(catalogtest.ProviderKey(3), w.daemons[3])
	relay := http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost && stopping.Swap(false) {
			daemon.ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		}
		daemon.ServeHTTP(out, r)
	})
	p := w.Version.Providers()[3]
	p.URL = relayed.Address{Key: p.Key, Relays: []string{newHost(t, relay).Listener.Addr().String(), newHost(t, relay).Listener.Addr().String()}}.String()
	other := w.Version.Providers()[0]
	other.RunsJobs = false
	w.Change(t, catalog.Draft{Providers: []catalog.Provider{other, p}})
	w.pass(1)
	w.taking()
	c, order := w.open(client.Options{}), client.Job{Module: job.WordCount, Input: content.ID(w.small)}
	must(c.Run(t.Context(), w.Archive, order))
	stopping.Store(true)
	_, err := c.Run(t.Context(), w.Archive, order)
	knownbug.Expect(t, err != nil, "the job's error is: %v", err)
}
