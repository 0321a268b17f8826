package auditsim

import (
	"math"
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A forgery is how liars make batches that honest auditors hear, and a verdict reads otherwise or not at all.
type forgery int

const (
	unknownVersion forgery = iota
	firstVersion           // whichever plan the results follow
	// forked batches are left out of the input set, as after their author has signed a slot twice.
	forked
	forgeries
)

// pickForgery also has the first provider lose a copy, for the liars to hide.
func (w *world) pickForgery() {
	w.forgery, w.faultless, w.plot.withholds = forgery(w.rand.IntN(int(forgeries))), w.chance(0.5), false
	w.providers[0] = provider{latency: w.providers[0].latency, to: forever, lost: w.items[0].ID, onLost: mesh.BadData}
	w.trace("forgery %d; provider 0 has lost one from the start", w.forgery)
}

// forge signs a liar's batch anew. The first of an epoch claims every loss before an honest
// auditor can, and the others name providers, seats and runs that do not exist.
func (w *world) forge(a *auditor, b *batch.Batch) *batch.Batch {
	h, body := b.Header, b.Body
	body.Claims = nil
	if b.Slot == 0 {
		for p := range w.providers {
			if item := w.items[p]; w.providers[p].lost == item.ID {
				body.Claims = append(body.Claims, docket.ClaimOn(batch.Lost, batch.Target{Provider: mesh.ProviderID(p), Item: item.ID, Size: item.Size}.Around(0, 1)))
			}
		}
	} else if int(b.Slot) == w.schedule.Slots-2 {
		for _, p := range []mesh.ProviderID{providerCount, math.MaxUint32} {
			body.Claims = append(body.Claims,
				batch.Claim{Kind: batch.Lost, Provider: p, Item: w.items[0].ID, Chunks: 1}, batch.Claim{Kind: batch.Restored, Provider: p, Chunk: 1 << 50, Chunks: 1})
		}
	} else {
		wild := batch.NewSet([]int{providerCount, batch.MaxRuns - 1})
		body.ShutOut, body.Idle, body.Suspects = wild, wild, wild
		if b.Slot%2 == 0 {
			body.Tickets, body.Results.Runs = wild, body.Results.Runs+1000
		} else {
			body.Newest = math.MaxUint64
		}
	}
	switch w.forgery {
	case unknownVersion:
		h.Catalog = math.MaxUint32
	case firstVersion:
		h.Catalog = w.Genesis.Catalog.Seq
	}
	return batch.Sign(a.secret, w.Genesis.ID(), h, body)
}

// checkLosses checks that forgeries delay no loss but by one verdict for a fork. One that
// is met late in an epoch is due in the next verdict anyway.
func (w *world) checkLosses(f *final) {
	if !w.Forges || len(w.net.faults) > 0 {
		return
	}
	allowed := mesh.Epoch(1)
	if w.forgery == forked {
		allowed++
	}
	for id := range mesh.ProviderID(providerCount) {
		p := &w.providers[id]
		if p.metIn != 0 && f.Epoch >= p.metIn+allowed && !slices.ContainsFunc(w.verdicts[1:], func(v *final) bool { return v.state.Loss(id, p.lost) != nil }) {
			w.fail("losses: verdict %d lacks the copy that provider %d refused in epoch %d", f.Epoch, id, p.metIn)
		}
	}
}
