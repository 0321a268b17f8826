package auditor

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/auditor/jobfiles"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// lastAsked is servers that all drip, but for the one that is asked last. Chance can put a module's holder there.
type lastAsked struct {
	servers int

	mu    sync.Mutex
	asked []string
}

func (m *lastAsked) RoundTrip(r *http.Request) (*http.Response, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !slices.Contains(m.asked, r.URL.Host) {
		m.asked = append(m.asked, r.URL.Host)
	}
	var body io.Reader = drip{r.Context()}
	if slices.Index(m.asked, r.URL.Host) == m.servers-1 {
		body = bytes.NewReader(job.WordCount)
	}
	return &http.Response{StatusCode: http.StatusOK, ContentLength: -1, Request: r, Body: io.NopCloser(body)}, nil
}

// See journal/bug-modules-dripped.md.
//
// Known issue (delay): Many lying auditors that answer slowly can delay another's fetch of a job's module by minutes,
// and by half an hour if 99 are asked before its holder. Its re-runs wait meanwhile.
func TestKnownBugManyLiarsThatDripDelayAModuleByMinutes(t *testing.T) {
	var took time.Duration
	bubble.Test(t, func(t *testing.T) {
		g, liars := meshtest.New(4).Genesis, &lastAsked{servers: 100}
		o := remote.Options{Only: true, HTTP: &http.Client{Transport: liars}}
		for i := range liars.servers {
			o.Servers = append(o.Servers, fmt.Sprint("http://", i))
		}
		n := &node{pool: remote.New(g, o), modules: jobfiles.Modules{Dir: t.TempDir()}}
		began := time.Now()
		must(n.module(t.Context(), job.ModuleHash(job.WordCount), g.Charter.Params.JobModuleBytes))
		took = time.Since(began)
	})
	knownbug.Expect(t, took > time.Minute, "the fetch takes %v", took)
}
