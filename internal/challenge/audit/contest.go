package audit

import (
	"cmp"
	"iter"
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// unheardSlots is how many slots are not yet reported when the last one begins:
// itself, and the one before, whose answers are still coming in.
const unheardSlots = 2

// Prospect is what is known of a provider when an epoch's last slot begins.
type Prospect struct {
	Auditors, Slots int
	Runs            int // from each auditor
	Failed          int // runs reported as failed
	// Missing counts planned passes that it lacks: those of a failed run from
	// its failure to the epoch's end, and any other that is not reported for
	// the slots before the last two.
	Missing int
}

// ContestNeed says how badly a provider needs a contest: not at all if the
// result is negative, and the more the higher it is.
//
// It bounds rule 1's final sum from above. That starts at minus one for each
// challenge of n-f auditors, and gains one for each missing pass and nine more
// for each failure. Auditors that have not reported, or have so far reported
// passes, may yet accuse; so all the liars' runs are assumed to fail, and as many
// honest ones as would for a provider that drops 1%, with bad luck. Assuming more
// would call contests for one that drops 5% unslandered, and those would fail it.
func ContestNeed(p Prospect) int {
	if p.Failed == 0 || 100*p.Failed > 45*p.Auditors*p.Runs {
		return -1 // it shows no flaw for slander to add to, or rule 2 fails it anyway
	}
	f := mesh.Faulty(p.Auditors)
	believed := (p.Auditors - f) * p.Runs * p.Slots
	honest := min(11*p.Auditors*p.Runs/100, 2*p.Failed+2)
	yetToFail := max(0, f*p.Runs+honest-p.Failed)
	worst := p.Missing + 9*p.Failed + (9+unheardSlots)*yetToFail - believed
	if worst < 0 {
		return -1
	}
	return worst / p.Runs
}

// tally follows an epoch's batches closely enough to call contests and to spare
// hopeless providers further questions. It decides nothing for the verdict.
type tally struct {
	plan            *challenge.Plan
	slots           int
	failed, missing []int32 // by provider; see Prospect
	authors         []author
}

// author is what has been heard from one seat.
type author struct {
	// credited counts slots heard in order from the first. Passes after a gap
	// earn nothing, since a failure that fills the gap later would void them.
	credited int
	gap      bool
	ended    []uint64 // a bit for each run
	failures int      // bits set in ended
}

func newTally(plan *challenge.Plan, auditors, slots int) *tally {
	return &tally{
		plan: plan, slots: slots, authors: make([]author, auditors),
		failed: make([]int32, plan.Providers()), missing: make([]int32, plan.Providers()),
	}
}

// hear adds a batch. One drawn from another plan counts as not reported.
func (t *tally) hear(seat int, b *batch.Batch) {
	a := &t.authors[seat]
	if b.Catalog != t.plan.Catalog.Ref().Seq || b.Results.Runs != t.plan.Runs() || int(b.Slot) < a.credited {
		return
	}
	a.gap = a.gap || int(b.Slot) > a.credited
	credit := !a.gap && int(b.Slot) < t.slots-unheardSlots
	if a.ended == nil {
		a.ended = make([]uint64, (t.plan.Runs()+63)/64)
	}
	unlisted := a.failures
	for run, result := range blemishes(&b.Results) {
		switch word, bit := &a.ended[run/64], uint64(1)<<(run%64); {
		case *word&bit != 0:
			unlisted--
		case result.End.Failed():
			*word |= bit
			a.failures++
			t.failed[t.plan.Provider(run)]++
			t.missing[t.plan.Provider(run)] += int32(t.slots - int(b.Slot))
		case credit && result.Passes == 0:
			t.missing[t.plan.Provider(run)]++
		}
	}
	// A liar can void its own passes, by saying that more runs have ended than
	// have. Believing them would keep a slandered provider from its contest.
	if credit && unlisted >= b.Results.Ended {
		a.credited++
	}
}

// blemishes yields at least every run that did more or less than pass.
func blemishes(rs *batch.Results) iter.Seq2[int, batch.Result] {
	if rs.Usual.Passes > 0 {
		return rs.Unusual()
	}
	return slices.All(rs.Range(0, rs.Runs))
}

// failedPercent returns the share of a provider's runs that have ended in failure.
func (t *tally) failedPercent(p mesh.ProviderID) int {
	runs := t.plan.RunsOf(p) * len(t.authors)
	if runs == 0 {
		return 0
	}
	return 100 * int(t.failed[p]) / runs
}

// down reports whether rule 2 fails p even if a third of the reports are void.
func (t *tally) down(p mesh.ProviderID) bool { return t.failedPercent(p) > 45+34 }

// contested returns the providers that need a contest, neediest first.
func (t *tally) contested() (providers []mesh.ProviderID) {
	unreported := 0
	for _, a := range t.authors {
		unreported += max(0, t.slots-unheardSlots-a.credited)
	}
	need := make([]int, len(t.failed))
	for id := range mesh.ProviderID(len(need)) {
		runs := t.plan.RunsOf(id)
		need[id] = ContestNeed(Prospect{
			Auditors: len(t.authors), Slots: t.slots, Runs: runs,
			Failed: int(t.failed[id]), Missing: int(t.missing[id]) + unreported*runs,
		})
		if need[id] >= 0 {
			providers = append(providers, id)
		}
	}
	slices.SortStableFunc(providers, func(a, b mesh.ProviderID) int { return cmp.Compare(need[b], need[a]) })
	return providers
}
