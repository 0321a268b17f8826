package route

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/challenge/rerun"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// denying answers that it lacks the module, with a provider's signature for some nonce, or else for the asker's.
func denying(signer mesh.ProviderID, nonce string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		denial := job.NoModule{Module: job.ModuleHash(job.WordCount), Nonce: r.URL.Query().Get("nonce") + nonce}
		signature := denial.Sign(catalogtest.ProviderKey(signer))
		w.Header().Set(job.NoModuleHeader, fmt.Sprintf("%x", signature[:]))
		w.WriteHeader(http.StatusNotFound)
	}
}

func TestAModuleThatNoAuditorServesIsJudgedAsAnInputIs(t *testing.T) {
	sending := func(data []byte) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(data) }
	}
	holders := rerun.Fetch{Holders: true}
	for name, c := range map[string]struct {
		provider http.HandlerFunc
		order    rerun.Fetch
		want     error
		gone     bool
	}{
		"served":               {sending(job.WordCount), holders, nil, false},
		"probed":               {sending(job.WordCount), rerun.Fetch{Holders: true, Probe: true}, rerun.ErrIncomplete, false},
		"not this one's turn":  {sending(job.WordCount), rerun.Fetch{}, rerun.ErrIncomplete, false},
		"other bytes":          {sending([]byte("other")), holders, rerun.ErrRefused, false},
		"denied":               {denying(0, ""), holders, rerun.ErrRefused, true},
		"denied by a relay":    {http.NotFound, holders, rerun.ErrRefused, false},
		"denied by another":    {denying(1, ""), holders, rerun.ErrRefused, false},
		"a denial is replayed": {denying(0, "earlier"), holders, rerun.ErrRefused, false},
	} {
		server, providers := httptest.NewServer(c.provider), catalogtest.WithJobs(catalogtest.Providers(1))
		providers[0].URL = server.URL
		m := catalogtest.New(t, 4, providers, []catalog.Item{{ID: catalog.EmptyItem, Holders: []catalog.Holder{{Provider: 0}}}})
		kept := false
		n := &Network{
			Fetch: fetch.Config{Allow: fetch.Loopback}, Inputs: cacheOf(t, 1<<20),
			Module:     func(context.Context, mesh.Hash, uint64) ([]byte, error) { return nil, fs.ErrNotExist },
			KeepModule: func(mesh.Hash, []byte) { kept = true },
		}
		rec := &job.Record{Job: job.Job{Program: job.Program{Module: job.ModuleHash(job.WordCount)}, Input: catalog.EmptyItem}}
		c.order.Turn = time.Minute
		out := n.FetchInput(t.Context(), audit.View{Catalog: m.Version, Charter: m.Genesis.Charter}, rec, &c.order)
		if !errors.Is(out.Err, c.want) || out.ModuleGone != c.gone || kept != (c.want == nil) {
			t.Errorf("%s: %+v, and the module is kept: %v", name, out, kept)
		}
		server.Close()
	}
}
