package health

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Need describes an item's copies, for the repair list.
type Need struct {
	Item catalog.Item `json:"item"`
	// Good counts finished copies that are neither gone nor lapsed, and Readable those
	// of them that do not fail just now.
	Good     int `json:"good"`
	Readable int `json:"readable"`
	// Missing is how many copies to make. Those still being copied are not.
	Missing int `json:"missing"`
	// The copies that are gone: by a confirmed loss, or by having failed for too long,
	// alone or with their provider.
	Lost   []mesh.ProviderID `json:"lost"`
	Failed []mesh.ProviderID `json:"failed"`
	// Lapsed are the holders whose pass has lapsed. Their copies are neither good nor gone.
	Lapsed []mesh.ProviderID `json:"lapsed,omitempty"`
}

// NeedOf counts an item's copies by their states.
func NeedOf(it catalog.Item, copies []plan.Copy, missing int) Need {
	need := Need{Item: it, Missing: missing}
	for _, c := range copies {
		switch c.State {
		case plan.Good, plan.Unverified:
			need.Good++
			need.Readable++
		case plan.Failing:
			need.Good++
		case plan.Lapsed:
			need.Lapsed = append(need.Lapsed, c.Provider)
		case plan.Absent, plan.Abandoned:
			need.Failed = append(need.Failed, c.Provider)
		case plan.Lost:
			need.Lost = append(need.Lost, c.Provider)
		case plan.Assigned:
		}
	}
	return need
}

// Assess returns what repair would find for an item. To assess many, use a [Judge].
func (h *Health) Assess(it catalog.Item, policy Policy) Need { return h.Judge(policy).Assess(it) }

// Assess returns what repair would find for an item.
func (j *Judge) Assess(it catalog.Item) Need {
	copies := j.AppendCopies(make([]plan.Copy, 0, usualCopies), it)
	missing := plan.Item(copies, j.Policy.Wanted(it)).Add
	if missing > 0 && j.Policy.Coding.IsShard(it) {
		missing = 0
	}
	return NeedOf(it, copies, missing)
}

// usualCopies is how many copies of an item are judged without allocating.
const usualCopies = 8

// A Rank says how soon an item is wanted. The least comes first.
type Rank [3]int

// Compare orders ranks.
func (r Rank) Compare(other Rank) int { return slices.Compare(r[:], other[:]) }

// Rank puts first the item with fewest readable copies, then fewest good, then most missing.
func (n Need) Rank() Rank { return Rank{n.Readable, n.Good, -n.Missing} }

// RepairList returns the items of v with too few good copies, by rank. v may be newer
// than the verdict, so that what has been repaired is not listed again.
func RepairList(v *catalog.Version, h *Health, policy Policy) ([]Need, error) {
	needs, judge := []Need{}, h.Judge(policy)
	policy.Coding.ExpectScan()
	err := v.Items(func(it catalog.Item) error {
		if need := judge.Assess(it); need.Missing > 0 {
			need.Item.Holders = slices.Clone(it.Holders)
			needs = append(needs, need)
		}
		return nil
	})
	slices.SortStableFunc(needs, func(x, y Need) int { return x.Rank().Compare(y.Rank()) })
	return needs, err
}
