package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/agree/replica"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Restores says how the founders come back once a wholly new roster has taken over. They are no
// faults of that roster, however many they are, but they are a quorum of their own.
//
// Their disks are rolled back whole, so only the empty ones are marked. The one case that no rule can cover is left out: disks that are recent by their own clocks,
// with nobody in reach who knows better.
type Restores int

// The kinds of restore.
const (
	NoRestores Restores = iota
	// CutOff founders reach only each other and the archive, and their verdicts are old.
	CutOff
	// Shown founders may have recent verdicts or slow clocks. They also reach one mirror,
	// which shows the latest head and keeps its table back.
	Shown
	// LongOutage restores nobody. The whole mesh is down for over two epochs, at any stage of the handover.
	LongOutage
)

// WithRestores returns s with a storm long enough for the whole roster to be replaced, and restores after that.
func (s Scenario) WithRestores() Scenario {
	rng := rand.New(rand.NewPCG(s.Seed, 4))
	s.Restores, s.RosterChange, s.Chains, s.Forgetters = pick(rng, CutOff, CutOff, Shown, Shown, LongOutage), true, NoChain, 0
	s.Storm = 8*epochLength + time.Duration(rng.Int64N(int64(2*epochLength)))
	return s
}

func (w *world) planRestores() {
	for _, p := range w.processes {
		p.importsAt = w.upTo(epochLength)
	}
	if w.Restores == LongOutage {
		w.at(w.upTo(4*epochLength), func() {
			w.note(nil, "long outage", "")
			for _, p := range w.processes {
				p.crash(min(w.between(3*epochLength, 4*epochLength), w.Storm-w.now))
			}
		})
		return
	}
	founders := slices.DeleteFunc(slices.Clone(w.processes[:w.Auditors]), func(p *process) bool { return p.liar })
	// An archive that is restored with every founder cannot know better either.
	var spared *process
	if w.archive.outOfDate = w.chance(0.5); w.archive.outOfDate {
		spared, founders = founders[0], founders[1:]
	}
	at, together := w.upTo(3*epochLength), w.chance(0.5)
	for _, p := range founders {
		if !together {
			at = w.upTo(3 * epochLength)
		}
		if w.chance(0.8) { // or else its backup stays an empty folder
			w.at(at, p.backUp)
		}
	}
	w.at(w.between(3*epochLength, 6*epochLength), func() { w.restoreFounders(founders, spared) })
}

// restoreFounders puts the backups back, as soon as the founders have retired.
func (w *world) restoreFounders(founders []*process, spared *process) {
	if !w.stormy() {
		return
	}
	if !w.mayRestore(founders, spared) {
		w.after(epochLength/8, func() { w.restoreFounders(founders, spared) })
		return
	}
	w.note(nil, "founders restored", w.Restores)
	slow := w.Restores == Shown && w.chance(0.3)
	for _, p := range founders {
		p.crash(w.upTo(300 * time.Millisecond))
		p.forgot, p.restored = true, true
		p.disk = p.backup.snapshot()
		p.shuns = func(q *process) bool { return w.stormy() && !q.restored }
		if slow {
			p.setClock(cutoff(p.disk.published.Epoch+1) - w.now)
		}
	}
	if spared != nil && w.chance(0.5) {
		spared.crash(w.Storm - w.now)
	}
	w.reconnect()
}

func (w *world) mayRestore(founders []*process, spared *process) bool {
	retired := func(v replica.Verdict) bool { return v.Next == w.changed }
	last := mesh.Epoch(len(w.monitor.finals))
	if last == 0 || !retired(w.monitor.final(last-1)) || spared != nil && !retired(spared.disk.published) {
		return false
	}
	return !slices.ContainsFunc(founders, func(p *process) bool {
		recent := w.now < cutoff(p.backup.published.Epoch+3)+w.Skew
		return retired(p.backup.published) || w.Restores == CutOff && recent
	})
}
