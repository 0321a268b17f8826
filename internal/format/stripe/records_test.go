package stripe_test

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

func TestStripesAndLayoutsAreFoundInAVersionAndByProofs(t *testing.T) {
	data, m := stripetest.Bytes(1, 400_000), catalogtest.New(t, 4, catalogtest.Providers(1), nil)
	id, size := content.ID(data), uint64(len(data))
	packed := stripetest.Pack(t, stripe.Code{K: 32, N: 80}, data)
	coded, split := stripetest.Split(t, stripe.Code{K: 2, N: 3}, 200_000, data)
	coded = append(coded, packed)
	var d catalog.Draft
	for _, c := range coded {
		stripe.Put(&d, c.Stripe)
	}
	stripe.PutLayout(&d, id, split)
	stripe.PutLayout(&d, id, packed.Layout(0))
	stripe.PutLayout(&d, id, split[1:]) // too short to be the item's
	v := m.Change(t, d)
	for _, from := range []catalog.RecordReader{v, catalog.RecordProofs{Root: v.Ref().Root, Prove: v.ProveRecord}} {
		for _, c := range coded {
			if got, found, err := stripe.Get(from, c.ID()); !found || !reflect.DeepEqual(got, c.Stripe) {
				t.Errorf("stripe %s: %v, %v", c.ID(), found, err)
			}
			for i, shard := range c.Shards {
				if got, index, found, err := stripe.ShardOf(from, shard, c.ShardSize()); !found || index != i || got.ID() != c.ID() {
					t.Errorf("shard %d of %s: %d, %v, %v", i, c.ID(), index, found, err)
				}
			}
			if _, _, found, err := stripe.ShardOf(from, id, c.ShardSize()); found || err != nil {
				t.Errorf("an item of a shard's size was taken for one: %v", err)
			}
		}
		got, err := stripe.Layouts(from, id, size)
		slices.SortFunc(got, func(a, b stripe.Layout) int { return len(a) - len(b) })
		if want := []stripe.Layout{packed.Layout(0), split}; err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got layouts %v, %v; want %v", got, err, want)
		}
	}
	d = catalog.Draft{}
	stripe.Delete(&d, packed.Stripe)
	stripe.DeleteLayout(&d, id, split)
	v = m.Change(t, d)
	_, found, err := stripe.Get(v, packed.ID())
	if left, err2 := stripe.Layouts(v, id, size); found || len(left) != 1 || len(left[0]) != 1 || errors.Join(err, err2) != nil {
		t.Errorf("after deleting: %v, %v, %v, %v", found, left, err, err2)
	}
}

func TestARecordThatDoesNotHashToItsIDListsNothing(t *testing.T) {
	data := stripetest.Bytes(1, 1000)
	c, m := stripetest.Pack(t, stripe.Code{K: 2, N: 3}, data), catalogtest.New(t, 4, catalogtest.Providers(1), nil)
	var d catalog.Draft
	stripe.Put(&d, c.Stripe)
	stripe.PutLayout(&d, content.ID(data), c.Layout(0))
	for _, value := range d.Records {
		value[len(mesh.Hash{})/2]++
	}
	v := m.Change(t, d)
	_, found, err := stripe.Get(v, c.ID())
	if layouts, err2 := stripe.Layouts(v, content.ID(data), 1000); found || len(layouts) > 0 || errors.Join(err, err2) != nil {
		t.Errorf("got %v, %v, %v, %v", found, layouts, err, err2)
	}
}

func TestAWorkingKeyNeedsRightsToTakeStripesAndLayoutsAway(t *testing.T) {
	data := stripetest.Bytes(1, 1000)
	id, c, other := content.ID(data), stripetest.Pack(t, stripe.Code{K: 32, N: 80}, data), stripetest.Pack(t, stripe.Code{K: 32, N: 80}, data[1:])
	list := func(d *catalog.Draft) {
		stripe.Put(d, c.Stripe)
		stripe.PutLayout(d, id, c.Layout(0))
	}
	const never = mesh.Rights(0)
	for name, edit := range map[string]struct {
		do       func(*catalog.Draft)
		needsAny mesh.Rights
	}{
		"list them again": {list, mesh.AllRights},
		"delete a layout": {func(d *catalog.Draft) { stripe.DeleteLayout(d, id, c.Layout(0)) }, mesh.MayRelease | mesh.MayDrop},
		"delete a stripe": {func(d *catalog.Draft) { stripe.Delete(d, c.Stripe) }, mesh.MayDrop},
		"overwrite them": {func(d *catalog.Draft) {
			list(d)
			for _, value := range d.Records {
				value[0]++
			}
		}, never},
		"make a shard of a listed item": {func(d *catalog.Draft) {
			other.Shards[70] = id
			stripe.Put(d, other.Stripe)
		}, never},
	} {
		for _, rights := range []mesh.Rights{mesh.MayStore, mesh.MayStore | mesh.MayRelease, mesh.MayStore | mesh.MayDrop} {
			founders := meshtest.New(4)
			key := mesh.WorkingKey{Name: "working", Key: founders.Archive.Public().Sign, Rights: rights, Kinds: mesh.KindsWhere(func(uint8) bool { return true })}
			founders.Genesis.Charter.SetAuthority(mesh.Authority{Root: meshtest.Key("root").Public().Sign, Working: []mesh.WorkingKey{key}})
			m := catalogtest.Found(t, founders, catalogtest.Providers(1), []catalog.Item{{ID: id, Size: 1000}})
			var first, second catalog.Draft
			list(&first)
			m.Change(t, first)
			edit.do(&second)
			_, err := m.Store.Commit(m.Archive, second)
			if allowed := rights&edit.needsAny != 0; allowed && err != nil || !allowed && !errors.Is(err, catalog.ErrNoRight) {
				t.Errorf("%s, with rights %d: %v", name, rights, err)
			}
		}
	}
}

