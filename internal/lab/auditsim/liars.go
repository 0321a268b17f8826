package auditsim

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// plot is what the liars have agreed on. They read nothing, and report passes
// unless it says otherwise.
type plot struct {
	victims     set       // providers that they slander
	slanderFrom mesh.Slot // in each epoch
	withholds   bool      // their batches, until cutoff
	frames      bool      // every honest auditor as idle, and the victims as having lost copies and shut them out
	pings       pingPolicy
}

// pingPolicy says when liars answer pings.
type pingPolicy int

const (
	always pingPolicy = iota
	never
	// whenItHarms answers only an auditor that cannot reach every provider, so that
	// its silences count and its passes may not.
	whenItHarms
	pingPolicies
)

// pickLiars turns as many as the first roster allows. Changes never shrink it.
func (w *world) pickLiars(n int) {
	w.plot = plot{
		victims: set(w.rand.Uint64() | w.rand.Uint64()), withholds: w.chance(0.3), frames: w.chance(0.7),
		pings: pingPolicy(w.rand.IntN(int(pingPolicies))),
	}
	if w.chance(0.3) {
		w.plot.slanderFrom = mesh.Slot(w.rand.IntN(w.schedule.Slots))
	}
	for _, id := range w.rand.Perm(n)[:mesh.Faulty(n)] {
		w.liars |= one(mesh.AuditorID(id))
		w.auditors[id].seams.Generate = w.lie
		if w.plot.frames {
			w.auditors[id].seams.Edit = w.frame
		}
	}
	w.trace("liars %b: %+v", w.liars, w.plot)
}

func (w *world) lie(p mesh.ProviderID, at time.Time) (mesh.Outcome, bool) {
	if _, slot, _ := w.schedule.At(at); w.plot.victims&one(p) != 0 && slot >= w.plot.slanderFrom {
		return mesh.BadData, true // so they also claim that copies are lost, and confirm each other's claims
	}
	return mesh.Pass, true
}

func (w *world) frame(at batch.Origin, plan *challenge.Plan, body *batch.Body) {
	if at.Slot != w.plot.slanderFrom {
		return
	}
	var honest, victims []int
	for seat, a := range plan.Catalog.Charter().Roster {
		if !w.liars.has(a.ID) {
			honest = append(honest, seat)
		}
	}
	body.Claims = nil
	for p := range mesh.ProviderID(providerCount) {
		if w.plot.victims&one(p) != 0 {
			item := w.items[p]
			victims = append(victims, int(p))
			body.Claims = append(body.Claims, docket.ClaimOn(batch.Lost, batch.Target{Provider: p, Item: item.ID, Size: item.Size}.Around(0, 1)))
		}
	}
	body.Idle, body.ShutOut = batch.NewSet(honest), batch.NewSet(victims)
}

// answerers returns the other auditors that answer a's pings at some time from from to to.
func (w *world) answerers(a mesh.AuditorID, from, to time.Duration) (peers set) {
	const all = 1<<providerCount - 1
	for r := range w.net.between(a, from, to) {
		if w.plot.pings == never || w.plot.pings == whenItHarms && r.providers&all == all {
			r.peers &^= w.liars
		}
		peers |= r.peers
	}
	return peers &^ one(a)
}
