package auditor

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/job/jobfiles"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// drippingMesh is 25 servers. The first eight drip, and only the last has the module.
type drippingMesh struct{ module []byte }

func (m *drippingMesh) RoundTrip(r *http.Request) (*http.Response, error) {
	answer := &http.Response{StatusCode: http.StatusOK, ContentLength: -1, Request: r, Body: io.NopCloser(bytes.NewReader(m.module))}
	if server := must(strconv.Atoi(r.URL.Host)); server < 8 {
		answer.Body = io.NopCloser(drip{r.Context()})
	} else if server < 24 {
		answer.StatusCode = http.StatusNotFound
	}
	return answer, nil
}

// drip yields a little more than the least that keeps a download alive.
type drip struct{ ctx context.Context }

func (d drip) Read(b []byte) (int, error) {
	n := min(len(b), 8<<10)
	wait.For(d.ctx, time.Duration(n)*time.Second/(8<<10))
	return n, d.ctx.Err()
}

func TestAuditorsThatDripModulesDelayARerunOnlyBriefly(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g, servers := meshtest.New(4).Genesis, &drippingMesh{job.WordCount}
		o := remote.Options{Only: true, HTTP: &http.Client{Transport: servers}}
		for i := range 25 {
			o.Servers = append(o.Servers, fmt.Sprint("http://", i))
		}
		n := &moduleStore{pool: remote.New(g, o)}
		n.latest = func() *held { return &held{next: g.Charter, after: g.Charter} }
		for range 30 {
			n.Dir = t.TempDir()
			began := time.Now()
			if got, err := n.fetch(t.Context(), job.ModuleHash(job.WordCount), g.Charter.Params.JobModuleBytes); err != nil || !bytes.Equal(got, job.WordCount) || time.Since(began) > 5*time.Second {
				t.Fatalf("got %d bytes and %v after %v", len(got), err, time.Since(began))
			}
		}
		if first := n.pool.Servers()[8].URL; first != o.Servers[8] {
			t.Errorf("lacking a module cost a server its place, to %s", first)
		}
	})
}

func TestAModuleIsFetchedUnderItsJobsLimitAndNotTodays(t *testing.T) {
	g, module := meshtest.New(4).Genesis, make([]byte, 2000)
	g.Charter.Params.JobModuleBytes = 1 << 10
	o := remote.Options{Only: true, Servers: []string{"http://24"}, HTTP: &http.Client{Transport: &drippingMesh{module}}}
	n := &moduleStore{pool: remote.New(g, o), Modules: jobfiles.Modules{Dir: t.TempDir()}}
	n.latest = func() *held { return &held{next: g.Charter, after: g.Charter} }
	if _, err := n.fetch(t.Context(), job.ModuleHash(module), 8<<20); err != nil {
		t.Error(err)
	}
}
