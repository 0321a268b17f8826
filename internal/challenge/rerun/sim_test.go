package rerun

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/audit/agenda"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score/judge"
)

// This file simulates 300 auditors and one provider, which is the only holder of its jobs' inputs.
// The honest auditors are real Machines. Lines are shared equally by their readers. The verdict is
// a model of rules 5 for jobs, with their real draw; the tests of package audit use the real ones.

const (
	simAuditors = 300
	simTick     = 10 * time.Second
	inputBytes  = 160e6
	mbit        = 1e6 / 8 // bytes a second
	peerRate    = 8 << 20
	dripRate    = 4 << 10 // at which liars serve, so that no fetch ends before its turn does
	probeBytes  = 64 << 10
	holdEpochs  = 24
)

var rightDigest, wrongDigest = job.Digest{1}, job.Digest{2}

// scenario is what the provider and the liars do.
type scenario struct {
	uplink       float64
	jobs         int // in an epoch
	wrongPercent int
	honestUntil  mesh.Epoch // before which no result is wrong
	stalls       bool       // the provider keeps back the last byte of a wrong job's input
	downUntil    mesh.Epoch // before which it refuses every read
	// Liars never fetch, drip what they are asked for, and vote against the truth.
	liars int
	// lie is what liars claim of every right job, unless it is 0.
	lie batch.ClaimKind
	// until, if not nil, ends the run early.
	until func(*sim) bool
	// edit, if not nil, changes each fetch, to try another design.
	edit func(*Fetch)
}

type simClaim struct {
	kind    batch.ClaimKind
	rec     *job.Record
	origin  batch.Origin
	yes, no int
}

type transfer struct {
	at   *simAuditor
	task *Task
	ends time.Time
}

type simAuditor struct {
	*Machine
	sim  *sim
	id   mesh.AuditorID
	has  map[mesh.ItemID]float64
	rand *rand.Rand
}

type sim struct {
	scenario
	rand     *rand.Rand
	schedule mesh.Schedule
	charter  *mesh.Charter
	honest   []*simAuditor
	byID     map[mesh.AuditorID]*simAuditor
	liarIDs  []mesh.AuditorID

	epoch     mesh.Epoch
	slot      mesh.Slot
	beacon    uint64
	made      int           // jobs so far
	counted   []*job.Record // in this epoch
	undrawn   []*job.Record // that the last verdict counted and did not pay
	raised    []*simClaim   // not yet heard
	open      []*simClaim
	doubted   map[mesh.AuditorID]bool
	holds     []docket.Hold
	transfers []transfer

	// What came of it.
	barred, firstHeld mesh.Epoch
	lastPaid          mesh.Epoch // the last verdict that paid for jobs
	unpaid, paid      int        // jobs
	// waiting counts the verdicts for which pay has waited. It is paid by the second verdict without a hold.
	waiting, longestWait  int
	heldEpochs, mostHolds int
	holderBytes           float64
	runs                  int
}

func newSim(seed uint64, sc scenario) *sim {
	s := &sim{
		scenario: sc, rand: rand.New(rand.NewPCG(seed, 0)), schedule: mesh.NewSchedule(time.Unix(0, 0), time.Hour),
		charter: &mesh.Charter{Params: mesh.DefaultParams(), Roster: make(mesh.Roster, simAuditors)},
		byID:    map[mesh.AuditorID]*simAuditor{}, doubted: map[mesh.AuditorID]bool{},
	}
	for i, seat := range s.rand.Perm(simAuditors) {
		id := mesh.AuditorID(seat)
		if s.charter.Roster[seat].ID = id; i < sc.liars {
			s.liarIDs = append(s.liarIDs, id)
			continue
		}
		a := &simAuditor{sim: s, id: id, has: map[mesh.ItemID]float64{}, rand: rand.New(rand.NewPCG(seed, uint64(seat)+1))}
		a.Machine = New(s.schedule, a)
		s.honest, s.byID[id] = append(s.honest, a), a
	}
	return s
}

func (a *simAuditor) Accuse(kind batch.ClaimKind, rec *job.Record) { a.sim.raise(kind, rec, a.id) }
func (a *simAuditor) Reaching() bool                               { return true }

func (a *simAuditor) PayWaits(mesh.ProviderID) bool { return a.sim.waiting > 0 }

func (a *simAuditor) Holding(rec *job.Record) bool { return a.sim.holding(rec) }

func (a *simAuditor) Claimable(rec *job.Record) bool {
	return a.sim.epoch < rec.Due+docket.Lifetime || a.sim.holding(rec)
}

func (s *sim) holding(rec *job.Record) bool {
	return slices.ContainsFunc(s.holds, func(h docket.Hold) bool { return h.Record.Input == rec.Input })
}

