package health

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// lookBacks are the ages of the earlier verdicts that passed epochs are counted from, in thirds of the epochs that are needed.
// The second is for a provider that has missed a few epochs, and the later ones for one that is off at night.
var lookBacks = []uint64{3, 4, 6, 12, 24}

// LookBack returns the epochs for the Audits of verdict now, newest first.
func LookBack(now, first mesh.Epoch, needed uint64) (epochs []mesh.Epoch) {
	for _, thirds := range lookBacks {
		if back := mesh.Epoch(needed * thirds / 3); first+back <= now {
			epochs = append(epochs, now-back)
		}
	}
	return slices.Compact(epochs)
}

// Audits has some earlier verdicts, newest first.
type Audits []AuditStart

// An AuditStart is an earlier verdict, from which a holder's passed epochs are counted.
type AuditStart struct {
	Epoch mesh.Epoch
	// Change is the version of the catalog that the auditors followed in that epoch.
	Change uint64
	// Passed and Postponed are that verdict's. A later one has forgotten the postponements that are over.
	Passed    []uint64
	Postponed verdict.Postponed
	// Needed is how many more epochs a holder must have passed since.
	Needed uint64
}

// Audited returns, for some items, the holders whose copies have been audited enough. Such a copy has been
// listed and due ever since one of h.Audits, its holder has passed the needed epochs since then,
// and the verdict has nothing against it, not even the record of an absence. An epoch that did not verify the holder does not count.
func (h *Health) Audited(store *catalog.Store, items []catalog.Item) (map[mesh.ItemID][]mesh.ProviderID, error) {
	proved := map[mesh.ItemID][]mesh.ProviderID{}
	for _, start := range h.Audits {
		held, err := store.HeldSince(start.Change, items)
		if err != nil {
			return nil, err
		}
		for id, holders := range held {
			for _, holder := range holders {
				if h.auditedSince(start, id, holder) && !slices.Contains(proved[id], holder.Provider) {
					proved[id] = append(proved[id], holder.Provider)
				}
			}
		}
	}
	return proved, nil
}

func (h *Health) auditedSince(start AuditStart, id mesh.ItemID, holder catalog.Holder) bool {
	p, placed := holder.Provider, Placed{id, holder.Provider}
	if int(p) >= len(start.Passed) || h.Lost[placed] || h.Claimed[placed] || h.Unavailable[placed] != 0 || h.MissedEpochs[placed] != 0 {
		return false
	}
	return start.Postponed.Due(holder.Due) <= start.Epoch && uint64(h.Passed(p)) >= start.Passed[p]+start.Needed
}
