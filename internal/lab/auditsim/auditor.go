package auditsim

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

const (
	roundTrip = 50 * time.Millisecond
	// leastStep is a lateness that the link must bear.
	leastStep = 240 * time.Millisecond
	// retryTime is for how long a read is tried again while its path is cut.
	retryTime = answerTime * 3 / 4
)

// auditor drives one machine.
type auditor struct {
	w      *world
	id     mesh.AuditorID
	secret *keys.Secret
	seams  audit.Seams
	offset time.Duration // of its clock

	machine          *audit.Machine // nil while it is down
	again            func()         // steps it
	haltedAt, halted time.Duration  // when it last stopped, and until when
	pinged           []time.Duration
	lostPings        []set // by round: the peers whose answers its own line dropped
	known            *final
	load             map[loadKey]int
	runs             map[mesh.Epoch]int // that its plan gives every provider

	line line

	answering read // for Seams.Observe
	made      map[position]read
}

// read is what really happened to a read.
type read struct {
	began time.Duration
	// unlinked is set if the auditor was stopped, or reached too few peers, for much
	// of the time to answer.
	unlinked   bool
	overloaded bool // its auditor's line was too slow for the plan
}

// position names one of an auditor's challenges.
type position struct {
	epoch        mesh.Epoch
	slot         mesh.Slot
	run, attempt int
}

func (w *world) pickAuditors() {
	n := len(w.Genesis.Charter.Roster)
	for id := range mesh.AuditorID(n + changes) {
		_, secret := meshtest.Auditor(id)
		a := &auditor{w: w, id: id, secret: secret, offset: w.between(-roundTrip, roundTrip), known: w.verdicts[0], made: map[position]read{}}
		a.seams.Observe = func(o challenge.Observation) {
			a.made[position{o.Epoch, o.Slot, o.Run, o.Attempt}] = a.answering
		}
		if w.Lines { // it has its link before the first slot
			a.halted = -2 * answerTime
		}
		w.auditors = append(w.auditors, a)
		w.at(-2*answerTime, a.start)
	}
	if w.chance(0.7) || w.Forges {
		w.pickLiars(n)
	}
}

func (a *auditor) clock() time.Time { return a.w.wall(a.w.now + a.offset) }

// start starts a machine with all that the disk holds.
func (a *auditor) start() {
	w := a.w
	a.machine = audit.NewMachine(audit.Setup{Genesis: w.Genesis, Secrets: []*keys.Secret{a.secret}, View: a.view, Zone: a.w.zoneOf}, a.seams)
	a.pinged, a.lostPings, a.load, a.runs = nil, nil, map[loadKey]int{}, map[mesh.Epoch]int{}
	if a.known.Epoch > 0 {
		a.machine.Learn(a.known.Table, a.known.state)
	}
	for _, r := range w.reports {
		if r.holders.has(a.id) {
			a.machine.Hear(r.Batch)
		}
	}
	m := a.machine
	a.again = func() { a.step(m) }
	a.step(m)
}

func (a *auditor) crash() {
	a.machine = nil
}

// halt stops the process until a time, or ends it and starts another then.
func (a *auditor) halt(until time.Duration, crash bool) {
	if a.w.now > a.halted {
		a.haltedAt = a.w.now
	}
	if a.halted = max(a.halted, until); crash {
		a.crash()
	}
	a.w.at(a.halted, func() {
		if a.machine == nil && a.w.now >= a.halted {
			a.start()
		}
	})
}

// terms returns the version that the latest known verdict sets for an epoch.
func (a *auditor) terms(e mesh.Epoch) *catalog.Version {
	if e <= a.known.Epoch+1 {
		return a.w.version(a.known.Next.Catalog.Seq)
	}
	return a.w.version(a.known.After.Catalog.Seq)
}

func (a *auditor) view(e mesh.Epoch, seq uint64) (audit.View, error) {
	version := a.terms(e)
	view := audit.View{Catalog: version, Charter: version.Charter()}
	if seq != 0 {
		view.Catalog = a.w.version(seq)
	} else if n := len(view.Charter.Roster); a.runs[e] == 0 && seats(view.Charter.Roster).has(a.id) {
		a.runs[e] = (int(view.Charter.Params.MinRuns) + n - 1) / n
	}
	return view, nil
}

