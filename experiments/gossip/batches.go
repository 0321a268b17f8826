package main

import (
	"github.com/auditmesh/auditmesh/experiments/internal/rig"
	"github.com/auditmesh/auditmesh/internal/agree/replica"
	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// batcher is the product's exchange. It also gathers a receipt, which the rival does not.
type batcher struct {
	rig.Place
	*links
	keyed *meshtest.Mesh
}

func startBatches(place rig.Place) rig.Auditor {
	return &batcher{place, connect(place, everyone(place)), meshtest.New(place.N)}
}

func (a *batcher) Prepare(t rig.Trial) func() rig.Outcome {
	g, secret, results := a.keyed.Genesis, a.keyed.Auditors[a.Seat], observe(t, a.Seat)
	g.Charter.Params.BatchProviders = batch.MaxRuns
	scope := exchange.Scope{Scope: batch.Scope{Mesh: g.ID(), Slots: 1, Charter: g.Charter}, Epoch: mesh.Epoch(t.Number)}
	pool := exchange.New(exchange.Config{Scope: scope, Seat: a.Seat, Secret: secret})
	pool.Start(0)
	return func() rig.Outcome {
		header := batch.Header{Epoch: scope.Epoch, Author: mesh.AuditorID(a.Seat)}
		pool.Publish(0, batch.Sign(secret, scope.Mesh, header, batch.Body{Results: batch.Compress(results)}), true)
		a.exchange(pool)
		var failures tally
		for author := range a.N {
			for run := range pool.Batch(author, 0).Results.Unusual() {
				failures.add(author, run)
			}
		}
		return failures.outcome()
	}
}

// exchange returns when the pool has every batch, and a receipt for its own.
func (a *batcher) exchange(pool *exchange.Pool) {
	for held, receipts := 1, 0; ; {
		out := pool.Drain()
		for _, s := range out.Send {
			if data := (replica.Packet{Epoch: pool.Epoch, Message: s.Message}).Encode(); s.To == exchange.Everyone {
				a.broadcast(data, -1)
			} else {
				a.out[s.To] <- data
			}
		}
		if held, receipts = held+len(out.Accepted), receipts+len(out.Receipts); held == a.N && receipts > 0 {
			return
		}
		f := <-a.in
		if p := rig.Must(replica.Decode(f.data)); p.Epoch == pool.Epoch {
			rig.Check(pool.Receive(0, f.from, p.Message))
		}
	}
}