func TestTheRightToRetireDropsOnlyTheShardsOfAStripeThatGoesWithThem(t *testing.T) {
	data := stripetest.Bytes(1, 1000)
	c, other := stripetest.Pack(t, stripe.Code{K: 32, N: 80}, data), stripetest.Pack(t, stripe.Code{K: 2, N: 4}, data)
	founders := meshtest.New(4)
	key := mesh.WorkingKey{Name: "working", Key: founders.Archive.Public().Sign, Rights: mesh.MayStore | mesh.MayRetire, Kinds: mesh.KindsWhere(func(uint8) bool { return true })}
	founders.Genesis.Charter.SetAuthority(mesh.Authority{Root: meshtest.Key("root").Public().Sign, Working: []mesh.WorkingKey{key}})
	m := catalogtest.Found(t, founders, catalogtest.Providers(1), []catalog.Item{{ID: content.ID(data), Size: 1000}})
	var listing catalog.Draft
	var shards []catalog.Item
	for _, s := range []stripe.Stripe{c.Stripe, other.Stripe} {
		stripe.Put(&listing, s)
		for _, id := range s.Shards {
			shards = append(shards, catalog.Item{ID: id, Size: s.ShardSize()})
		}
	}
	listing.Items = catalog.Sorted(shards...)
	m.Change(t, listing)
	retiring := func(more ...mesh.ItemID) catalog.Draft {
		d := catalog.Draft{Drop: append(more, c.Shards...)}
		stripe.Delete(&d, c.Stripe)
		return d
	}
	for name, d := range map[string]catalog.Draft{"a file": retiring(content.ID(data)), "another's shard": retiring(other.Shards[0]), "a shard alone": {Drop: c.Shards[:1]}} {
		if _, err := m.Store.Commit(m.Archive, d); !errors.Is(err, catalog.ErrNoRight) {
			t.Errorf("dropping %s: %v", name, err)
		}
	}
	m.Change(t, retiring())
}

// The catalog cannot tell a shard from a file, so it refuses only a stripe that names an item which is listed already.
//
// Limit (keys): A stolen service key that knows a file's ID before the file is listed can name it as a stripe's shard, and later drop it with that stripe.
// To avoid it: Run `archive undo` within seven days of the drop.
func TestLimitAStolenServiceKeyDropsAFileWhoseIDItKnewBeforehand(t *testing.T) {
	file := catalog.Item{ID: content.ID(stripetest.Bytes(1, 1000)), Size: 1000}
	forged := stripetest.Pack(t, stripe.Code{K: 2, N: 4}, stripetest.Bytes(2, 1000)).Stripe
	forged.Shards[0] = file.ID
	founders, depositor := meshtest.New(4), meshtest.Key("depositor")
	founders.Genesis.Charter.SetAuthority(mesh.Authority{Root: meshtest.Key("root").Public().Sign, Working: []mesh.WorkingKey{
		{Name: "depositor", Key: depositor.Public().Sign, Rights: mesh.MayStore},
		{Name: "service", Key: founders.Archive.Public().Sign, Rights: mesh.MayStore | mesh.MayRetire, Kinds: mesh.KindsWhere(func(uint8) bool { return true })},
	}})
	m := catalogtest.Found(t, founders, catalogtest.Providers(1), nil)
	var trap catalog.Draft
	stripe.Put(&trap, forged)
	m.Change(t, trap)
	if _, err := m.Store.Commit(depositor, catalog.Draft{Items: catalog.Sorted(file)}); err != nil {
		t.Fatal(err)
	}
	drop := catalog.Draft{Drop: []mesh.ItemID{file.ID}}
	if _, err := m.Store.Commit(m.Archive, drop); !errors.Is(err, catalog.ErrNoRight) {
		t.Fatalf("dropping the file alone: %v", err)
	}
	stripe.Delete(&drop, forged)
	_, err := m.Store.Commit(m.Archive, drop)
	knownbug.Expect(t, err == nil, "dropping the file with the stripe gives the error %v", err)
}
