package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// surveyLife is how long the auditors' word that they hold no newer change is relied on.
const surveyLife = 10 * time.Second

// Basis is the newest change that the archive had signed when it uploaded a copy.
// If the upload did not say, it is the newest that the daemon knew, under the mesh's ID.
// The zero value is for a copy that came by other means.
type Basis = upload.Basis

// A Release is the copies that the mesh no longer needs from a provider. It is
// safe for concurrent use.
type Release struct {
	// Items are released, if their Basis allows: see Check.
	Items []ItemID
	// ArchiveKeys are the archive's present key, and all that it had up to the founding.
	ArchiveKeys []keys.SignKey

	client *Client
	chain  Hash
	// since has, for each of Items, the last change that shows the archive to have done without the copy.
	since map[ItemID]uint64
	// unlisted has the items that the catalog does not list, whose copies may be the last.
	unlisted map[ItemID]bool

	mu       sync.Mutex
	pending  *remote.Pending
	surveyed time.Time
	edited   map[ItemID]bool // by changes after the verdict's
}

// Released returns the Items of Release.
//
// A passing copy may never have been read, and its holder may be deleting it
// too. So before deleting its own, a provider must stop serving it, read the whole
// item from another or from its stripes, and call Release.Recheck, as `auditmesh provider prune` does.
func (v *Verdict) Released(ctx context.Context, id ProviderID, stored []ItemID) ([]ItemID, error) {
	r, err := v.Release(ctx, id, stored)
	if err != nil {
		return nil, err
	}
	return r.Items, nil
}

// Release finds those of a provider's stored items that the mesh no longer needs
// from it. The catalog does not place them on it, in the verdict's epoch or the
// next two, nor has it for UndoTime, unless the mesh is a test. Each has a passing copy elsewhere, has any of SoundLayouts, or has been dropped. No change that
// the auditors hold beyond the verdict's concerns it. No held job has it
// as its input, since only a re-run on that input frees the job's pay.
//
// It refuses a verdict that may not be the latest, and needs a quorum of the auditors to answer.
// It downloads proofs for the stored items, and keeps nothing. If the catalog does not list one,
// it also reads back through the archive's changes until it finds the drop. ReleaseCopies can avoid that.
func (v *Verdict) Release(ctx context.Context, id ProviderID, stored []ItemID) (*Release, error) {
	stored, err := v.UnplacedFor(ctx, id, stored, KeepIn(v.client.genesis, 0))
	if err != nil {
		return nil, err
	}
	copies := make([]StoredCopy, len(stored))
	for i, item := range stored {
		copies[i].Item = item
	}
	return v.ReleaseCopies(ctx, id, copies, math.MaxUint64)
}

// StoredCopy is what a provider knows of one of its copies. Only Item is required.
type StoredCopy struct {
	Item ItemID
	// Basis ends the search for a drop, since an earlier one does not release the copy.
	Basis Basis
	// ListedIn is an earlier verdict that may list the item. If it does, no search is needed.
	ListedIn Epoch
}

func itemsOf(copies []StoredCopy) []ItemID {
	ids := make([]ItemID, len(copies))
	for i, stored := range copies {
		ids[i] = stored.Item
	}
	return ids
}