// step steps m, unless its process has ended, and carries out the effects.
func (a *auditor) step(m *audit.Machine) {
	w, again := a.w, a.again
	if m != a.machine {
		return
	}
	if w.now < a.halted {
		w.at(a.halted+1, again) // after the reads that timed out meanwhile
		return
	}
	effects := m.Step(a.clock(), a)
	if effects.Ping != 0 {
		a.pinged, a.lostPings = append(a.pinged, w.now), append(a.lostPings, a.losePings())
	}
	for _, warning := range effects.Warnings {
		w.trace("auditor %d: %v", a.id, warning)
	}
	for _, c := range effects.Checks {
		a.check(c)
	}
	for _, r := range effects.Reads {
		a.begin(r)
	}
	for _, b := range effects.Batches {
		if w.Forges && w.liars.has(a.id) {
			b = w.forge(a, b)
		}
		w.publish(a, b)
	}
	pause := effects.Wake.Sub(a.clock())
	if !w.Punctual {
		pause = max(pause, leastStep)
	}
	w.at(w.now+pause, again)
}

// Answers implements audit.Peers. A ping that is sent during a cut arrives as that ends.
func (a *auditor) Answers(round uint64, within time.Duration, roster mesh.Roster) int {
	w, sent := a.w, a.pinged[round-1]
	until := min(w.now, sent+within)
	switch {
	case w.liars.has(a.id):
		return len(roster)
	case until < sent+roundTrip:
		return 0
	}
	return (w.answerers(a.id, sent, until-roundTrip) & seats(roster) &^ a.lostPings[round-1]).size()
}

// linked reports whether enough of a roster answer at some time while a read is tried.
func (a *auditor) linked(roster mesh.Roster) bool {
	return 1+(a.w.answerers(a.id, a.w.now, a.w.now+retryTime)&seats(roster)).size() >= mesh.LinkSize(len(roster))
}

// begin decides what a read will meet, and when.
func (a *auditor) begin(r audit.Read) {
	w, m := a.w, a.machine
	epoch, slot, _ := w.schedule.At(a.clock())
	if a.runs[epoch] == 0 { // it has lost its seat, and its last slot is still open
		epoch, slot = epoch-1, mesh.Slot(w.schedule.Slots-1)
	}
	if a.count(r.Provider, epoch, slot); !r.Kind.Challenge() {
		a.countInquiry(epoch, slot, len(w.auditors))
	}
	// Pings go by the roster of the latest slot, which may change before the read ends.
	later, _, _ := w.schedule.At(a.clock().Add(retryTime))
	made := read{began: w.now, unlinked: !a.linked(r.View.Charter.Roster) && !a.linked(a.terms(later).Charter().Roster)}
	outcome, takes := w.serve(a.id, r.Target), w.providers[r.Provider].latency
	switch target := one(r.Provider); {
	case w.net.during(a.id, w.now, w.now).providers&target != 0:
	case w.net.during(a.id, w.now, w.now+retryTime).providers&target != 0:
		takes += retryTime
	case w.net.refuses:
		outcome, takes = mesh.NoAnswer, 0
	default:
		outcome = mesh.NoAnswer
	}
	if lost, refused := a.carry(r, &made); lost {
		outcome = mesh.NoAnswer
		if refused {
			takes = 0
		}
	}
	if outcome == mesh.NoAnswer && takes > 0 {
		takes = r.Patience
	}
	var end func()
	end = func() {
		switch {
		case m != a.machine:
		case w.now < a.halted:
			if a.halted > made.began+r.Patience {
				outcome, made.unlinked = mesh.NoAnswer, made.unlinked || a.haltedAt < made.began+retryTime
			}
			w.at(a.halted, end)
		default:
			a.answering = made
			w.witness(r, made, outcome)
			m.Answer(a.clock(), r.ID, outcome, nil)
		}
	}
	w.at(w.now+takes, end)
}

// hear gives the auditor a batch, or has its disk keep it.
func (a *auditor) hear(b *batch.Batch) {
	if a.machine != nil {
		a.machine.Hear(b)
	}
}
