package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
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
	// ArchiveKeys are all that the mesh's archive has had.
	ArchiveKeys []keys.SignKey

	client *Client
	chain  Hash
	// since has, for each of Items, the last change that shows the archive to have done without the copy.
	since map[ItemID]uint64

	mu       sync.Mutex
	pending  *remote.Pending
	surveyed time.Time
	edited   map[ItemID]bool // by changes after the verdict's
}

// Released returns the Items of Release.
//
// A passing copy may never have been read, and its holder may be deleting it
// too. So before deleting its own, a provider must stop serving it, read the whole
// item from another and call Release.Check, as `auditmesh provider prune` does.
func (v *Verdict) Released(ctx context.Context, id ProviderID, stored []ItemID) ([]ItemID, error) {
	r, err := v.Release(ctx, id, stored)
	if err != nil {
		return nil, err
	}
	return r.Items, nil
}

// Release finds those of a provider's stored items that the mesh no longer needs
// from it. The catalog does not place them on it, in the verdict's epoch or the
// next two. Each has a passing copy elsewhere or has been dropped. No change that
// the auditors hold beyond the verdict's concerns it. No held job has it
// as its input, since only a re-run on that input frees the job's pay.
//
// It refuses a verdict that may not be the latest, downloads the catalog, and
// needs a quorum of the auditors to answer.
func (v *Verdict) Release(ctx context.Context, id ProviderID, stored []ItemID) (*Release, error) {
	if v.Unconfirmed != nil || v.Late() {
		return nil, fmt.Errorf("verdict %d may not be the latest, so it cannot say what is released", v.Epoch)
	}
	table, err := v.Table(ctx)
	if err != nil {
		return nil, err
	}
	if int(id) >= len(table.Providers) {
		return nil, v.notFound(fmt.Sprint("provider ", id))
	}
	stored = slices.DeleteFunc(slices.Clone(stored), func(id ItemID) bool { return table.heldInputs[id] })
	r, newest := &Release{client: v.client, edited: map[ItemID]bool{}}, v.head.After.Catalog
	err = v.client.withCatalog(ctx, newest, func(store *catalog.Store) error {
		spare, unlisted, err := v.spare(store, table, id, stored)
		if err != nil {
			return err
		}
		if r.since, err = store.Dropped(newest.Seq, unlisted); err != nil {
			return err
		}
		for _, id := range spare {
			r.since[id] = newest.Seq
		}
		r.Items = slices.Concat(spare, unlisted) // a drop gets the longest time to be undone
		return r.readChain(store, newest.Seq)
	})
	if err == nil {
		err = r.survey(ctx, v)
	}
	if err != nil {
		return nil, err
	}
	r.Items = slices.DeleteFunc(r.Items, func(id ItemID) bool { return r.since[id] == 0 || r.edited[id] })
	return r, nil
}

func (r *Release) readChain(store *catalog.Store, seq uint64) error {
	newest, err := store.At(seq)
	if err != nil {
		return err
	}
	r.pending, r.ArchiveKeys = remote.PendingAfter(newest), []keys.SignKey{newest.Charter().Archive}
	for ; seq > 0; seq-- {
		h, err := store.Header(seq)
		if err != nil {
			return err
		}
		if r.chain = h.Ref().Root; !slices.Contains(r.ArchiveKeys, h.Signer) {
			r.ArchiveKeys = append(r.ArchiveKeys, h.Signer)
		}
	}
	return nil
}

// survey reads the changes that the auditors of the epoch after v's have taken.
// The caller holds the lock, or has yet to share r.
func (r *Release) survey(ctx context.Context, v *Verdict) error {
	began := r.client.options.Now()
	if age := began.Sub(r.surveyed); age >= 0 && age < surveyLife {
		return nil
	}
	charter, err := r.client.pool.Charter(ctx, v.head.Next.Charter)
	if err != nil {
		return err
	}
	var auditors []remote.Server
	for _, a := range charter.Roster {
		auditors = append(auditors, remote.NewServer(a.URL, r.client.auditors))
	}
	err = r.pending.Read(ctx, auditors, func(id ItemID) {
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
	if ours := basis.Chain == r.chain || basis.Chain == r.client.pool.Origin().Mesh; ours && basis.Seq >= r.since[id] {
		return errors.New("the archive has uploaded it, and may not have sent its change yet")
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

// spare sorts the items that p need not hold into those with a passing copy
// elsewhere and those that the catalog does not list. It leaves out the rest.
func (v *Verdict) spare(store *catalog.Store, table *Table, p ProviderID, items []ItemID) (spare, unlisted []ItemID, err error) {
	h := v.head
	for _, seq := range []uint64{h.Plan, h.Terms.Catalog.Seq, h.Next.Catalog.Seq, h.After.Catalog.Seq} {
		version, err := store.At(seq)
		if err == nil {
			items, err = notHeld(version, p, items)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	newest, err := store.At(h.After.Catalog.Seq)
	if err != nil {
		return nil, nil, err
	}
	audited, err := store.At(h.Plan) // older than the epoch's own after a late verdict
	if err != nil {
		return nil, nil, err
	}
	doubted := map[ItemID][]ProviderID{}
	for _, f := range table.Findings {
		doubted[f.Item] = append(doubted[f.Item], f.Provider)
	}
	for _, id := range items {
		item, listed, err := newest.Item(id)
		if err != nil {
			return nil, nil, err
		}
		sound := func(other catalog.Holder) bool {
			checked, _ := audited.Holds(other.Provider, id, v.Epoch) // false on an error
			row := &table.Providers[other.Provider]
			suspect := table.LargeLosses[other.Provider] != 0 || slices.Contains(doubted[id], other.Provider)
			return checked && table.Postponed.Due(other.Due) <= v.Epoch && row.Standing.Passes() && !row.Unverified && !suspect
		}
		if !listed {
			unlisted = append(unlisted, id)
		} else if slices.ContainsFunc(item.Holders, sound) {
			spare = append(spare, id)
		}
	}
	return spare, unlisted, nil
}

// notHeld returns the items that a version does not place on p, due or not.
func notHeld(version *catalog.Version, p ProviderID, items []ItemID) (others []ItemID, err error) {
	for _, id := range items {
		if holds, err := version.Holds(p, id, catalog.Eventually); err != nil {
			return nil, err
		} else if !holds {
			others = append(others, id)
		}
	}
	return others, nil
}