// ReleaseCopies is Release that reads at most searchBytes of the archive's earlier changes.
// A copy whose drop it does not find is not released. It is for a caller that knows already that
// the copies have been unplaced for UndoTime, by UnplacedFor or by its own count of verdicts.
func (v *Verdict) ReleaseCopies(ctx context.Context, id ProviderID, copies []StoredCopy, searchBytes uint64) (*Release, error) {
	if v.Unconfirmed != nil || v.Late() {
		return nil, fmt.Errorf("verdict %d may not be the latest, so it cannot say what is released", v.Epoch)
	}
	if int(id) >= v.ProviderCount {
		return nil, v.notFound(fmt.Sprint("provider ", id))
	}
	held, err := v.heldInputs(ctx)
	if err != nil {
		return nil, err
	}
	placed, err := v.Placed(ctx, id, itemsOf(copies))
	if err != nil {
		return nil, err
	}
	copies = slices.DeleteFunc(slices.Clone(copies), func(c StoredCopy) bool { return held[c.Item] || placed[c.Item] })
	spare, unlisted, err := v.spare(ctx, id, copies)
	if err != nil {
		return nil, err
	}
	r := &Release{client: v.client, since: map[ItemID]uint64{}, unlisted: map[ItemID]bool{}, edited: map[ItemID]bool{}}
	for _, stored := range unlisted {
		r.unlisted[stored.Item] = true
	}
	for _, stored := range spare {
		r.since[stored.Item] = v.CatalogVersion()
	}
	if err := r.readChain(ctx, v); err != nil {
		return nil, err
	}
	if err := r.findDrops(ctx, v, unlisted, searchBytes); err != nil {
		return nil, err
	}
	if err := r.survey(ctx, v); err != nil {
		return nil, err
	}
	r.Items = itemsOf(slices.Concat(spare, unlisted)) // a drop gets the longest time to be undone
	r.Items = slices.DeleteFunc(r.Items, func(id ItemID) bool { return r.since[id] == 0 || r.edited[id] })
	return r, nil
}

// readChain reads the headers of the changes up to the founding. The first one names the chain.
func (r *Release) readChain(ctx context.Context, v *Verdict) error {
	newest, err := v.announcedCharter(ctx, v.head.After.Charter)
	if err != nil {
		return err
	}
	r.pending = remote.PendingAfterRef(v.head.After.Catalog, newest)
	signers := map[keys.SignKey]bool{newest.Archive: true, r.client.genesis.Charter.Archive: true}
	for ref := r.client.genesis.Catalog; ref.Seq > 0; {
		h, err := r.client.pool.ChangeHeader(ctx, ref)
		if err != nil {
			return err
		}
		r.chain, signers[h.Signer] = ref.Root, true
		ref = mesh.CatalogRef{Seq: ref.Seq - 1, Root: h.Prev}
	}
	r.ArchiveKeys = slices.Collect(maps.Keys(signers))
	return nil
}

// uploadedAfter returns the change that a basis names, or 0 if that is of another catalog.
func (r *Release) uploadedAfter(basis Basis) uint64 {
	if basis.Chain == r.chain || basis.Chain == r.client.pool.Origin().Mesh {
		return basis.Seq
	}
	return 0
}

// survey reads the changes that the auditors of the epoch after v's have taken.
// The caller holds the lock, or has yet to share r.
func (r *Release) survey(ctx context.Context, v *Verdict) error {
	began := r.client.options.Now()
	if age := began.Sub(r.surveyed); age >= 0 && age < surveyLife {
		return nil
	}
	err := v.readPending(ctx, r.pending, func(id ItemID) {
		if r.since[id] > 0 {
			r.edited[id] = true
		}
	})
	if err == nil {
		r.surveyed = began
	}
	return err
}

// Check returns the reason, if any, why a copy of one of Items must stay after all:
// the archive has sent a change that concerns it since, or uploaded it after
// releasing it and has yet to send the change that lists it. latest is a recent verdict.
func (r *Release) Check(ctx context.Context, latest *Verdict, id ItemID, basis Basis) error {
	if r.uploadedAfter(basis) >= max(r.since[id], 1) {
		return errors.New("the archive has uploaded it, and may not have sent its change yet")
	}
	if r.unlisted[id] && (basis == upload.Unstated || basis.Chain == r.client.pool.Origin().Mesh) {
		return errors.New("its upload named no change, and may have come after the drop; delete the file if the archive confirms that it is not wanted")
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := r.survey(ctx, latest); err != nil {
		return err
	}
	if r.since[id] == 0 || r.edited[id] {
		return errors.New("the archive has changed its listing meanwhile")
	}
	return nil
}

// Recheck is Check that relies on no earlier answer of the auditors. Call it once the copy is out
// of service, so that the archive cannot have listed it again unnoticed.
func (r *Release) Recheck(ctx context.Context, latest *Verdict, id ItemID, basis Basis) error {
	r.mu.Lock()
	r.surveyed = time.Time{}
	r.mu.Unlock()
	return r.Check(ctx, latest, id, basis)
}
