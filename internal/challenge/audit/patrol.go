package audit

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/audit/agenda"
	"github.com/auditmesh/auditmesh/internal/challenge/audit/exam"
	"github.com/auditmesh/auditmesh/internal/challenge/link"
	"github.com/auditmesh/auditmesh/internal/challenge/trial"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// This file joins the machine to package trial. It reports challenges to that, and makes its reads.

const (
	// maxRefused bounds the copies that a patrol remembers as refused.
	maxRefused = 1 << 14
	// refusedDraws is how many lots are drawn in search of a copy that has not been refused.
	refusedDraws = 4
)

// patrol is a Machine's state for alarms and trials.
type patrol struct {
	*trial.Machine
	rand     *rand.Rand
	term     *term     // the one that the trials follow
	yielded  *openSlot // the last that yieldPatrol has seen
	failures []flight  // until the link around them is judged
	// refused has the copies that were refused in this epoch. Trials ask for others, since
	// it takes slots to confirm a loss, and the provider may be sound apart from it.
	refused  map[copyID]bool
	homeOf   func(mesh.ProviderID) uint64                       // Seams.Home
	ratesIn  func(challenge.Catalog) map[mesh.ProviderID]uint32 // Config.TrialRates
	recorded time.Time                                          // when the runner last took the records of the findings
}

type copyID struct {
	provider mesh.ProviderID
	item     mesh.ItemID
}

func newPatrol(seed [32]byte) *patrol {
	r := rand.New(rand.NewChaCha8(seed))
	return &patrol{Machine: trial.New(r), rand: r, refused: map[copyID]bool{}}
}

// follow gives the trials the terms of a slot that has opened, and shuffles the slot's round.
func (p *patrol) follow(s *openSlot, schedule mesh.Schedule) {
	s.round = make([]int32, s.plan.Runs())
	for run := range s.round {
		other := p.rand.IntN(run + 1)
		s.round[run] = s.round[other]
		s.round[other] = int32(run)
	}
	if p.term == s.term {
		return
	}
	p.term = s.term
	clear(p.refused)
	listed := s.Catalog.Providers()
	terms := trial.Terms{
		Self: s.self, Answer: s.patience, Epoch: schedule.EpochLength(),
		Orders:  trial.NewOrders(uint64(s.Epoch), len(s.Charter.Roster)),
		Planned: s.plan.Runs() * schedule.Slots, Providers: make([]trial.Provider, len(listed)),
	}
	for _, a := range s.Charter.Roster {
		terms.Roster = append(terms.Roster, a.ID)
	}
	var rates map[mesh.ProviderID]uint32
	if p.ratesIn != nil {
		rates = p.ratesIn(s.Catalog)
	}
	for id := range listed {
		if s.plan.RunsOf(mesh.ProviderID(id)) > 0 {
			terms.Providers[id] = trial.At(&listed[id])
			terms.Providers[id].Rate = rates[mesh.ProviderID(id)]
		}
		if p.homeOf != nil {
			terms.Providers[id].Home = p.homeOf(mesh.ProviderID(id))
		}
	}
	p.Follow(terms)
}

// stepTrials settles the failures whose link has been judged, and starts the reads that trials ask for.
func (m *Machine) stepTrials(now time.Time) {
	m.settleFailures(now)
	var s *openSlot
	room := 0
	if len(m.open) > 0 && !m.hushed(now) {
		s = m.open[len(m.open)-1]
		for _, p := range m.agenda.Emptied(s.plan) {
			m.patrol.Emptied(now, p)
		}
		m.patrolEnded(s, now)
		room = readsPerStep - len(m.out.Reads)
	}
	effects := m.patrol.Step(now, room, func() bool { return m.link.Up() && m.admitUncounted() })
	m.out.Alarms, m.out.Findings = effects.Alarms, effects.Findings
	for _, r := range effects.Reads {
		m.readFor(s, r, Trial, now)
	}
}

func (m *Machine) admitUncounted() bool { return !m.crowded() && m.link.Admit(false) }

// patrolEnded reads once in each slot for each run that has ended, in place of its challenge.
func (m *Machine) patrolEnded(s *openSlot, now time.Time) {
	if m.patrol.yielded != s {
		m.patrol.yielded = s
		s.yieldPatrol(m.exams)
	}
	each := m.Genesis.Schedule.SlotLength() / time.Duration(s.plan.Runs()+1)
	for ; len(s.round) > 0 && len(m.out.Reads) < readsPerStep; s.round = s.round[1:] {
		moment, run := s.end.Add(-each*time.Duration(len(s.round))), int(s.round[0])
		if moment.After(now) {
			return
		}
		if s.runs.state[run] == ended && s.marks[run].made == 0 && now.Sub(moment) <= longestDelay && m.admitUncounted() {
			m.readFor(s, m.patrol.Patrol(now, s.plan.Provider(run)), Patrol, now)
		}
	}
}

