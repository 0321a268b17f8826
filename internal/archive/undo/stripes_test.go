package undo

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/rebuild"
	"github.com/auditmesh/auditmesh/internal/archive/takedown"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
	"github.com/auditmesh/auditmesh/internal/format/withdrawal"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// One stripe is from before the theft, and one is honest work with the stolen key. The thief deletes
// records, writes garbage in their place, adds false layouts, and drops shards and items.
func TestAnUndoBringsBackEveryStripeAndLayout(t *testing.T) {
	for seed := range uint64(10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r, random, code := newRobbed(t, 4), rand.New(rand.NewPCG(seed, 0)), stripe.Code{K: 2, N: 4}
			data := [][]byte{stripetest.Bytes(1, 50_000), stripetest.Bytes(2, 50_000)}
			before := r.StoreStripe(code, 0, data[0])
			r.beginTheft()
			since := r.StoreStripe(code, 0, data[1])
			var honest catalog.Draft
			for i, c := range []stripetest.Coded{before, since} {
				stripe.Put(&honest, c.Stripe)
				stripe.PutLayout(&honest, content.ID(data[i]), c.Layout(0))
			}
			records := slices.SortedFunc(maps.Keys(honest.Records), func(a, b catalog.RecordKey) int { return bytes.Compare(a.ID[:], b.ID[:]) })
			for range 12 {
				var d catalog.Draft
				switch key := records[random.IntN(len(records))]; random.IntN(4) {
				case 0:
					listed := slices.SortedFunc(maps.Keys(r.items()), catalog.CompareIDs)
					d.Drop = listed[random.IntN(len(listed)):][:1]
				case 1:
					stripe.PutLayout(&d, content.ID(data[0]), since.Layout(0))
				default:
					if d.SetRecord(key, nil); must(r.Version.Record(key)) == nil {
						d.SetRecord(key, []byte{byte(random.IntN(256))})
					}
				}
				r.by(r.thief, d)
			}
			r.undo()
			reader := must(transfer.NewReader(r.Archive, r.How.Fetcher, nil))
			for i, want := range data {
				if got, err := reader.Whole(t.Context(), content.ID(want)); err != nil || !bytes.Equal(got, want) {
					t.Errorf("item %d cannot be read: %v", i, err)
				}
			}
			h := archivetest.NewHealth(0, 0, 0, 0)
			if st := must(must(place.Stripes(r.Archive, h)).Get(since.ID())); st.Present() != 0 {
				t.Errorf("%d shards that the stolen key listed count before they are read", st.Present())
			}
			r.How.Verdict = func() *health.Health { return h }
			var rebuilder rebuild.Rebuilder
			got := must(rebuilder.Round(t.Context(), r.Archive, must(rebuilder.Survey(r.Archive, h)), r.How, nil))
			if found := must(rebuilder.Survey(r.Archive, h)); got.Uploaded > 0 || got.Failed.Count > 0 || found.ToRebuild > 0 {
				t.Errorf("reading them should do: %+v; %+v", got, found)
			}
		})
	}
}

