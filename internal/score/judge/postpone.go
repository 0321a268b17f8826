package judge

import (
	"maps"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// postpone returns the last verdict's postponements that have not run out, with this one's.
//
// The archive counts the time for copying from a change's not-before, and a provider can know
// of the change only from a verdict. So while most auditors have not planned under it, as when
// it is adopted late or verdicts are, that time counts from the first epoch in which they still can.
func (e *scoring) postpone(before verdict.Postponed) (verdict.Postponed, error) {
	postponed := verdict.Postponed{}
	maps.Copy(postponed, before)
	planned := e.usual.Catalog.Ref().Seq
	if e.unplanned { // as when all auditors are down, so no provider has heard anything new
		if e.Prev.Plan > 0 {
			planned = min(planned, e.Prev.Plan)
		}
		for listed := range postponed {
			postponed[listed]++
		}
	}
	for seq := planned + 1; seq <= e.Header.After.Catalog.Seq; seq++ {
		inForce := e.Header.Epoch + 1
		if seq > e.Header.Next.Catalog.Seq {
			inForce++
		}
		change, err := e.Catalogs.Header(seq)
		if err != nil {
			return nil, err
		}
		if change.ItemBytes == 0 || change.NotBefore == 0 || change.NotBefore >= inForce {
			continue
		}
		due, assigns, err := e.assignment(seq)
		if err != nil {
			return nil, err
		} else if assigns {
			postponed[due] = max(postponed[due], due+inForce-change.NotBefore)
		}
	}
	maps.DeleteFunc(postponed, func(_, until mesh.Epoch) bool { return until <= e.Header.Epoch })
	return postponed, nil
}

// assignment returns the epoch in which a change's time for copying ends, and whether it
// gives any provider more copies that are due then.
func (e *scoring) assignment(seq uint64) (due mesh.Epoch, assigns bool, err error) {
	before, err := e.Catalogs.At(seq - 1)
	if err != nil {
		return 0, false, err
	}
	after, err := e.Catalogs.At(seq)
	if err != nil {
		return 0, false, err
	}
	due = after.NotBefore() + mesh.Epoch(after.Charter().Params.CopyEpochs)
	for p := range mesh.ProviderID(len(after.Providers())) {
		had, err := dueIn(before, p, due)
		if err != nil {
			return 0, false, err
		}
		if has, err := dueIn(after, p, due); err != nil || has.Placements > had.Placements {
			return due, true, err
		}
	}
	return due, false, nil
}

// dueIn returns those of a provider's copies that fall due in an epoch, which is not 0.
func dueIn(c challenge.Catalog, p mesh.ProviderID, epoch mesh.Epoch) (catalog.Holdings, error) {
	earlier, err := c.Holdings(p, epoch-1)
	if err != nil {
		return earlier, err
	}
	all, err := c.Holdings(p, epoch)
	return catalog.Holdings{Placements: all.Placements - earlier.Placements, Bytes: all.Bytes - earlier.Bytes}, err
}

// owed returns what a plan has of a provider, less the copies that are postponed.
func owed(plan *challenge.Plan, postponed verdict.Postponed, p mesh.ProviderID) (catalog.Holdings, error) {
	held := plan.Holdings(p)
	for listed := range postponed {
		if listed > plan.Epoch || held.Placements == 0 {
			continue
		}
		spared, err := dueIn(plan.Catalog, p, listed)
		if err != nil {
			return held, err
		}
		held.Placements, held.Bytes = held.Placements-spared.Placements, held.Bytes-spared.Bytes
	}
	return held, nil
}
