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
	// adopted is the change that the list follows, and base is its charter.
	adopted mesh.CatalogRef
	base    *mesh.Charter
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
	p.changes, p.adopted, p.base = changes, adopted.Catalog, h.after
	return nil
}

// adoptable returns the newest change up to limit that may take effect in an epoch, or zero.
// It passes over those that are not due, which no verdict can adopt. It stops at
// a due one with unknown rules: a seal that names a later one also covers that
// one, and a liar could then have it adopted.
//
// A late seal names only what a timely one could have. So no epoch runs under a
// change that was unheard of when it began, and newcomers have audited it.
//
// It also passes over a change with another roster or other rules, unless the mesh could carry on under it.
// It passes over one that lowers the rules, as a call-off does that came too late.
// It names none if the mesh has adopted a rival since the last refresh.
func (p *pendingChanges) adoptable(adopted mesh.CatalogRef, effective mesh.Epoch, late bool, limit uint64, carriesOn func(old, next *mesh.Charter) bool) (newest mesh.CatalogRef) {
	p.mu.Lock()
	defer p.mu.Unlock()
	base := p.base
	if i := slices.IndexFunc(p.changes, func(c pendingChange) bool { return c.ref == adopted }); i >= 0 {
		base = p.changes[i].charter
	} else if adopted != p.adopted {
		return newest
	}
	var judged *mesh.Charter // consecutive changes mostly share one
	viable := true
	for _, c := range p.changes {
		if c.notBefore > effective || c.ref.Seq > limit {
			continue
		}
		if c.unsupported {
			break
		}
		if c.charter != judged {
			judged, viable = c.charter, sameSigning(base, c.charter) || c.charter.Params.MayFollow(base.Params.Rules) && carriesOn(base, c.charter)
		}
		if viable && (!late || c.knownFrom <= effective && !voidsTooMany(base.Roster, c.charter.Roster)) {
			newest = c.ref
		}
	}
	return newest
}

// passingsOver is how many verdicts may leave out a change that is due before that is a problem.
const passingsOver = 3

// overdue returns the newest change that so many verdicts up to final could have adopted, or 0.
func (p *pendingChanges) overdue(final mesh.Epoch) (seq uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.changes {
		if max(c.knownFrom, c.notBefore)+passingsOver <= final+1 {
			seq = c.ref.Seq
		}
	}
	return seq
}

// sameSigning reports whether whoever can sign under one charter can under the other.
func sameSigning(a, b *mesh.Charter) bool {
	return a.Params.Rules == b.Params.Rules && slices.Equal(a.Roster, b.Roster)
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

// handovers returns the adopted charter, and of the changes that are due by an epoch
// those with another roster or other rules: the last of each run that shares a charter.
// newest says that the last of them is the newest that is due.
func (p *pendingChanges) handovers(due mesh.Epoch) (adopted *mesh.Charter, others []pendingChange, newest bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.changes {
		if c.notBefore > due {
			continue
		}
		if last := len(others) - 1; last >= 0 && others[last].charter == c.charter {
			others[last], newest = c, true
		} else if newest = !sameSigning(p.base, c.charter); newest {
			others = append(others, c)
		}
	}
	return p.base, others, newest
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
