package packer

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/unconfirmed"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// errOutdated means that the catalog has changed under a batch, whose items are to be gathered again.
var errOutdated = errors.New("the catalog has changed meanwhile")

// sign lists the batches that the newest version still has a use for, in one change.
func (w *writer) sign(done []written) error {
	a := w.archive
	return place.Signing(a, func() error {
		stays, errMembers := place.Staying(a)
		homes, errHomes := place.HomesOf(a)
		if err := cmp.Or(errMembers, errHomes); err != nil {
			return err
		}
		var d catalog.Draft
		var shards []catalog.Item
		var listed []written
		var read []unconfirmed.Mark
		for _, b := range done {
			own, err := w.shardsToList(b, stays, homes)
			switch {
			case errors.Is(err, errOutdated):
				continue
			case errors.Is(err, errShardIsItem):
				w.fail(b.Batch, err)
				continue
			case err != nil:
				return err
			}
			read = append(read, b.put(&d)...)
			shards, listed = append(shards, own...), append(listed, b)
		}
		if len(listed) == 0 {
			return nil
		}
		if len(shards) > 0 {
			d.Items = catalog.Sorted(shards...)
		}
		if err := unconfirmed.NoteRead(a, read); err != nil {
			return err
		}
		if err := a.Commit(d); err != nil {
			return err
		}
		return w.noteListed(listed)
	})
}

var errShardIsItem = errors.New("the catalog lists one of its stripe's shards as an ordinary item")

// shardsToList tests a batch against the newest version, and returns those of its shards that are not listed yet.
func (w *writer) shardsToList(b written, stays func(mesh.ProviderID) bool, homes health.Homes) (shards []catalog.Item, err error) {
	v := w.archive.Version
	if err := b.checkWanted(v); err != nil {
		return nil, err
	}
	for _, n := range b.notes {
		if listed, err := n.isListed(v); err != nil {
			return nil, err
		} else if listed {
			// It keeps its own holders. If too few of those answer, confirm gives the items another stripe.
			continue
		}
		for i, id := range n.Stripe.Shards {
			p := n.Holders[i]
			if !stays(p) || homes.Shares(p, n.Holders[:i]) || v.Providers()[p].Key != w.sender.Reader().Version.Providers()[p].Key { // the change that added it may have lost a race
				return nil, errOutdated
			}
			if _, listed, err := v.Item(id); listed || err != nil {
				return nil, cmp.Or(err, fmt.Errorf("%w; drop item %s", errShardIsItem, id))
			}
			shards = append(shards, catalog.Item{ID: id, Size: n.Stripe.ShardSize(), Holders: []catalog.Holder{{Provider: p}}})
		}
	}
	return shards, nil
}

// checkWanted returns errOutdated if other commands have given all the items stripes, or have dropped one.
// That may be a takedown, whose bytes no listed shard may have.
func (b written) checkWanted(v *catalog.Version) error {
	wanted, coding := b.Repacks, health.CodingOf(v)
	for _, it := range b.Items {
		now, listed, err := v.Item(it.ID)
		if err != nil || !listed || now.Size != it.Size {
			return cmp.Or(err, errOutdated)
		}
		wanted = wanted || !coding.IsCoded(now)
	}
	if !wanted {
		return errOutdated
	}
	return nil
}

// put makes a draft list the batch's stripes, and a layout for each of its items. One that has another gets this one too:
// layouts are how the archive finds the stripes that have a dropped item's bytes. It returns their marks.
func (b written) put(d *catalog.Draft) (marks []unconfirmed.Mark) {
	layouts := make(map[mesh.ItemID]stripe.Layout, len(b.Items))
	for _, n := range b.notes {
		stripe.Put(d, n.Stripe)
		id := n.Stripe.ID()
		for _, e := range n.Entries {
			layouts[e.Item] = append(layouts[e.Item], e.Extent(id))
		}
	}
	for item, layout := range layouts {
		stripe.PutLayout(d, item, layout)
		marks = append(marks, unconfirmed.MarkOf(item, layout))
	}
	return marks
}

// noteListed reports batches that the newest change lists.
func (w *writer) noteListed(listed []written) (err error) {
	for _, b := range listed {
		w.count(b.Batch, len(b.notes))
		for _, it := range b.Items {
			if b.Repacks {
				w.renewed[it.ID] = true
			}
		}
		for _, n := range b.notes {
			for i, p := range n.Holders {
				w.witness.Saw(n.Stripe.Shards[i], w.sender.Reader().Version.Providers()[p].Name)
			}
			err = cmp.Or(err, n.seen(w.archive))
		}
	}
	return err
}

// seen records that the newest version lists the stripe. Before the founding no other folder can sign, so the note is done with.
func (n *note) seen(a *archive.Archive) error {
	if a.Genesis == nil {
		return n.remove(a)
	}
	n.SeenIn = a.Version.Ref()
	return n.save(a)
}