// The service cannot tell a thief's drop from the operator's, and within days it has retired the stripes.
func TestAnUndoBringsBackTheStripesThatAnotherKeyRetiredAfterTheTheft(t *testing.T) {
	for name, steal := range map[string]func(*catalog.Draft, stripetest.Coded){
		"an item": func(d *catalog.Draft, c stripetest.Coded) { d.Drop = []mesh.ItemID{c.Entries[0].Item} },
		"a layout": func(d *catalog.Draft, c stripetest.Coded) {
			stripe.DeleteLayout(d, c.Entries[0].Item, c.Layout(0))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, code, want := newRobbed(t, 4), stripe.Code{K: 2, N: 4}, stripetest.Bytes(1, 50_000)
			robbed, unwanted := r.StoreStripe(code, 0, want), r.StoreStripe(code, 0, stripetest.Bytes(2, 50_000))
			retire := func(c stripetest.Coded) {
				d := catalog.Draft{Drop: c.Shards}
				stripe.Delete(&d, c.Stripe)
				if len(must(stripe.Layouts(r.Version, c.Entries[0].Item, 50_000))) > 0 {
					stripe.DeleteLayout(&d, c.Entries[0].Item, c.Layout(0))
				}
				r.by(r.honest, d)
			}
			r.beginTheft()
			var d catalog.Draft
			steal(&d, robbed)
			r.by(r.honest, catalog.Draft{Drop: []mesh.ItemID{unwanted.Entries[0].Item}})
			if d.Drop == nil { // a deleted layout does not say which stripe it was of
				retire(unwanted)
			}
			r.by(r.thief, d)
			if retire(robbed); d.Drop != nil {
				retire(unwanted)
			}
			if got := r.undo(); got.Changes != 1 {
				t.Errorf("%d changes count as the thief's", got.Changes)
			}
			reader := must(transfer.NewReader(r.Archive, r.How.Fetcher, nil))
			if got, err := reader.Whole(t.Context(), content.ID(want)); err != nil || !bytes.Equal(got, want) {
				t.Errorf("the item cannot be read: %v", err)
			}
			if _, listed, _ := stripe.Get(r.Version, unwanted.ID()); listed {
				t.Error("a stripe is back that the theft had nothing to do with")
			}
		})
	}
}

// The thief stores an item truly, at providers of its own. It ends those once the archive has given up what the item had.
func TestAnUndoBringsBackWhatAnotherKeyGaveUpForAThiefsStripe(t *testing.T) {
	for _, coded := range []bool{false, true} {
		t.Run(fmt.Sprint(coded), func(t *testing.T) {
			t.Parallel()
			r, want := newRobbed(t, 5), stripetest.Bytes(1, 50_000)
			it := catalog.Item{ID: r.Write("file", want), Size: 50_000}
			giveUp := catalog.Draft{Items: catalog.Sorted(it)}
			if coded {
				old := r.StoreStripe(stripe.Code{K: 1, N: 2}, 0, want)
				giveUp = catalog.Draft{Drop: old.Shards}
				stripe.Delete(&giveUp, old.Stripe)
				stripe.DeleteLayout(&giveUp, it.ID, old.Layout(0))
			} else {
				r.Reimport()
				r.How.Targets = func(p mesh.ProviderID) bool { return p < 2 }
				must(place.PlaceWithNames(t.Context(), r.Archive, 2, r.How))
			}
			r.beginTheft()
			r.StoreStripe(stripe.Code{K: 1, N: 3}, 2, want)
			r.by(r.honest, giveUp)
			r.SetDown(true, 2, 3, 4)
			r.undo()
			reader := must(transfer.NewReader(r.Archive, r.How.Fetcher, nil))
			if got, err := reader.Whole(t.Context(), it.ID); err != nil || !bytes.Equal(got, want) {
				t.Errorf("the item cannot be read: %v", err)
			}
		})
	}
}

func TestAnUndoLeavesOutWhatTheRootHasWithdrawn(t *testing.T) {
	t.Parallel()
	r := newRobbed(t, 4)
	c := r.StoreStripe(stripe.Code{K: 2, N: 4}, 0, stripetest.Bytes(1, 5000), stripetest.Bytes(2, 5000))
	gone, back := c.Entries[0].Item, c.Entries[1].Item
	r.beginTheft()
	r.by(r.thief, catalog.Draft{Drop: []mesh.ItemID{gone, back}})
	must(0, takedown.Withdraw(t.Context(), r.Archive, []mesh.ItemID{gone}, "why"))
	r.undo()
	if items := r.items(); items[gone].Size > 0 || items[back].Size == 0 || !must(withdrawal.Has(r.Version, gone)) {
		t.Errorf("after the undo the items are %+v and %+v", items[gone], items[back])
	}
}

