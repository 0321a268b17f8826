package repack_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/packer/packertest"
	"github.com/auditmesh/auditmesh/internal/archive/repack"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// These tests sign what a stolen key of a service or a depositor may. An undo leaves what the archive's own key signs in
// answer, so that must give up nothing on the thief's word.

func (w *world) sign(d catalog.Draft) {
	w.T.Helper()
	w.Check(errors.Join(w.Begin(), w.Commit(d), w.Close()))
}

// passDays audits and tidies, whatever that reports.
func (w *world) passDays(days int) (last uint64) {
	w.T.Helper()
	for range days {
		w.audit()
		got, err := w.tryTidy(w.T.Context())
		w.Check(err)
		last = uint64(got.Unfreed.Count)
	}
	return last
}

// wantReadableAfterUndo lists some layouts again, and checks that each item can be read through one.
func (w *world) wantReadableAfterUndo(honest map[mesh.ItemID]stripe.Layout) {
	w.T.Helper()
	var d catalog.Draft
	for id, layout := range honest {
		stripe.PutLayout(&d, id, layout)
	}
	w.sign(d)
	w.wantReadable()
}

func TestAStripeStaysWhateverAStolenKeyPutsInPlaceOfItsLayout(t *testing.T) {
	t.Parallel()
	thefts := map[string]func(w *world, id mesh.ItemID, d *catalog.Draft){
		"nothing": func(*world, mesh.ItemID, *catalog.Draft) {},
		"a false layout": func(w *world, id mesh.ItemID, d *catalog.Draft) {
			other := w.StoreStripe(packertest.Code, 0, stripetest.Bytes(77, len(w.Bytes[id])))
			stripe.PutLayout(d, id, other.Layout(0))
		},
		"a false holder": func(w *world, id mesh.ItemID, d *catalog.Draft) {
			d.Items = catalog.Sorted(catalog.Item{ID: id, Size: w.Item(id).Size, Holders: []catalog.Holder{{Provider: 4}}})
		},
	}
	for name, theft := range thefts {
		for _, size := range []int{150_000, 2 * packertest.Capacity} {
			t.Run(fmt.Sprint(name, " for ", size), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t)
				id := w.Add("data", size)[0]
				w.Place(packertest.Coded())
				w.RemoveFiles()
				layout := w.Layouts(id)[0]
				var d catalog.Draft
				stripe.DeleteLayout(&d, id, layout)
				theft(w, id, &d)
				w.sign(d)
				if w.passDays(2) == 0 {
					t.Error("nothing is reported")
				}
				w.wantReadableAfterUndo(map[mesh.ItemID]stripe.Layout{id: layout})
			})
		}
	}
}

// Each seed has a thief delete layouts and list false ones and false holders, for days in which the archive repacks.
func TestNoTheftOfLayoutsMakesTheArchiveGiveUpAnItem(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, random := newWorld(t), rand.New(rand.NewPCG(seed, 12))
			ids := w.Add("data", packertest.Sizes(random)...)
			w.Place(packertest.Coded())
			w.RemoveFiles()
			decoy, deleted := w.StoreStripe(packertest.Code, 0, stripetest.Bytes(77, 2*packertest.Capacity)), map[mesh.ItemID]stripe.Layout{}
			for _, id := range ids {
				var d catalog.Draft
				if random.IntN(4) == 0 {
					w.drop(false, id)
					continue
				}
				for _, layout := range w.Layouts(id) {
					stripe.DeleteLayout(&d, id, layout)
					deleted[id] = layout
				}
				if size := w.Item(id).Size; random.IntN(2) == 0 {
					stripe.PutLayout(&d, id, stripe.Layout{{Stripe: decoy.ID(), Offset: stripe.CellSize, Length: stripe.StoredSize(size)}})
				} else {
					d.Items = catalog.Sorted(catalog.Item{ID: id, Size: size, Holders: []catalog.Holder{{Provider: 4}}})
				}
				w.sign(d)
				w.passDays(random.IntN(2))
			}
			w.passDays(2)
			w.wantReadableAfterUndo(deleted)
		})
	}
}

// A stripe may name shards that are not listed yet.
func TestAStripeTakesNoShardOfAnotherWithIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	id := w.Add("data", 150_000)[0]
	c := stripetest.Pack(t, packertest.Code, w.Bytes[id])
	twin, longer := c.Stripe, c.Stripe
	twin.Shards = []mesh.ItemID{c.Shards[0], c.Shards[1], c.Shards[2], {7}}
	longer.Length *= 2
	var d catalog.Draft
	stripe.Put(&d, twin)
	stripe.Put(&d, longer)
	w.sign(d)
	w.StoreCoded(c, 0)
	w.How.TrimAll = true
	if w.passDays(1); len(w.Stripes()) != 1 {
		t.Errorf("%d stripes are left", len(w.Stripes()))
	}
	w.WantCoded(0)
}

// Their stripe has no other copy of them. They pass for data that is served in place, since they came with their holders.
func TestShardsThatAreImportedAndCodedKeepTheirHolders(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	id := w.Add("data", 150_000)[0]
	w.Place(packertest.Coded())
	c := stripetest.Pack(t, packertest.Code, w.Bytes[id])
	for i, shard := range c.Bytes {
		w.Write(fmt.Sprint("disk/", i), shard)
	}
	w.Reimport()
	w.StoreStripe(packertest.Code, 0, c.Bytes...)
	w.passDays(1)
	w.WantCopies(1, c.Shards...)
	w.wantReadable()
}

// A layout's record has only the start of its item's ID.
func TestAMadeUpItemDoesNotHideATakedown(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ids := w.Add("data", 150_000, 2000)
	w.Place(packertest.Coded())
	madeUp := ids[1]
	madeUp[len(madeUp)-1]++
	d := catalog.Draft{Items: catalog.Sorted(catalog.Item{ID: madeUp, Size: 2000})}
	stripe.PutLayout(&d, madeUp, w.StoreStripe(packertest.Code, 0, stripetest.Bytes(77, 2000)).Layout(0))
	w.sign(d)
	takenDown := w.drop(true, ids[1])
	did, err := repack.Purge(t.Context(), w.Archive, w.Packer(), w.How, map[mesh.ItemID]bool{ids[1]: true})
	if w.Check(err); did.Left == 0 {
		t.Error("no stripe is said to have the bytes")
	}
	w.passDays(2)
	w.WantInNoShard(takenDown...)
}

// An undo leaves such a stripe listed. The file has the size of a shard, so it passes for one.
func TestAStripeThatNamesAFileAsItsShardGoesWithoutIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	forged := stripetest.Pack(t, packertest.Code, stripetest.Bytes(77, 150_000)).Stripe
	data := stripetest.Bytes(78, int(forged.ShardSize()))
	file := w.Write("file", data)
	w.Bytes[file], w.Paths[file], forged.Shards[0] = data, w.DataPath("file"), file
	var d catalog.Draft
	stripe.Put(&d, forged)
	w.sign(d)
	w.Reimport()
	w.Place(packertest.Coded())
	w.RemoveFiles()
	w.How.TrimAll = true
	w.passDays(1)
	if _, listed := w.Stripes()[forged.ID()]; listed {
		t.Error("the forged stripe is left")
	}
	w.wantReadable()
}
