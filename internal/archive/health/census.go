package health

import (
	"github.com/auditmesh/auditmesh/internal/format/catalog"
)

// Census counts what is wrong with an archive's copies.
type Census struct {
	// ByGood counts the items that have had a finished copy, by their good ones:
	// none, one, and more.
	ByGood [3]uint64
	// ToRepair is the length of the repair list.
	ToRepair uint64
	// Lost counts the copies that are confirmed lost, and still listed.
	Lost uint64
	// Failing has, for each failed provider that holds something, the epochs in a
	// row that it has failed. A disputed failure is none.
	Failing map[string]uint32
}

// Census goes through all of a catalog, which may be newer than the verdict.
func (h *Health) Census(v *catalog.Version, policy Policy) (*Census, error) {
	c := &Census{Failing: map[string]uint32{}}
	for _, p := range v.Providers() {
		if row := h.Row(p.ID); row.ProvenFailed() {
			held, err := v.Holdings(p.ID, catalog.Eventually)
			if err != nil {
				return nil, err
			} else if held.Placements > 0 {
				c.Failing[p.Name] = row.FailedEpochs
			}
		}
	}
	return c, v.Items(func(it catalog.Item) error {
		need := h.Assess(it, policy)
		if need.Good+len(need.Lost)+len(need.Failed)+len(need.Lapsed) > 0 && it.Size > 0 {
			c.ByGood[min(need.Good, len(c.ByGood)-1)]++
		}
		if c.Lost += uint64(len(need.Lost)); need.Missing > 0 {
			c.ToRepair++
		}
		return nil
	})
}
