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
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/job/jobfiles"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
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

func TestManyLiarsThatDripDelayAModuleByUnderAMinute(t *testing.T) {
	var took time.Duration
	bubble.Test(t, func(t *testing.T) {
		g, liars := meshtest.New(4).Genesis, &lastAsked{servers: 100}
		o := remote.Options{Only: true, HTTP: &http.Client{Transport: liars}}
		for i := range liars.servers {
			o.Servers = append(o.Servers, fmt.Sprint("http://", i))
		}
		n := &moduleStore{pool: remote.New(g, o), Modules: jobfiles.Modules{Dir: t.TempDir()}}
		began := time.Now()
		must(n.fetch(t.Context(), job.ModuleHash(job.WordCount), g.Charter.Params.JobModuleBytes))
		took = time.Since(began)
	})
	if took > time.Minute {
		t.Errorf("the fetch takes %v", took)
	}
}

func TestAnAuditorFetchesTheModulesOfHeldJobs(t *testing.T) {
	g, hash := meshtest.New(4).Genesis, job.ModuleHash(job.WordCount)
	o := remote.Options{Only: true, Servers: []string{"http://24"}, HTTP: &http.Client{Transport: &drippingMesh{job.WordCount}}}
	n := &moduleStore{pool: remote.New(g, o), Modules: jobfiles.Modules{Dir: t.TempDir()}}
	state := docket.State{Holds: []docket.Hold{docket.NewHold(job.Record{Job: job.Job{Program: job.Program{Module: hash}}}, 1)}}
	n.latest = func() *held {
		return &held{table: verdict.NewTable(verdict.Origin(g).Header, state.Sections()), next: g.Charter, after: g.Charter}
	}
	if n.keepHeld(t.Context()); !n.Touch(hash) {
		t.Error("it lacks the module")
	}
}
