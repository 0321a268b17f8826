package route

import (
	"context"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/datagram"
	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// asStock is a catalog version that lists its first provider as a stock server.
type asStock struct{ *catalog.Version }

func (c asStock) Providers() []catalog.Provider {
	provider := c.Version.Providers()[0]
	provider.Kind = catalog.Stock
	return []catalog.Provider{provider}
}

func TestAReadOutlivesItsDaemonBeingListedAsStock(t *testing.T) {
	r := newRig(t, false, nil)
	read, now := audit.Read{View: &r.view, Patience: r.patience}, time.Now()
	exchange := r.prepare(now, &read, r.daemon(&read))
	r.daemon(&audit.Read{View: &audit.View{Catalog: asStock{r.view.Catalog.(*catalog.Version)}}})
	exchange.Heard = true
	r.hearDatagram(t.Context(), now, exchange, datagram.Unheard, nil, nil)
	if exchange.UnheardAfter != usualTurns {
		t.Errorf("the read turns to a connection after %d turns", exchange.UnheardAfter)
	}
}

func TestAWorkersPanicReachesTheRunnerAndResetMendsTheRouter(t *testing.T) {
	r := newRig(t, false, nil)
	ctx, stop := context.WithCancel(t.Context())
	plan := r.suspicion.plan
	r.Begin(ctx, []audit.Read{{Kind: audit.Recheck, View: &r.view, Target: batch.Target{Provider: 5}, Patience: r.patience}})
	for audit.Guard(func() {
		r.Wait(ctx, time.Millisecond, func(audit.ReadID, mesh.Outcome, []byte) { t.Fatal("it was answered") })
	}) == nil {
	}
	stop()
	r.Reset()
	r.Open(0, plan, noneFailed)
	if r.challenge(mesh.Pass); r.Stats().Ordinary != 2 {
		t.Errorf("the counts are %+v", r.Stats())
	}
}
