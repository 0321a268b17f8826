package relay

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

// answering gives all requests to a handler, or fails them if it has none.
type answering struct{ http.Handler }

func (a answering) RoundTrip(r *http.Request) (*http.Response, error) {
	if a.Handler == nil {
		return nil, http.ErrServerClosed
	}
	w := httptest.NewRecorder()
	a.ServeHTTP(w, httptest.NewRequestWithContext(r.Context(), r.Method, r.URL.String(), nil))
	return w.Result(), nil
}

func TestARelayThatRestartsWhileTheAuditorsAreDownKnowsItsProviders(t *testing.T) {
	providers := catalogtest.WithJobs(catalogtest.Providers(1))
	m, file := publishtest.New(t, catalogtest.New(t, 4, providers, nil)), filepath.Join(t.TempDir(), "providers")
	m.Close(publishtest.Epoch{})
	for run, auditors := range []answering{{m.Handler()}, {}, {}} {
		bubble.Test(t, func(t *testing.T) {
			r := must(New(Config{Address: "relay.example.org:7700", ProvidersFile: file, Log: slog.New(slog.DiscardHandler)}))
			ctx, stop := context.WithTimeout(t.Context(), time.Minute)
			defer stop()
			r.Follow(ctx, m.Genesis, remote.Options{RosterHTTP: &http.Client{Transport: auditors}}, func(context.Context) (*mesh.Charters, error) {
				charters := mesh.Unchanging(m.Genesis.Charter)
				charters.Epoch = m.Last.Epoch
				return charters, nil
			})
			if _, listed := r.tenants.find(providers[0].Key); !listed {
				t.Errorf("in run %d the relay does not forward for the provider", run)
			}
		})
	}
}
