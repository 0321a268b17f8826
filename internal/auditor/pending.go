package auditor

import (
	"fmt"
	"slices"
	"sync"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// pendingChanges lists the imported changes that a seal could name, so that
// sealing never waits for the disk.
type pendingChanges struct {
	mu      sync.Mutex
	changes []pendingChange // rising, with no gap
	// adopted is the change that the list follows, and roster is its roster.
	adopted mesh.CatalogRef
	roster  mesh.Roster
}

type pendingChange struct {
	ref         mesh.CatalogRef
	charter     *mesh.Charter
	charterHash mesh.Hash
	notBefore   mesh.Epoch
	// knownFrom is the epoch that was upcoming when this auditor listed the change.
	knownFrom mesh.Epoch
	// unsupported means that this build lacks the change's scoring rules.
	unsupported bool
}

// refresh extends the list from what a verdict has adopted to the store's head.
// Only one goroutine may call it.
func (p *pendingChanges) refresh(store *catalog.Store, h *held, upcoming mesh.Epoch, supports func(rules uint64) bool) error {
	adopted := h.table.After
	changes := slices.DeleteFunc(slices.Clone(p.changes), func(c pendingChange) bool { return c.ref.Seq <= adopted.Catalog.Seq })
	if len(changes) > 0 && store.Expect(changes[len(changes)-1].ref) != nil {
		changes = nil // another chain has displaced them
	}
	last := pendingChange{ref: adopted.Catalog, charter: h.after, charterHash: adopted.Charter}
	if len(changes) > 0 {
		last = changes[len(changes)-1]
	}
	for seq := last.ref.Seq + 1; seq <= store.Head().Seq; seq++ {
		header, err := store.Header(seq)
		if err != nil {
			return err
		}
		if header.Prev != last.ref.Root {
			return fmt.Errorf("%w: change %d was displaced while it was being listed", catalog.ErrConflict, seq-1)
		}
		if header.Charter != last.charterHash {
			if last.charter, _, err = store.Charter(seq); err != nil {
				return err
			}
			last.charterHash, last.unsupported = header.Charter, !supports(last.charter.Params.Rules)
		}
		last.ref, last.notBefore, last.knownFrom = header.Ref(), header.NotBefore, upcoming
		changes = append(changes, last)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.changes, p.adopted, p.roster = changes, adopted.Catalog, h.after.Roster
	return nil
}

// adoptable returns the newest change that may take effect in an epoch, or zero.
// It passes over those that are not due, which no verdict can adopt. It stops at
// a due one with unknown rules: a seal that names a later one also covers that
// one, and a liar could then have it adopted.
//
// A late seal names only what a timely one could have. So no epoch runs under a
// change that was unheard of when it began, and newcomers have audited it.
//
// It also passes over a change with another roster, unless that could carry on.
// It names none if the mesh has adopted a rival since the last refresh.
func (p *pendingChanges) adoptable(adopted mesh.CatalogRef, effective mesh.Epoch, late bool, carriesOn func(old, next mesh.Roster) bool) (newest mesh.CatalogRef) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if adopted != p.adopted && !slices.ContainsFunc(p.changes, func(c pendingChange) bool { return c.ref == adopted }) {
		return newest
	}
	var judged *mesh.Charter // consecutive changes mostly share one
	viable := true
	for _, c := range p.changes {
		if c.notBefore > effective {
			continue
		}
		if c.unsupported {
			break
		}
		if c.charter != judged {
			judged, viable = c.charter, slices.Equal(c.charter.Roster, p.roster) || carriesOn(p.roster, c.charter.Roster)
		}
		if viable && (!late || c.knownFrom <= effective && !voidsTooMany(p.roster, c.charter.Roster)) {
			newest = c.ref
		}
	}
	return newest
}

// voidsTooMany reports whether more than f auditors get new keys, which voids
// the batches that they have signed ahead with their old ones.
func voidsTooMany(old, roster mesh.Roster) bool {
	rekeyed := 0
	for _, a := range roster {
		if seat, ok := old.Seat(a.ID); ok && old[seat].Keys != a.Keys {
			rekeyed++
		}
	}
	return rekeyed > roster.Faulty()
}

// charter returns that of the newest change, or nil if none is pending.
func (p *pendingChanges) charter() *mesh.Charter {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.changes) == 0 {
		return nil
	}
	return p.changes[len(p.changes)-1].charter
}

// rosters returns the adopted roster, and each other one that is pending with
// the last change that has it.
func (p *pendingChanges) rosters() (adopted mesh.Roster, others []pendingChange) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, c := range p.changes {
		if last := i == len(p.changes)-1 || p.changes[i+1].charter != c.charter; last && !slices.Equal(c.charter.Roster, p.roster) {
			others = append(others, c)
		}
	}
	return p.roster, others
}

// firstUnsupported returns the first change whose rules this build lacks, or 0.
func (p *pendingChanges) firstUnsupported() uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.changes {
		if c.unsupported {
			return c.ref.Seq
		}
	}
	return 0
}
