package audit

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// unheardSlots is how many slots are not yet reported when one begins: itself,
	// and the one before, whose answers are still coming in.
	unheardSlots = 2
	// leastContest is the fewest challenges that a contest adds to a run over the
	// epoch. With fewer, a third of the roster can fail a provider that drops 1%.
	leastContest = 8
	// flawedPercent is the share of runs that a provider which drops 1% fails, with bad luck.
	flawedPercent = 11
	// faultyPercent is the share of the roster that may lie, rounded up.
	faultyPercent = 34
)

// Prospect is what is known of a provider when a slot begins.
type Prospect struct {
	Auditors, Slots int
	Slot            int // the one that begins
	Runs            int // from each auditor
	Failed          int // runs reported as failed
	InContest       int // of those, the ones that failed an extra challenge
	// Withheld counts the runs of auditors that have not reported every slot that
	// should have been heard by now.
	Withheld int
	// Missing counts planned passes that it lacks: those of a failed run from
	// its failure to the epoch's end, and any other that should have been heard.
	Missing int
}

// ContestNeed says how badly a provider needs a contest: not at all if the
// result is negative, and the more the higher it is.
//
// It foresees rule 1's final sum. That starts at minus one for each challenge of
// n-f auditors, and gains one for each missing pass and nine more for each
// failure. All the liars' runs are assumed to fail, and as many honest ones as
// would for a provider that drops 1%. Assuming more would call contests for one
// that drops 5% unslandered, and those would fail it.
//
// Auditors that withhold reports may accuse in any slot that they have not reported.
// The others are assumed to accuse last: if they do so sooner, there is time to answer.
func ContestNeed(p Prospect) int {
	const failure = mesh.FailLine - 1
	if p.Failed == 0 || 100*(p.Failed-p.InContest) > mesh.EndedPercent*p.Auditors*p.Runs {
		return -1 // it shows no flaw for slander to add to, or rule 2 fails it anyway
	}
	f := mesh.Faulty(p.Auditors)
	believed := (p.Auditors - f) * p.Runs * p.Slots
	honest := min(flawedPercent*p.Auditors*p.Runs/100, 2*p.Failed+2)
	yetToFail := max(0, f*p.Runs+honest-p.Failed)
	worst := p.Missing + failure*p.Failed + (failure+unheardSlots)*yetToFail +
		(p.Slots-1-max(p.Slot, 1))*min(p.Withheld, yetToFail) - believed
	if worst < 0 {
		return -1
	}
	return worst / p.Runs
}

// contestLength returns how many challenges a contest of some need adds to each
// clean run over the epoch. Each takes one from rule 1's sum for every clean run
// that is believed, which is a good fifth of all.
func contestLength(need, auditors int) int { return max(leastContest, leastContest/2+4*need/auditors) }

// ContestExtras returns how many extra challenges a clean run makes in the slot, if it
// has made so many in the earlier ones: those that it needs, and the most that
// it may get while few other providers are contested.
func ContestExtras(p Prospect, made int) (needed, most int) {
	need := ContestNeed(p)
	if need < 0 {
		return 0, 0
	}
	return pace(contestLength(need, p.Auditors)-made, p.Slots-1-p.Slot), LoadFactor - 1
}

// tally follows an epoch's batches closely enough to call contests and to spare
// hopeless providers further questions. It decides nothing for the verdict.
type tally struct {
	plan      *challenge.Plan
	slots     int
	providers []counts
	authors   []author
	unasked   int // credited batches in which most runs were not asked; none of theirs is taken for a pass
	unpacker  batch.Series
}

// counts is what has been heard of one provider. See Prospect.
type counts struct{ failed, inContest, missing int32 }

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
	return &tally{plan: plan, slots: slots, authors: make([]author, auditors), providers: make([]counts, plan.Providers())}
}

// hear adds a batch. One drawn from another plan counts as not reported.
func (t *tally) hear(seat int, b *batch.Batch) {
	a, results := &t.authors[seat], &b.Results
	if b.Catalog != t.plan.Catalog.Ref().Seq || results.Runs != t.plan.Runs() || int(b.Slot) < a.credited {
		return
	}
	a.gap = a.gap || int(b.Slot) > a.credited
	if a.ended == nil {
		a.ended = make([]uint64, (t.plan.Runs()+63)/64)
	}
	unlisted := a.failures
	t.unpacker.Reset()
	_, groups := t.unpacker.Next(b.Catalog, results)
	for _, g := range groups {
		for _, w := range g.Runs {
			unlisted -= bits.OnesCount64(w.Bits & a.ended[w.Index])
			switch w.Bits &^= a.ended[w.Index]; {
			case g.Result.End.Failed():
				a.ended[w.Index] |= w.Bits
				a.failures += bits.OnesCount64(w.Bits)
				t.add(w, counts{1, int32(min(g.Result.Passes, 1)), int32(t.slots - int(b.Slot))})
			case !a.gap && g.Result.Passes == 0:
				t.add(w, counts{missing: 1})
			}
		}
	}
	// A liar can void its own passes, by saying that more runs have ended than
	// have. Believing them would keep a slandered provider from its contest.
	if !a.gap && unlisted >= results.Ended {
		if a.credited++; results.Usual.Passes == 0 {
			t.unasked++
		}
	}
	if a.credited == t.slots { // No further batch of the seat's is read, and the close needs the memory.
		a.ended = nil
	}
}

// add adds to the counts of each run's provider.
func (t *tally) add(runs batch.Word, more counts) {
	for left := runs.Bits; left != 0; left &= left - 1 {
		c := &t.providers[t.plan.Provider(64*runs.Index+bits.TrailingZeros64(left))]
		*c = counts{c.failed + more.failed, c.inContest + more.inContest, c.missing + more.missing}
	}
}

// failedPercent returns the share of a provider's runs that have ended in failure.
func (t *tally) failedPercent(p mesh.ProviderID) int {
	runs := t.plan.RunsOf(p) * len(t.authors)
	if runs == 0 {
		return 0
	}
	return 100 * int(t.providers[p].failed) / runs
}

// down reports whether rule 2 fails p even if a third of the reports are void.
func (t *tally) down(p mesh.ProviderID) bool {
	return t.failedPercent(p) > mesh.EndedPercent+faultyPercent
}

// contest is a provider whose clean runs are owed extra challenges.
type contest struct {
	provider     mesh.ProviderID
	need, length int
	longest      int // the length that it may reach with reads that nothing else needs
}

// contests returns those that a slot needs, neediest first. None is longer than longest.
func (t *tally) contests(slot mesh.Slot, longest int) (contests []contest) {
	withholders, unreported := 0, t.unasked
	for _, a := range t.authors {
		if behind := int(slot) + 1 - unheardSlots - a.credited; behind > 0 {
			withholders, unreported = withholders+1, unreported+behind
		}
	}
	for p, c := range t.providers {
		id := mesh.ProviderID(p)
		runs := t.plan.RunsOf(id)
		need := ContestNeed(Prospect{
			Auditors: len(t.authors), Slots: t.slots, Slot: int(slot), Runs: runs,
			Failed: int(c.failed), InContest: int(c.inContest),
			Withheld: withholders * runs, Missing: int(c.missing) + unreported*runs,
		})
		if need >= 0 {
			contests = append(contests, contest{id, need, min(contestLength(need, len(t.authors)), longest), longest})
		}
	}
	slices.SortFunc(contests, func(a, b contest) int {
		return cmp.Or(cmp.Compare(b.need, a.need), cmp.Compare(a.provider, b.provider))
	})
	return contests
}
