// Package handover decides which pending change of the catalog an auditor's seal may name, and whether a
// new roster or new rules can take over. It opens no socket and reads no clock.
package handover

import (
	"fmt"
	"slices"
	"sync"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// Pending lists the imported changes that a seal could name, so that
// sealing never waits for the disk.
type Pending struct {
	mu      sync.Mutex
	changes []Change // rising, with no gap
	// adopted is the change that the list follows, and base is its charter.
	adopted mesh.CatalogRef
	base    *mesh.Charter
}

// A Change is a change of the catalog that is imported, and that no verdict has adopted yet.
type Change struct {
	Ref         mesh.CatalogRef
	Charter     *mesh.Charter
	charterHash mesh.Hash
	NotBefore   mesh.Epoch
	Signer      keys.SignKey
	// KnownFrom is the epoch that was upcoming when this auditor listed the change.
	KnownFrom mesh.Epoch
	// unsupported means that this build lacks the change's scoring rules.
	unsupported bool
}

// Refresh extends the list from what a verdict has adopted to the store's head.
// Only one goroutine may call it.
func (p *Pending) Refresh(store *catalog.Store, adopted mesh.Terms, charter *mesh.Charter, upcoming mesh.Epoch, supports func(rules uint64) bool) error {
	changes := slices.DeleteFunc(slices.Clone(p.changes), func(c Change) bool { return c.Ref.Seq <= adopted.Catalog.Seq })
	if len(changes) > 0 && store.Expect(changes[len(changes)-1].Ref) != nil {
		changes = nil // another chain has displaced them
	}
	last := Change{Ref: adopted.Catalog, Charter: charter, charterHash: adopted.Charter}
	if len(changes) > 0 {
		last = changes[len(changes)-1]
	}
	for seq := last.Ref.Seq + 1; seq <= store.Head().Seq; seq++ {
		header, err := store.Header(seq)
		if err != nil {
			return err
		}
		if header.Prev != last.Ref.Root {
			return fmt.Errorf("%w: change %d was displaced while it was being listed", catalog.ErrConflict, seq-1)
		}
		if header.Charter != last.charterHash {
			if last.Charter, _, err = store.Charter(seq); err != nil {
				return err
			}
			last.charterHash, last.unsupported = header.Charter, !supports(last.Charter.Params.Rules)
		}
		last.Ref, last.NotBefore, last.KnownFrom = header.Ref(), header.NotBefore, upcoming
		last.Signer = header.Signer
		changes = append(changes, last)
	}
	p.Set(adopted.Catalog, charter, changes)
	return nil
}

// Set replaces the list by the changes that follow an adopted one, whose charter is base.
func (p *Pending) Set(adopted mesh.CatalogRef, base *mesh.Charter, changes []Change) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.changes, p.adopted, p.base = changes, adopted, base
}

// Adoptable returns the newest change up to limit that may take effect in an epoch, or zero.
// It passes over those that are not due, which no verdict can adopt. It stops at
// a due one with unknown rules: a seal that names a later one also covers that
// one, and a liar could then have it adopted.
//
// A late seal names only what a timely one could have. So no epoch runs under a
// change that was unheard of when it began, and newcomers have audited it.
//
// It also passes over a change with another roster or other rules, unless the mesh could carry on under it.
// It passes over one that lowers the rules, as a call-off does that came too late.
// It passes over the changes of revoked keys, so that those are adopted only together with a later one of another key.
// It names none if the mesh has adopted a rival since the last refresh.
func (p *Pending) Adoptable(adopted mesh.CatalogRef, effective mesh.Epoch, late bool, limit uint64, revoked map[keys.SignKey]bool, carriesOn func(old, next *mesh.Charter) bool) (newest mesh.CatalogRef) {
	p.mu.Lock()
	defer p.mu.Unlock()
	base := p.base
	if i := slices.IndexFunc(p.changes, func(c Change) bool { return c.Ref == adopted }); i >= 0 {
		base = p.changes[i].Charter
	} else if adopted != p.adopted {
		return newest
	}
	var judged *mesh.Charter // consecutive changes mostly share one
	viable := true
	for _, c := range p.changes {
		if c.NotBefore > effective || c.Ref.Seq > limit {
			continue
		}
		if c.unsupported {
			break
		}
		if c.Charter != judged {
			judged, viable = c.Charter, sameSigning(base, c.Charter) || c.Charter.Params.MayFollow(base.Params.Rules) && carriesOn(base, c.Charter)
		}
		if viable && !revoked[c.Signer] && (!late || c.KnownFrom <= effective && !voidsTooMany(base.Roster, c.Charter.Roster)) {
			newest = c.Ref
		}
	}
	return newest
}

// passingsOver is how many verdicts may leave out a change that is due before that is a problem.
const passingsOver = 3

// Overdue returns the newest change that passingsOver verdicts up to final could have adopted, or 0.
func (p *Pending) Overdue(final mesh.Epoch) (seq uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.changes {
		if max(c.KnownFrom, c.NotBefore)+passingsOver <= final+1 {
			seq = c.Ref.Seq
		}
	}
	return seq
}

// PassedOver reports whether passingsOver verdicts up to final have come since a change was listed, whether or not it was due.
func (p *Pending) PassedOver(seq uint64, final mesh.Epoch) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.ContainsFunc(p.changes, func(c Change) bool { return c.Ref.Seq == seq && c.KnownFrom+passingsOver <= final+1 })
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

// Charter returns that of the newest change, or nil if none is pending.
func (p *Pending) Charter() *mesh.Charter {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.changes) == 0 {
		return nil
	}
	return p.changes[len(p.changes)-1].Charter
}

// Handovers returns the adopted charter, and of the changes that are due by an epoch
// those with another roster or other rules: the last of each run that shares a charter.
// newest says that the last of them is the newest that is due.
func (p *Pending) Handovers(due mesh.Epoch) (adopted *mesh.Charter, others []Change, newest bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.changes {
		if c.NotBefore > due {
			continue
		}
		if last := len(others) - 1; last >= 0 && others[last].Charter == c.Charter {
			others[last], newest = c, true
		} else if newest = !sameSigning(p.base, c.Charter); newest {
			others = append(others, c)
		}
	}
	return p.base, others, newest
}

// FirstUnsupported returns the first change whose rules this build lacks, or 0.
func (p *Pending) FirstUnsupported() uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.changes {
		if c.unsupported {
			return c.Ref.Seq
		}
	}
	return 0
}