func (s *sim) raise(kind batch.ClaimKind, rec *job.Record, by mesh.AuditorID) {
	same := func(c *simClaim) bool { return c.kind == kind && c.rec.Input == rec.Input }
	if slices.ContainsFunc(s.raised, same) || slices.ContainsFunc(s.open, same) {
		return
	}
	c := &simClaim{kind: kind, rec: new(*rec), origin: batch.Origin{Epoch: s.epoch, Slot: s.slot, Author: by}}
	if harmsProvider := kind != batch.RightJob; harmsProvider == (rec.Result == rightDigest) {
		c.yes = s.liars
	} else {
		c.no = s.liars
	}
	s.raised = append(s.raised, c)
}

// run goes on until the provider is barred, or for so many epochs.
func (s *sim) run(epochs mesh.Epoch) *sim {
	for s.epoch = 1; s.epoch <= epochs && s.barred == 0 && (s.until == nil || !s.until(s)); s.epoch++ {
		for s.slot = 0; int(s.slot) < s.schedule.Slots; s.slot++ {
			now, end := s.schedule.SlotStart(s.epoch, s.slot), s.schedule.SlotStart(s.epoch, s.slot+1)
			for s.beginSlot(now); now.Before(end); now = now.Add(simTick) {
				s.step(now)
			}
		}
		s.verdict()
	}
	return s
}

func (s *sim) beginSlot(now time.Time) {
	for _, a := range s.honest {
		a.BeginSlot(Slot{Epoch: s.epoch, Charter: s.charter, Seat: int(a.id), Holds: s.holds, Final: s.epoch - 1, Beacon: s.beacon, Rand: a.rand})
	}
	heard := s.raised
	s.open, s.raised = append(s.open, heard...), nil
	for _, c := range heard {
		decisive := docket.DecisiveVotes(simAuditors)
		claim := Claim{
			Kind: c.kind, Origin: c.origin,
			Open:    func() bool { return c.no < decisive && (c.yes < decisive || c.kind == batch.Unserved) },
			Doubted: func() bool { return s.doubted[c.origin.Author] },
			Vote: func(v agenda.Vote) {
				if v == agenda.Confirm {
					c.yes++
				}
				if v == agenda.Refute {
					c.no, s.doubted[c.origin.Author] = c.no+1, true
				}
			},
		}
		for _, a := range s.honest {
			a.Hear(c.rec, claim, now.Add(time.Duration(s.rand.Int64N(int64(s.schedule.SlotLength()/3)))))
		}
	}
	for range s.jobs / s.schedule.Slots {
		s.addJob()
	}
}

// addJob has auditors sample a job as package audit does, at the default rate.
func (s *sim) addJob() {
	s.made++
	rec := &job.Record{Job: job.Job{Epoch: s.epoch, InputSize: inputBytes, Input: mesh.ItemID(mesh.Sum("input", fmt.Append(nil, s.made)))}, Due: s.epoch, Result: rightDigest}
	if s.epoch >= s.honestUntil && s.rand.IntN(100) < s.wrongPercent {
		rec.Result = wrongDigest
	} else if s.lie != 0 {
		s.raise(s.lie, rec, s.liarIDs[s.made%s.liars])
	}
	s.counted = append(s.counted, rec)
	for _, a := range s.honest {
		if draw := s.rand.IntN(1000 * s.charter.Roster.Quorum()); draw < 90 {
			a.Sample(rec, draw*s.jobs < 1000)
		}
	}
}

// step moves the bytes of one tick, and then begins new tasks. A run takes one tick.
func (s *sim) step(now time.Time) {
	const holder = -1
	readers := map[int]float64{}
	sourcesOf := func(t transfer) (ids []int) {
		for _, id := range t.task.Fetch.Peers {
			if peer := s.byID[id]; peer != nil && peer.has[t.task.Record.Input] >= inputBytes {
				ids = append(ids, int(id))
			}
		}
		if len(ids) == 0 && t.task.Fetch.Holders && s.epoch >= s.downUntil {
			return []int{holder}
		}
		return ids
	}
	sources := make([][]int, len(s.transfers))
	for i, t := range s.transfers {
		if t.task.Fetch != nil {
			sources[i] = sourcesOf(t)
		}
		for _, id := range sources[i] {
			readers[id]++
		}
	}
	var going []transfer
	for i, t := range s.transfers {
		if out, ended := s.advance(t, now, sources[i], readers); ended {
			t.at.now = now
			t.at.Finish(t.task, out)
		} else {
			going = append(going, t)
		}
	}
	s.transfers = going
	for _, a := range s.honest {
		for task := a.Next(now); task != nil; task = a.Next(now) {
			t := transfer{at: a, task: task}
			if task.Fetch != nil {
				if t.ends = now.Add(task.Fetch.Turn); s.edit != nil {
					s.edit(task.Fetch)
				}
			}
			s.transfers = append(s.transfers, t)
		}
	}
}

