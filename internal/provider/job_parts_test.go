package provider

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/job"
)

// Auditors ask for a part at the size that the manifest states. If a daemon ran a job that
// understates one, they could never fetch that part, and would hold its pay for good.
func TestAPartsSizeIsCheckedThoughAnotherJobIsFetchingIt(t *testing.T) {
	data := []byte("the bytes of a part")
	asked, answer := make(chan struct{}, 64), make(chan struct{})
	auditor := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		asked <- struct{}{}
		<-answer
		_, _ = w.Write(data)
	}))
	defer auditor.Close()
	d := start(t, func(c *Config) {
		c.Notes, c.Fetch = t.TempDir(), &fetch.Config{Allow: fetch.Loopback}
		roster := c.Authority.genesis.Charter.Roster
		for i := range roster {
			roster[i].URL = auditor.URL
		}
	})
	keep := func(size int) <-chan error {
		done, part := make(chan error, 1), job.Part{Hash: job.ModuleHash(data), Size: uint64(size)}
		go func() { done <- d.keepParts(t.Context(), &jobCall{manifest: &job.Manifest{Module: part}}) }()
		return done
	}
	right := keep(len(data))
	<-asked
	wrong := keep(len(data) - 1)
	select {
	case <-asked:
	case <-time.After(500 * time.Millisecond): // so it waits for the other job's fetch
	}
	close(answer)
	if check(t, <-right); <-wrong == nil {
		t.Error("the job with the wrong size may run")
	}
}
