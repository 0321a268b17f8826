package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/agree/replica"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A disaster spoils the disks of any number of auditors in office. Acknowledged batches may then be
// lost, and the mesh may have to wait for a person. So such a run checks only that no epoch gets two roots.

// WithDisasters returns s with no liars, and a storm that is long enough for two disasters.
func (s Scenario) WithDisasters() Scenario {
	rng := rand.New(rand.NewPCG(s.Seed, 5))
	s.Disasters, s.RosterChange, s.Chains, s.Forgetters, s.Liars = true, rng.IntN(2) == 0, NoChain, 0, nil
	if s.Storm = 10 * epochLength; rng.IntN(4) > 0 { // or few epochs would be final when disaster strikes
		s.Loss, s.Delay, s.Blackouts, s.CrashOnWrite = 0, 0, 0, 0
	}
	return s
}

func (w *world) planDisasters() {
	w.at(w.Storm, func() { w.monitor.done = true })
	if w.RosterChange && w.chance(0.3) {
		w.planRollback()
		return
	}
	first := mesh.Epoch(2 + w.rng.IntN(2))
	oldest := pick(w.rng, cutoff(first), epochLength-grace)
	for _, p := range w.processes {
		w.at(cutoff(first)-w.between(grace, oldest), p.backUp)
	}
	for _, e := range []mesh.Epoch{first, first + 1 + mesh.Epoch(w.rng.IntN(3))} {
		w.at(cutoff(e)-grace, func() { w.approachDisaster(e) })
	}
}

// approachDisaster takes up to f auditors down before an epoch closes. Disaster
// strikes the rest as soon as one of them has the verdict, or a little later.
func (w *world) approachDisaster(e mesh.Epoch) {
	order := slices.Clone(w.processes)
	w.rng.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	behind := pick(w.rng, mesh.Faulty(w.Auditors), w.rng.IntN(mesh.Faulty(w.Auditors)+1))
	for _, p := range order[:behind] {
		p.crash(epochLength)
	}
	if w.chance(0.5) { // the rest sign the root, and only the last of them can gather its certificate
		w.withholdShares(order[:len(order)-1])
	}
	delay := pick(w.rng, 0, w.upTo(time.Second))
	w.onFirstPublished[e] = func(first *process) {
		w.after(delay, func() { w.strike(first, order[behind:]) })
	}
}

// withholdShares loses the root signatures on their way to some processes, for the length of a close.
func (w *world) withholdShares(deaf []*process) {
	var links []*link
	for _, to := range deaf {
		for _, from := range w.processes {
			links = append(links, w.net.link(from, to))
		}
	}
	w.darken(links, replica.KindShare, epochLength)
}

// strike takes one auditor that knows the last verdict away for long, and spoils the others' disks.
func (w *world) strike(knower *process, others []*process) {
	w.note(nil, "disaster", "")
	knower.crash(w.between(epochLength, w.Storm))
	ways := []func(*process){(*process).restore, (*process).empty, (*process).loseTable, func(p *process) { p.damageLog(pick(w.rng, 0.2, 1)) }}
	if w.chance(0.6) {
		ways = []func(*process){pick(w.rng, ways...)}
	}
	for _, p := range others {
		if p.crash(w.upTo(time.Second)); p != knower && w.chance(0.9) {
			p.forgot = true
			pick(w.rng, ways...)(p)
		}
	}
}

// restore copies the backup's files back, perhaps under a clock by which no later verdict can exist.
func (p *process) restore() {
	p.w.note(p, "restored folder", "")
	if p.disk = p.backup.copied(); p.disk.custody == replica.Copied && p.w.chance(0.3) {
		p.setClock(min(cutoff(p.disk.published.Epoch)-p.w.now, 0))
	}
}

func (p *process) empty() {
	p.w.note(p, "empty disk", "")
	p.disk = p.w.emptyDisk()
}

// loseTable leaves only the head of the last verdict.
func (p *process) loseTable() {
	if d := &p.disk; d.published.Certificate != nil {
		p.w.note(p, "lost table", d.published.Epoch)
		d.certificates, d.published = append(d.certificates, d.published.Certificate), p.w.monitor.final(d.published.Epoch-1)
	}
}

// planRollback sets all disks but auditor 0's back whole, by over two epochs, so that none is marked.
// Auditor 0 is down from then on, and no verdict has adopted the change by which the archive replaces it.
func (w *world) planRollback() {
	for _, p := range w.processes {
		p.importsAt = never
		w.at(cutoff(1)+time.Second, p.backUp)
	}
	w.at(cutoff(5)+time.Second, func() {
		knower, others := w.processes[0], w.processes[1:]
		if knower.life == nil || knower.disk.published.Epoch < 2 || slices.ContainsFunc(others, func(p *process) bool { return p.jump < 0 }) {
			return
		}
		w.note(nil, "disks rolled back", "")
		knower.crash(w.Storm)
		for _, p := range others {
			p.crash(w.upTo(time.Second))
			p.forgot, p.disk = true, p.backup.snapshot()
		}
	})
}

// A signing is one root of one epoch.
type signing struct {
	epoch mesh.Epoch
	root  mesh.Hash
}

// signedRoot counts a signature when it is sent, since anyone who gathers a quorum of them has a certificate.
func (m *monitor) signedRoot(p *process, s signing) {
	if !slices.Contains(m.signers[s], p.id) {
		m.signers[s] = append(m.signers[s], p.id)
	}
	if isQuorum(len(m.signers[s]), m.w.Auditors) {
		m.certifiable(s)
	}
}

// certifiable checks promise 1 on a root that a quorum has signed.
func (m *monitor) certifiable(s signing) {
	if first, ok := m.roots[s.epoch]; !ok {
		m.roots[s.epoch] = s.root
	} else if first != s.root {
		m.w.failf("promise 1: epoch %d has %w, %s and %s", s.epoch, errTwoRoots, first.Short(), s.root.Short())
	}
}
