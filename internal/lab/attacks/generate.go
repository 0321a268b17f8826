package attacks

import (
	"cmp"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score/epoch"
	"github.com/auditmesh/auditmesh/internal/score/judge"
	"github.com/auditmesh/auditmesh/internal/score/tally"
)

// A mask has a bit for each slot whose planned challenge fails, or is said to,
// as if no run stopped early.
type mask uint16

const allSlots mask = 1<<slots - 1

func (m mask) firstFailure() int { return bits.TrailingZeros16(uint16(m) | 1<<slots) }

// A trial plays a world epoch by epoch.
type trial struct {
	world
	rand     *rand.Rand
	params   mesh.Params
	layout   tally.Layout
	cohortOf []*cohort // by provider
	findings []epoch.Finding

	epoch  int // the one last played
	rows   epoch.Rows
	masks  [auditors][]mask // by run
	slips  [auditors][]slip // by run
	extras [][slots]uint8   // by provider: the extra challenges that its clean runs make
	// honest is what honest auditors really saw of each provider. It is counted
	// here, so that it does not depend on the code under test.
	honest []tally.Tally
}

func newTrial(w world, seed uint64) *trial {
	t := &trial{world: w, rand: rand.New(rand.NewPCG(seed, 0)), params: mesh.DefaultParams(), epoch: -1}
	if t.rules == nil {
		t.rules = new(judge.Hourly())
	}
	for i := range w.cohorts {
		for c := &w.cohorts[i]; len(t.cohortOf) < t.firstOf(i+1); {
			t.cohortOf = append(t.cohortOf, c)
			t.findings = append(t.findings, epoch.Finding{IntactBytes: uint64(max(c.runs, 1)) << 36})
		}
	}
	t.layout = tally.NewLayout(len(t.cohortOf), func(p mesh.ProviderID) int { return max(t.cohortOf[p].runs, 1) })
	t.rows = epoch.Rows{Providers: make([]verdict.ProviderRow, len(t.cohortOf)), Auditors: make([]verdict.AuditorRow, auditors)}
	t.honest, t.extras = make([]tally.Tally, len(t.cohortOf)), make([][slots]uint8, len(t.cohortOf))
	for seat := range t.masks {
		t.masks[seat], t.slips[seat] = make([]mask, t.layout.Total()), make([]slip, t.layout.Total())
		t.rows.Auditors[seat].Trust = verdict.Unit
	}
	return t
}

// firstOf returns the first provider of a cohort.
func (w *world) firstOf(cohort int) (p int) {
	for _, c := range w.cohorts[:cohort] {
		p += c.count
	}
	return p
}

// rowsOf returns a cohort's rows in the latest verdict.
func (t *trial) rowsOf(cohort int) []verdict.ProviderRow {
	return t.rows.Providers[t.firstOf(cohort):t.firstOf(cohort+1)]
}

// liar returns a seat's number among the liars, or a negative one while it is honest.
func (t *trial) liar(seat int) int {
	if t.epoch < t.turn {
		return -1
	}
	return seat - (auditors - t.liars)
}

func (t *trial) reports(seat int) bool { return seat >= t.cutOff && t.liar(seat) < t.liars-t.silent }

// play generates the next epoch's reports and grades them.
func (t *trial) play() {
	t.epoch++
	clear(t.honest)
	for p := range t.cohortOf {
		t.challenge(p)
	}
	hearing := tally.NewHearing(tally.Setup{Layout: t.layout, Seats: auditors, Slots: slots, Extra: int(t.params.ContestExtra)})
	for seat := range auditors {
		if t.rows.Auditors[seat].Doubt = verdict.NoDoubt; t.reports(seat) {
			hearing.Record(seat, t.write(seat))
		}
	}
	t.rules.Grade(hearing, &t.rows, t.findings, t.params.JobRewardPercent)
}

// challenge fills in the masks of provider p, and plays its contest.
func (t *trial) challenge(p int) {
	c := t.cohortOf[p]
	first, runs := t.layout.Span(mesh.ProviderID(p))
	chances := t.chances(c.behaviour)
	var heard hearing
	for seat := range auditors {
		liar, timely := t.liar(seat), t.timely(seat)
		if !timely {
			heard.withheld += runs
		}
		for run := first; run < first+runs; run++ {
			m := t.say(c, &chances, seat, liar)
			if t.masks[seat][run], t.slips[seat][run] = m, (slip{}); timely {
				heard.planned[m.firstFailure()]++
			}
		}
	}
	if t.extras[p] = [slots]uint8{}; !t.noContests {
		t.contest(p, &heard)
	}
}

// odds is the chance that each slot's planned challenge fails.
type odds struct {
	bySlot [slots]float64
	none   float64 // that none of them does
}

func (t *trial) chances(b behaviour) (o odds) {
	if b.onAndOff && t.epoch%2 == 1 {
		b.drop = 1
	}
	length := b.outage * slots
	from := slots - length
	if !b.atEnd {
		from *= t.rand.Float64()
	}
	o.none = 1
	for slot := range o.bySlot {
		down := max(min(from+length, float64(slot+1))-max(from, float64(slot)), 0)
		o.bySlot[slot] = down + (1-down)*b.drop
		o.none *= 1 - o.bySlot[slot]
	}
	return o
}

