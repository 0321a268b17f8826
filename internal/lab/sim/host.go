package sim

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/agree/replica"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/inputs"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// awaitSlot signs a batch when the slot that the process's clock shows ends.
// Each has new contents, so signing a slot again would be a fork.
func (p *process) awaitSlot() {
	life, schedule, wall := p.life, p.w.genesis.Schedule, p.clock().Wall
	life.slotTimer++
	timer := life.slotTimer
	epoch, slot, begun := schedule.At(wall)
	end := schedule.Start(1)
	if begun {
		end = schedule.SlotStart(epoch, slot+1)
	}
	p.later(end.Sub(wall), func() {
		if timer != life.slotTimer {
			return
		}
		if begun {
			p.signed++
			h := batch.Header{Epoch: epoch, Slot: slot, Author: p.id, Catalog: p.signed}
			p.submit(p.signBatch(h))
		}
		p.awaitSlot()
	})
}

func (p *process) signBatch(h batch.Header) *batch.Batch {
	b := batch.Sign(p.secret(), p.w.meshID, h, batch.Body{})
	p.w.monitor.batchSigned(b)
	return b
}

// hand gives the machine a batch. It refuses a slot that was signed before.
func (p *process) hand(b *batch.Batch) {
	fx, _ := p.life.machine.Submit(p.clock(), b)
	p.handle(fx)
}

func (p *process) adoptable(adopted mesh.CatalogRef, _ mesh.Epoch, _ bool, limit uint64) mesh.CatalogRef {
	if p.w.Chains != NoChain {
		return p.nameChange(adopted, limit)
	}
	if !p.w.RosterChange || p.w.now < p.importsAt || p.w.change.Seq > limit {
		return mesh.CatalogRef{}
	}
	return p.w.change
}

// successor stands in for scoring.
func (w *world) successor(prev replica.Verdict, set *inputs.Set) replica.Verdict {
	v := replica.Verdict{Epoch: set.Epoch, Inputs: set.Root(), Adopted: prev.Adopted, Next: prev.After, After: prev.After}
	v.Root = mesh.Sum("simulated verdict", prev.Root[:], v.Inputs[:])
	if set.Adopt == w.change {
		v.Adopted, v.After = w.change, w.changed
	} else if set.Adopt.Seq > v.Adopted.Seq {
		v.Adopted = set.Adopt
	}
	return v
}

func (p *process) compute(set *inputs.Set) {
	w, life := p.w, p.life
	if set.Epoch != life.final.Epoch+1 {
		w.failf("%v was asked to compute epoch %d after %d", p, set.Epoch, life.final.Epoch)
	}
	v := w.successor(life.final, set)
	w.monitor.sets[v.Inputs], w.monitor.guesses[v.Epoch] = set, v.Root
	p.later(w.upTo(300*time.Millisecond), func() { p.handle(life.machine.Computed(p.clock(), v)) })
}

// searchPause is the time between searches for a later verdict.
const searchPause = time.Second

// search asks every server in reach for its latest head, until the machine is current.
// Liars show theirs to auditors that have restarted, though they serve no table.
func (p *process) search() {
	w, life := p.w, p.life
	p.later(w.upTo(2*maxLatency), func() {
		var latest replica.Verdict
		for _, q := range w.processes {
			if q.life != nil && (!q.liar || p.lives > 1) && w.net.passes(p, q) && w.net.passes(q, p) && q.disk.published.Epoch > latest.Epoch {
				latest = q.disk.published
			}
		}
		if p.restored && w.Restores == Shown {
			latest = w.monitor.final(mesh.Epoch(len(w.monitor.finals)))
		}
		if latest.Epoch > life.final.Epoch {
			w.note(p, "shown a later head", latest.Epoch)
			p.walk(w.pathTo(life.final.Epoch, latest))
		}
		p.handle(life.machine.Searched(p.clock()))
		p.later(searchPause, func() {
			if !life.machine.Current() {
				p.search()
			}
		})
	})
}

// walk verifies the way to a head. After a disaster a server may lack a handover
// or a charter. The head then counts only if the machine knows its signers.
func (p *process) walk(path []*verdict.Certificate) {
	if w := p.w; w.Disasters && w.chance(0.5) {
		w.note(p, "walk failed", "")
		p.handle(p.life.machine.Examine(p.clock(), path[len(path)-1]))
		path = path[:w.rng.IntN(len(path))]
	}
	p.handle(p.life.machine.Prove(p.clock(), path...))
}

// pathTo returns the certificates that a host verifies to follow a head: those of the handovers, and its own.
func (w *world) pathTo(trusted mesh.Epoch, head replica.Verdict) (path []*verdict.Certificate) {
	for e := trusted + 1; e < head.Epoch; e++ {
		signedBy := w.genesis.Charter
		if e > 1 {
			signedBy = w.monitor.final(e - 1).Next
		}
		if v := w.monitor.final(e); v.Next != signedBy {
			path = append(path, v.Certificate)
		}
	}
	return append(path, head.Certificate)
}

// newestRoster returns the servers that an auditor knows from its catalog, beside those that the machine suggests.
func (p *process) newestRoster() []mesh.Auditor {
	if p.w.Restores == NoRestores {
		return nil
	}
	return p.w.changed.Roster
}

// catchUp tries the servers in turn. Liars serve nothing. Honest auditors serve
// each other even before they have recovered.
func (p *process) catchUp(servers []mesh.Auditor) {
	w, life := p.w, p.life
	if len(servers) == 0 {
		life.fetching = false
		return
	}
	p.later(w.upTo(2*maxLatency), func() {
		q := w.byID[servers[0].ID][0]
		serves := !q.liar && q.life != nil && w.net.passes(p, q) && w.net.passes(q, p)
		switch v := q.disk.published; {
		case !serves || v.Epoch <= life.final.Epoch:
			p.catchUp(servers[1:])
		case len(life.queue) > 0:
			p.catchUp(servers)
		default:
			w.note(p, "caught up", v.Epoch)
			life.fetching, life.final = false, v
			p.publish(v)
			p.handle(life.machine.CaughtUp(p.clock(), v))
		}
	})
}
