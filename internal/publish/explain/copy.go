package explain

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/proof"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Copy is the verdict on the provider's copy of one item.
type Copy struct {
	Item   mesh.ItemID   `json:"item"`
	Listed bool          `json:"listed"`           // in the catalog at all
	Holder *proof.Holder `json:"holder,omitempty"` // nil if it is not placed on this provider
	// ShardOf is the item that was asked about, if Item is a shard of its stripes.
	ShardOf *mesh.ItemID `json:"shard_of,omitempty"`
	// SearchedFrom is the oldest epoch that was searched for challenges of the
	// copy, or 0 if none was: that needs the catalog.
	SearchedFrom mesh.Epoch `json:"searched_from"`
	// NeedsCatalog says that the search was left out to spare a large download.
	NeedsCatalog bool `json:"needs_catalog,omitempty"`
	// Checks are those of the newest epoch that has any, oldest first.
	Checks []challenge.Observation `json:"checks"`
}

func newCopy(id mesh.ItemID, item *proof.ItemVerdict, p mesh.ProviderID) *Copy {
	c := &Copy{Item: id, Listed: item != nil}
	if item != nil {
		if i := slices.IndexFunc(item.Holders, func(h proof.Holder) bool { return h.Provider.ID == p }); i >= 0 {
			c.Holder = &item.Holders[i]
		}
	}
	return c
}

// Search draws again every challenge that an epoch's batches report making of
// the copy's holder, and keeps those that asked for the item. Callers go back
// epoch by epoch until there are Checks.
func (c *Copy) Search(e Epoch, catalogAt func(seq uint64) (challenge.Catalog, error)) error {
	adopted := func(seq uint64) (challenge.Catalog, error) {
		if seq != e.Header.Next.Catalog.Seq && !slices.ContainsFunc(e.Header.Readable, func(r mesh.CatalogRef) bool { return r.Seq == seq }) {
			return nil, nil
		}
		return catalogAt(seq)
	}
	for _, ref := range e.Header.Readable {
		version, err := catalogAt(ref.Seq)
		if err != nil {
			return err
		}
		plan, err := challenge.NewPlan(version, e.Header.Epoch)
		if err != nil {
			return err
		}
		asks, err := plan.Asking(c.Holder.Provider.ID, c.Item)
		if err != nil {
			return err
		}
		var series batch.Series
		for i, b := range e.Inputs.Batches {
			if i > 0 && b.Author != e.Inputs.Batches[i-1].Author {
				series.Reset()
			}
			if b.Catalog != ref.Seq {
				continue
			}
			drawing, err := plan.Drawing(b, adopted)
			if err == nil {
				err = c.searchBatch(e.Schedule, plan, drawing, asks, &series, b)
			}
			if err != nil {
				return err
			}
		}
	}
	c.SearchedFrom = e.Header.Epoch
	slices.SortStableFunc(c.Checks, func(a, b challenge.Observation) int { return a.Moment.Compare(b.Moment) })
	return nil
}

func (c *Copy) searchBatch(s mesh.Schedule, plan *challenge.Plan, drawing *challenge.Drawing, asks func(challenge.Lot) bool, series *batch.Series, b *batch.Batch) error {
	p := c.Holder.Provider.ID
	for i, result := range series.Read(b, plan.First(p), plan.RunsOf(p)) {
		run := plan.First(p) + i
		for attempt := range result.Challenges() {
			lot := drawing.Lot(run, attempt)
			if drawing.First(run, attempt) && !asks(lot) {
				continue
			}
			target, err := drawing.Target(run, attempt)
			if err != nil {
				return err
			} else if target.Item != c.Item {
				continue
			}
			c.Checks = append(c.Checks, challenge.Observation{
				Auditor: b.Author, Epoch: b.Epoch, Slot: b.Slot, Run: run, Attempt: attempt,
				Target: target, Moment: moment(s, b, lot), Outcome: result.Outcome(attempt),
			})
		}
	}
	return nil
}