func TestTheFalseHoldersOfShardsAreReleasedAfterAnUndo(t *testing.T) {
	t.Parallel()
	r := newRobbed(t, 4)
	c := r.StoreStripe(stripe.Code{K: 2, N: 4}, 0, stripetest.Bytes(1, 5000))
	r.beginTheft()
	var moved []catalog.Item
	for i, shard := range c.Shards {
		moved = append(moved, catalog.Item{ID: shard, Size: c.ShardSize(), Holders: []catalog.Holder{{Provider: mesh.ProviderID(i+1) % 4}}})
	}
	r.by(r.thief, catalog.Draft{Items: catalog.Sorted(moved...)})
	r.undo()
	h := archivetest.NewHealth(0, 0, 0, 0)
	h.PassedEpochs, h.Audits = []uint64{100, 100, 100, 100}, health.Audits{{Epoch: 1, Change: r.Version.Ref().Seq, Passed: make([]uint64, 4), Needed: 18}}
	r.How.Verdict = func() *health.Health { return h }
	var rebuilder rebuild.Rebuilder
	if got := must(rebuilder.Round(t.Context(), r.Archive, must(rebuilder.Survey(r.Archive, h)), r.How, nil)); got.Released != 4 {
		t.Errorf("%d copies were released", got.Released)
	}
	r.WantCopies(1, c.Shards...)
}

// The stolen key has taken the names away and retired the stripe, as the last steps of the root's takedown.
func TestAnUndoBringsBackNoWithdrawnNameAndCountsTheShards(t *testing.T) {
	t.Parallel()
	r, data := newRobbed(t, 4), stripetest.Bytes(1, 5000)
	id := r.Write("secret", data)
	r.Write("other", []byte("other"))
	r.Reimport()
	c := r.StoreStripe(stripe.Code{K: 2, N: 4}, 0, data)
	r.beginTheft()
	must(0, takedown.Withdraw(t.Context(), r.Archive, []mesh.ItemID{id}, "why"))
	d := catalog.Draft{Drop: c.Shards}
	stripe.Delete(&d, c.Stripe)
	r.by(r.thief, d)
	if got := r.undo(); got.WithdrawnShards != 4 {
		t.Errorf("the report is %+v", got)
	}
	if left := r.Names(); strings.Contains(left, "secret") || !strings.Contains(left, "other") {
		t.Errorf("the names are %s", left)
	}
}

func TestAnUndoLeavesOutTheStandInsOfStrayShards(t *testing.T) {
	t.Parallel()
	r, file, standIn := newRobbed(t, 0), content.ID([]byte{255}), mesh.ItemID{7}
	r.beginTheft()
	r.by(r.thief, catalog.Draft{Items: catalog.Sorted(catalog.Item{ID: file, Size: 1}, catalog.Item{ID: standIn, Size: 1})})
	r.by(r.thief, catalog.Draft{Drop: []mesh.ItemID{file, standIn}})
	r.undo()
	if items := r.items(); items[file].Size != 1 || items[standIn].Size != 0 {
		t.Errorf("the items are %v", items)
	}
}

// The thief names a file's ID as a shard before another key lists the file, and then retires that stripe.
// The stripe comes back too, since it could be honest. Package repack tests that the file does not go with it again.
func TestAnUndoBringsBackAFileThatWasDroppedAsAShard(t *testing.T) {
	t.Parallel()
	r, want := newRobbed(t, 2), stripetest.Bytes(1, 1000)
	file := catalog.Item{ID: content.ID(want), Size: 1000, Holders: []catalog.Holder{{Provider: 1}}}
	forged := stripetest.Pack(t, stripe.Code{K: 2, N: 4}, stripetest.Bytes(2, 1000)).Stripe
	forged.Shards[0] = file.ID
	trap, drop := catalog.Draft{}, catalog.Draft{Drop: []mesh.ItemID{file.ID}}
	stripe.Put(&trap, forged)
	stripe.Delete(&drop, forged)
	r.beginTheft()
	r.by(r.thief, trap)
	r.by(r.honest, catalog.Draft{Items: catalog.Sorted(file)})
	r.by(r.thief, drop)
	r.undo()
	item := r.items()[file.ID]
	if _, held := item.Holder(1); !held || item.Size != file.Size {
		t.Errorf("the file is listed as %+v", item)
	}
}
