package client_test

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/challenge/rerun"
	"github.com/auditmesh/auditmesh/internal/challenge/route"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/job/cache"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// Auditors do ask the runner, but its daemon reads only from its store. It must not answer those reads from its cache, which would
// then pass challenges of a lost copy for a day. A fix needs a route of its own, and a cache that keeps an input while it is held.
//
// Known issue (delay): A provider that fetched a job's input does not serve it to auditors. If the input's holders withhold it or are down,
// that provider's pay for jobs is held, and it soon gets no more jobs, until the input can be read or is dropped. It is not convicted.
// To avoid it: Run `repair`, and drop an input that is lost.
func TestKnownBugARunnerDoesNotServeTheInputThatItFetched(t *testing.T) {
	w := newJobWorld(t)
	w.pass(1)
	w.taking()
	rec := must(w.count(w.open(client.Options{}))).Record
	fetchAsAnAuditor := func() error {
		network := route.Network{
			Fetch: fetch.Config{Allow: fetch.Loopback}, Inputs: cache.Open(t.TempDir(), func() uint64 { return 1 << 30 }),
			Module: func(context.Context, mesh.Hash, uint64) ([]byte, error) { return job.WordCount, nil },
		}
		view := audit.View{Catalog: w.Version, Charter: w.Version.Charter()}
		return network.FetchInput(t.Context(), view, &rec, &rerun.Fetch{Holders: true, Turn: time.Minute}).Err
	}
	if err := fetchAsAnAuditor(); err != nil {
		t.Fatal("with the holders up:", err)
	}
	for p, holder := range w.providers {
		if client.ProviderID(p) != rec.Provider {
			holder.stop()
		}
	}
	if len(must(filepath.Glob(filepath.Join(w.notes, "*", "fetched-inputs", rec.Input.String())))) != 1 {
		t.Fatal("the runner has not kept the input")
	}
	err := fetchAsAnAuditor()
	knownbug.Expect(t, err != nil, "with only the runner up, the auditor's fetch gives the error %v", err)
}