// yieldPatrol gives the slot's patrol reads to the examiner, at each provider whose losses it is behind with.
// They would only meet more missing copies than votes can mark. One is kept, to see whether the provider answers.
func (s *openSlot) yieldPatrol(exams *exam.Examiner) {
	if s.Charter.Rules().AsksAfterFailures {
		s.patrolWithinLoad(exams)
		return
	}
	kept := map[mesh.ProviderID]bool{}
	s.round = slices.DeleteFunc(s.round, func(run int32) bool {
		p := s.plan.Provider(int(run))
		if s.runs.state[run] != ended || !exams.Behind(p) {
			return false
		}
		if !kept[p] {
			kept[p] = true
			return false
		}
		exams.Inherit(p)
		return true
	})
}

// patrolWithinLoad is yieldPatrol from rules 7 on, under which a patrol read is one of its run's three and not a fourth.
// A run that has a challenge needs none. Where the examiner is behind, it gets every read.
func (s *openSlot) patrolWithinLoad(exams *exam.Examiner) {
	s.round = slices.DeleteFunc(s.round, func(run int32) bool {
		p := s.plan.Provider(int(run))
		return s.marks[run].challenges > 0 || exams.Behind(p) || !exams.Spend(p)
	})
}

// readFor starts a read that counts for no verdict.
func (m *Machine) readFor(s *openSlot, r trial.Read, kind Kind, now time.Time) {
	if m.generate != nil {
		if outcome, generated := m.generate(r.Provider, now); generated {
			m.patrol.Ended(now, r, outcome)
			return
		}
	}
	target, err := m.patrol.drawUncounted(s, m.agenda, r.Provider)
	if err != nil {
		if !errors.Is(err, challenge.ErrNothingToAsk) {
			m.note(err)
		}
		m.patrol.Ended(now, r, mesh.NotAsked)
		return
	}
	m.launch(Read{Kind: kind, View: &s.View, Target: target, Patience: s.patience, Knock: r.Knock}, now).watched = r
}

// drawUncounted draws as a challenge does, from a lot that is never revealed.
func (p *patrol) drawUncounted(s *openSlot, claims *agenda.Agenda, id mesh.ProviderID) (target batch.Target, err error) {
	if s.plan.RunsOf(id) == 0 || claims.Remaining(s.plan, id) == 0 {
		return target, challenge.ErrNothingToAsk
	}
	for range refusedDraws {
		var lot challenge.Lot
		for i := 0; i < len(lot); i += 8 {
			binary.BigEndian.PutUint64(lot[i:], p.rand.Uint64())
		}
		if target, _, err = s.drawing.Draw(id, lot, s.gone); err != nil || !p.refused[copyID{id, target.Item}] {
			break
		}
	}
	return target, err
}

// tell passes on what a challenge, or a read for the trials, met. A nil patrol ignores it.
func (p *patrol) tell(now time.Time, f *flight, outcome mesh.Outcome) {
	if p == nil {
		return
	} else if !outcome.Failed() {
		p.Ended(now, f.watched, outcome)
		return
	}
	f.outcome, f.cutShort = outcome, outcome == mesh.NoAnswer && !f.declined && now.Sub(f.began) < f.Patience/2
	p.failures = append(p.failures, *f)
	if f.refused(outcome) && len(p.refused) < maxRefused {
		p.refused[copyID{f.Provider, f.Item}] = true
	}
}

// settleFailures lets a failure count if the link was proven around it, and the provider still owes that copy.
func (m *Machine) settleFailures(now time.Time) {
	for i := range m.patrol.failures {
		if f := &m.patrol.failures[i]; f.cutShort && m.link.SoFar(f.began, m.zones.recall(f.View, f.Provider)) {
			f.cutShort = false
			m.patrol.Refused(f.watched)
		}
	}
	m.patrol.failures = slices.DeleteFunc(m.patrol.failures, func(f flight) bool {
		finding := m.finding(&f)
		if finding == link.Pending && !now.Before(f.began) {
			return false
		}
		if finding != link.Counts || f.refused(f.outcome) && (m.agenda.Lost(f.Target) || m.spared(f.Target)) {
			f.outcome = mesh.NotAsked
		}
		m.patrol.Ended(now, f.watched, f.outcome)
		return true
	})
}
