package place

import (
	"context"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/assign"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/reread"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// recheckBytes is how much is read to see whether damage is still there.
const recheckBytes = 32 << 10

// forgetUnlistedDamage removes the notes on copies that the catalog no longer lists. The caller holds the folder.
func forgetUnlistedDamage(a *archive.Archive) {
	for c := range transfer.DamageNotes.List(a) {
		it, _, err := a.Version.Item(c.Item)
		if _, holds := it.Holder(c.Provider); err == nil && !holds {
			transfer.DamageNotes.Remove(a, c)
		}
	}
}

// WithOwnKnowledge returns what a verdict says of copies, together with what only the archive knows:
// the damage that its reads have met, which of those reads are overdue, and which providers serve one store.
func WithOwnKnowledge(a *archive.Archive, h *health.Health) *health.Health {
	all := *h
	all.Damaged, all.SharedAddresses = transfer.DamageNotes.List(a), sharedAddresses(a.Version, readStores(a), readAliases(a))
	addUnproved(a, all.Damaged)
	all.Overdue = reread.Overdue(a, time.Now())
	return &all
}

// recheck reads a copy at an offset where damage is suspected.
func (v *verifier) recheck(ctx context.Context, t task, holder mesh.ProviderID, offset uint64) error {
	offset = min(offset, t.item.Size-min(t.item.Size, recheckBytes))
	return v.readRange(ctx, t, holder, offset, min(t.item.Size, recheckBytes))
}

// noteIfDamaged takes the failure of one of the archive's reads. If that shows damage, it leaves a note and tells the auditors.
func (v *verifier) noteIfDamaged(ctx context.Context, it catalog.Item, holder mesh.ProviderID, offset uint64, failure error) {
	h, placed := v.health.Load(), health.Placed{Item: it.ID, Provider: holder}
	if listed, _ := it.Holder(holder); fetch.OutcomeOf(failure) != mesh.BadData || h.Lost[placed] || !h.Finished(listed) {
		return
	}
	if transfer.DamageNotes.Write(v.archive, placed, offset); !h.Damaged[placed] {
		v.noteChanged()
	}
	if v.how.ReportDamage != nil {
		v.how.ReportDamage(ctx, placed, offset)
	}
}

// toRecheck returns the holders of an item whose damage no verdict has confirmed, and that are likely to answer.
func toRecheck(h *health.Health, it catalog.Item) (holders []mesh.ProviderID) {
	for _, holder := range it.Holders {
		if placed := (health.Placed{Item: it.ID, Provider: holder.Provider}); h.Damaged[placed] && !h.Lost[placed] && h.Serves(placed) {
			holders = append(holders, holder.Provider)
		}
	}
	return holders
}

// recheckDamage reads the noted copies of a task's item again. Damage that is still there is reported again, and
// a copy that is whole loses its note. It reports whether one is whole, so that the item must be planned again.
func (v *verifier) recheckDamage(ctx context.Context, t task) (cleared bool) {
	if v.how.DryRun {
		return false
	}
	for _, holder := range t.recheck {
		offset := transfer.DamageNotes.Read(v.archive, health.Placed{Item: t.item.ID, Provider: holder})
		cleared = v.recheck(ctx, t, holder, offset) == nil && v.readWhole(ctx, t, holder) == nil || cleared
	}
	return cleared
}

// recheckSources reads where a daemon says that it met damage, since its word alone proves nothing.
func (v *verifier) recheckSources(ctx context.Context, t task, sources []assign.SourceReport) {
	h := v.health.Load()
	for _, holder := range archive.HolderIDs(t.item) {
		placed, name := health.Placed{Item: t.item.ID, Provider: holder}, v.provider(holder).Name
		i := slices.IndexFunc(sources, func(s assign.SourceReport) bool { return s.Damaged && s.Name == name })
		if i >= 0 && !h.Lost[placed] && !h.Damaged[placed] {
			_ = v.recheck(ctx, t, holder, sources[i].FailedAt) // it notes and reports what it finds
		}
	}
}

// holderNamed returns the holder of an item that has a name.
func (c *copier) holderNamed(it catalog.Item, name string) (_ mesh.ProviderID, found bool) {
	for _, h := range it.Holders {
		if c.provider(h.Provider).Name == name {
			return h.Provider, true
		}
	}
	return 0, false
}