// advance gives a task its share of its sources' lines. A negative source is the holder.
func (s *sim) advance(t transfer, now time.Time, sources []int, readers map[int]float64) (out Outcome, ended bool) {
	rec, order := t.task.Record, t.task.Fetch
	if order == nil {
		s.runs++
		return Outcome{Digest: rightDigest}, true
	}
	has, most := t.at.has[rec.Input], float64(inputBytes)
	if s.stalls && rec.Result == wrongDigest {
		most-- // so no auditor has it whole
	}
	for _, id := range sources {
		if id >= 0 {
			has, out.Givers = has+peerRate*simTick.Seconds()/readers[id], append(out.Givers, mesh.AuditorID(id))
			continue
		}
		share := max(0, min(s.uplink*simTick.Seconds()/readers[id], most-has))
		if order.Probe {
			share = min(share, probeBytes)
		}
		has, s.holderBytes = has+share, s.holderBytes+share
	}
	dripped := slices.ContainsFunc(order.Peers, func(id mesh.AuditorID) bool { return s.byID[id] == nil })
	if dripped && len(sources) == 0 {
		has = max(has, min(has+dripRate*simTick.Seconds(), inputBytes/2))
	}
	out.Starved = has == t.at.has[rec.Input]
	t.at.has[rec.Input], out.Err = has, ErrIncomplete
	switch {
	case has >= inputBytes:
		return Outcome{}, true
	case len(sources) == 0 && !dripped && order.Holders:
		return Outcome{Err: ErrRefused}, true
	}
	return out, order.Probe || len(sources) == 0 && !dripped || !now.Before(t.ends)
}

func (s *sim) verdict() {
	f := mesh.Faulty(simAuditors)
	s.beacon = s.rand.Uint64()
	wasHeld := len(s.holds) > 0
	s.open = slices.DeleteFunc(s.open, func(c *simClaim) bool {
		if c.yes <= f || c.yes <= c.no {
			return c.no > f || s.epoch+1 >= c.origin.Epoch+docket.Lifetime
		}
		switch {
		case c.kind == batch.WrongJob:
			s.barred = s.epoch
		case c.kind == batch.RightJob:
			s.holds = slices.DeleteFunc(slices.Clone(s.holds), func(h docket.Hold) bool { return h.Record.Input == c.rec.Input })
		case !s.holding(c.rec):
			s.holds = append(s.holds, docket.Hold{Record: *c.rec, Since: s.epoch})
		}
		return true
	})
	counted := s.counted
	s.counted = nil
	if s.barred != 0 {
		return
	}
	s.drawHolds()
	if !wasHeld && len(s.holds) == 0 {
		s.paid += s.unpaid + len(counted)
		s.waiting, s.unpaid, s.lastPaid = 0, 0, s.epoch
		return
	}
	s.undrawn = counted
	s.unpaid += len(counted)
	s.waiting++
	s.longestWait = max(s.longestWait, s.waiting)
	s.heldEpochs, s.mostHolds = s.heldEpochs+1, max(s.mostHolds, len(s.holds))
	if s.firstHeld == 0 {
		s.firstHeld = s.epoch
	}
}

func (s *sim) drawHolds() {
	seeds, ids := make([][32]byte, len(s.charter.Roster)), make([]mesh.Hash, len(s.undrawn))
	for i := range seeds {
		seeds[i] = mesh.Sum("seed", fmt.Append(nil, s.beacon, i))
	}
	for i, rec := range s.undrawn {
		ids[i] = rec.ID()
	}
	for _, at := range judge.DrawJobs(judge.DrawingSeeds(seeds, len(seeds)), 0, uint32(s.unpaid-len(ids)), ids) {
		if !s.holding(s.undrawn[at]) {
			s.holds = append(s.holds, docket.Hold{Record: *s.undrawn[at], Since: s.epoch})
		}
	}
	s.undrawn = nil
}

// holdsWrongResult reports whether the provider's pay waits for a re-run that can only convict it.
func (s *sim) holdsWrongResult() bool {
	return slices.ContainsFunc(s.holds, func(h docket.Hold) bool { return h.Record.Result == wrongDigest })
}

func (s *sim) String() string {
	epochs := float64(s.epoch - 1)
	return fmt.Sprintf("barred in %d, first held in %d, last paid in %d, for %d of %d jobs; held in %d of %.0f epochs, by up to %d holds; pay waits up to %d; %.1f inputs sent and %.0f runs an epoch",
		s.barred, s.firstHeld, s.lastPaid, s.paid, s.made, s.heldEpochs, epochs, s.mostHolds, s.longestWait, s.holderBytes/inputBytes/epochs, float64(s.runs)/epochs)
}
