package relay

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

// everyAuditor answers all requests with one handler.
type everyAuditor struct{ http.Handler }

func (a everyAuditor) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	a.ServeHTTP(w, httptest.NewRequestWithContext(r.Context(), r.Method, r.URL.String(), nil))
	return w.Result(), nil
}

func TestARestartedRelayGoesByNoVerdictButTheRecordedOne(t *testing.T) {
	m := publishtest.New(t, catalogtest.New(t, 4, catalogtest.Providers(1), nil))
	m.Close(publishtest.Epoch{})
	offered := m.Close(publishtest.Epoch{}).Epoch
	const unsure = 0
	for recorded, takes := range map[mesh.Epoch]bool{offered: true, offered + 1: false, offered - 1: false, unsure: false} {
		bubble.Test(t, func(t *testing.T) {
			r := must(New(Config{Address: "relay.example.org:7000", Log: slog.New(slog.DiscardHandler)}))
			ctx, stop := context.WithTimeout(t.Context(), time.Minute)
			defer stop()
			r.Follow(ctx, m.Genesis, remote.Options{RosterHTTP: &http.Client{Transport: everyAuditor{m.Handler()}}}, func(context.Context) (*mesh.Charters, error) {
				if recorded == unsure {
					return nil, ErrUnrecorded
				}
				charters := mesh.Unchanging(m.Genesis.Charter)
				charters.Epoch = recorded
				return charters, nil
			})
			if _, _, known := r.tenants.count(); known != takes {
				t.Errorf("with verdict %d on record, it takes the list of verdict %d: %v", recorded, offered, known)
			}
		})
	}
}