// draw returns the outcomes of one run. One random number decides the first
// failure, which spares most runs the other nine.
func (o *odds) draw(r *rand.Rand) (m mask) {
	if o.none == 1 {
		return 0
	}
	u, clean := r.Float64(), 1.0
	if u < o.none {
		return 0
	}
	for slot, chance := range o.bySlot {
		clean *= 1 - chance
		if m == 0 && u >= clean || m != 0 && r.Float64() < chance {
			m |= 1 << slot
		}
	}
	return m
}

// say returns what a seat reports of one run.
func (t *trial) say(c *cohort, o *odds, seat, liar int) mask {
	switch {
	case liar >= 0 && c.period > 0 && t.epoch%c.period != c.phase:
		return o.draw(t.rand)
	case liar < 0 && seat < c.shutsOut, liar >= 0 && liar < c.early:
		return allSlots
	case liar < 0:
		return o.draw(t.rand)
	case liar < c.early+c.late:
		return allSlots >> c.lateSlot << c.lateSlot
	case c.rest == tossing:
		return mask(t.rand.Uint32()) & allSlots
	case c.rest != truthful:
		return 0
	}
	m := o.draw(t.rand)
	for slot := 0; t.loss > 0 && slot < slots; slot++ {
		if t.rand.Float64() < t.loss {
			m |= 1 << slot
		}
	}
	return m
}

// write returns a seat's reports. To save time, runs that have ended are left at
// the usual result: scoring reads no pass after a failure.
func (t *trial) write(seat int) []tally.Report {
	var listed [slots]map[batch.Result][]int
	list := func(slot, run int, r batch.Result) {
		if listed[slot] == nil {
			listed[slot] = map[batch.Result][]int{}
		}
		listed[slot][r] = append(listed[slot][r], run)
	}
	liar := t.liar(seat)
	for p, c := range t.cohortOf {
		contests := t.extras[p] != [slots]uint8{} && t.joins(c, liar)
		for run := t.layout[p]; run < t.layout[p+1]; run++ {
			planned, slip := t.masks[seat][run].firstFailure(), t.slips[seat][run]
			clean := planned // slots
			if slip.passes > 0 {
				clean = int(slip.slot)
				list(clean, run, batch.Result{Passes: slip.passes, End: mesh.NoAnswer})
			}
			if planned < slots {
				list(planned, run, batch.Result{End: mesh.NoAnswer})
			} else if liar >= 0 && c.rest == padding {
				list(slots-1, run, batch.Result{Passes: 1 + uint8(t.params.ContestExtra)})
			}
			passes := int64(clean) + int64(slip.passes)
			for slot := 0; contests && slot < clean; slot++ {
				if extras := t.extras[p][slot]; extras > 0 {
					list(slot, run, batch.Result{Passes: 1 + extras})
					passes += int64(extras)
				}
			}
			if failures := int64(min(slots-clean, 1)); liar < 0 {
				t.honest[p].Challenges += passes + failures
				t.honest[p].Failures += failures
			}
		}
	}
	reports := make([]tally.Report, slots)
	for slot := range reports {
		var groups []batch.Group
		for r, runs := range listed[slot] {
			groups = append(groups, batch.Group{Result: r, Runs: batch.NewStretches(runs)})
		}
		slices.SortFunc(groups, func(a, b batch.Group) int {
			return cmp.Or(cmp.Compare(a.Result.Passes, b.Result.Passes), cmp.Compare(a.Result.End, b.Result.End))
		})
		results := batch.Results{Runs: t.layout.Total(), Usual: batch.Passed, Groups: batch.NewGroupList(groups...)}
		reports[slot] = tally.Report{Slot: mesh.Slot(slot), Results: &results, Later: func() (batch.Results, bool) { return t.later(seat, slot), true }}
	}
	return reports
}

// later returns what a seat says of a slot's planned challenges. Scoring reads that only for the runs that have ended.
func (t *trial) later(seat, slot int) batch.Results {
	var failed []int
	for run, m := range t.masks[seat] {
		if m>>slot&1 != 0 {
			failed = append(failed, run)
		}
	}
	results := batch.Results{Runs: t.layout.Total(), Usual: batch.Passed}
	if len(failed) > 0 {
		results.Groups = batch.NewGroupList(batch.Group{Result: batch.Result{End: mesh.NoAnswer}, Runs: batch.NewStretches(failed)})
	}
	return results
}

// plannedRate returns the share of its honest planned challenges that a
// provider would have failed had no run stopped early.
func (t *trial) plannedRate(p int) float64 {
	failures, honest := 0, auditors-t.liars
	for _, masks := range t.masks[:honest] {
		for _, m := range masks[t.layout[p]:t.layout[p+1]] {
			failures += bits.OnesCount16(uint16(m))
		}
	}
	return float64(failures) / float64(honest*slots*(t.layout[p+1]-t.layout[p]))
}
