package prune

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

// A stripe of this code can be read from one shard, and is rebuilt at two.
var oneOfThree = stripe.Code{K: 1, N: 3}

// list stores and lists a stripe's shards, each at its holder, and says that item 1 lies at the start of it.
func (w *world) list(s stripetest.Coded, holders ...mesh.ProviderID) {
	var d catalog.Draft
	var items []catalog.Item
	stripe.Put(&d, s.Stripe)
	stripe.PutLayout(&d, id(1), s.Layout(0))
	for i, p := range holders {
		w.storeShard(p, s.Bytes[i])
		items = append(items, shard(s, i, p))
	}
	d.Items = catalog.Sorted(items...)
	w.Change(w.t, d)
}

func shard(s stripetest.Coded, i int, holders ...mesh.ProviderID) catalog.Item {
	it := item(0, holders...)
	it.ID, it.Size = s.Shards[i], s.ShardSize()
	return it
}

func (w *world) storeShard(p mesh.ProviderID, data []byte) {
	must(0, storage.Put(w.t.Context(), w.stores[p], content.ID(data), uint64(len(data)), bytes.NewReader(data)))
}

func (w *world) hasShard(id mesh.ItemID) bool { return w.stores[0].OwnSize(w.t.Context(), id) > 0 }

// wholeAtZero returns a world in which provider 0 has the only copy of item 1.
func wholeAtZero(t *testing.T) *world {
	w := newWorld(t)
	w.upload(1, 0)
	w.place(1, 0)
	w.epochs(1)
	return w
}

func TestAWholeCopyGoesOnlyIfAStripeThatPassesHasJustGivenItsItem(t *testing.T) {
	right, other := stripetest.Pack(t, oneOfThree, data(1)), stripetest.Pack(t, oneOfThree, data(2))
	for name, c := range map[string]struct {
		prepare func(*world)
		failing []mesh.ProviderID
		goes    bool
	}{
		"all is well":                    {func(w *world) { w.list(right, 0, 1, 2) }, nil, true},
		"just enough shards pass":        {func(w *world) { w.list(right, 0, 1, 2) }, []mesh.ProviderID{1}, true},
		"it is readable, but too few do": {func(w *world) { w.list(right, 0, 2, 2) }, []mesh.ProviderID{0}, false},
		"one provider has all shards":    {func(w *world) { w.list(right, 1, 1, 1) }, nil, false},
		"the layout is false":            {func(w *world) { w.list(other, 0, 1, 2) }, nil, false},
		"one of two layouts is false":    {func(w *world) { w.list(other, 0, 1, 2); w.list(right, 0, 1, 2) }, nil, true},
		"only the false layout passes":   {func(w *world) { w.list(other, 0, 1, 2); w.list(right, 1, 1, 1) }, nil, false},
		"the shards pass, and are gone": {func(w *world) {
			w.list(right, 0, 1, 2)
			for p, id := range right.Shards {
				must(0, os.Remove(folderstore.CopyPath(w.stores[p].String(), id)))
			}
		}, nil, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := wholeAtZero(t)
			c.prepare(w)
			w.place(1)
			for epoch := range 2 * keepEpochs {
				w.Close(publishtest.Epoch{Outcome: func(_ mesh.AuditorID, _ mesh.Slot, target batch.Target) mesh.Outcome {
					if slices.Contains(c.failing, target.Provider) {
						return mesh.NoAnswer
					}
					return mesh.Pass
				}})
				if _ = w.look(); epoch < keepEpochs && !w.holds(1) {
					t.Fatalf("it is deleted after %d epochs", epoch+1)
				}
			}
			if w.holds(1) == c.goes {
				t.Errorf("the copy is there: %v, with %+v", w.holds(1), w.keeper.Progress())
			}
		})
	}
}

func TestAStripeThatHasNotBeenAuditedFreesNoCopy(t *testing.T) {
	w := wholeAtZero(t)
	w.place(1)
	w.epochs(2 * keepEpochs)
	w.list(stripetest.Pack(t, oneOfThree, data(1)), 0, 1, 2)
	for epoch := range 3 {
		w.Close(publishtest.Epoch{})
		if must(0, must(w.begin()).Remove(t.Context(), 1, func(string) {})); w.holds(1) != (epoch < 2) {
			t.Fatalf("after %d epochs the copy is there: %v", epoch+1, w.holds(1))
		}
	}
}

func TestAShardGoesOnlyIfAnotherHolderServesItOrItsStripeIsRetired(t *testing.T) {
	s := stripetest.Pack(t, oneOfThree, data(1))
	for name, c := range map[string]struct {
		draft func(*world) catalog.Draft
		goes  bool
	}{
		"it has no other holder":  {func(*world) catalog.Draft { return catalog.Draft{Items: catalog.Sorted(shard(s, 0))} }, false},
		"its new holder lacks it": {func(*world) catalog.Draft { return catalog.Draft{Items: catalog.Sorted(shard(s, 0, 1))} }, false},
		"it was rebuilt elsewhere": {func(w *world) catalog.Draft {
			w.storeShard(1, s.Bytes[0])
			return catalog.Draft{Items: catalog.Sorted(shard(s, 0, 1))}
		}, true},
		"its stripe is retired": {func(*world) catalog.Draft {
			d := catalog.Draft{Drop: slices.Clone(s.Shards)}
			stripe.DeleteLayout(&d, id(1), s.Layout(0))
			stripe.Delete(&d, s.Stripe)
			return d
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := wholeAtZero(t)
			w.list(s, 0, 1, 2)
			w.epochs(3)
			w.Change(t, c.draft(w))
			w.epochs(keepEpochs)
			early := !w.hasShard(s.Shards[0])
			if w.epochs(keepEpochs); early || w.hasShard(s.Shards[0]) == c.goes {
				t.Errorf("the shard went early: %v, and is there: %v, with %+v", early, w.hasShard(s.Shards[0]), w.keeper.Progress())
			}
		})
	}
}

// Each seed has a catalog and verdicts that may speak well of a stripe whose layout is false, or whose shards are gone or damaged.
func TestNoCopyIsPrunedOnTheCatalogsWord(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, random := wholeAtZero(t), rand.New(rand.NewPCG(seed, 5))
			s, isTrue := stripetest.Pack(t, oneOfThree, data(1)), random.IntN(3) > 0
			if !isTrue {
				s = stripetest.Pack(t, oneOfThree, data(2))
			}
			w.list(s, 0, 1, 2)
			given := false
			for p, id := range s.Shards {
				switch path := folderstore.CopyPath(w.stores[p].String(), id); random.IntN(4) {
				case 0:
					given = isTrue
				case 1:
					must(0, os.Remove(path))
				default:
					damaged := bytes.Clone(s.Bytes[p])
					damaged[stripe.HeaderSize+s.Entries[0].Offset+random.Uint64N(s.Entries[0].Size)]++
					must(0, errors.Join(os.Remove(path), os.WriteFile(path, damaged, 0o600)))
				}
			}
			w.place(1)
			for range 2 * keepEpochs {
				w.Close(publishtest.Epoch{})
				_ = w.look()
			}
			if w.holds(1) == given {
				t.Errorf("the stripe gives the item: %t, and the copy is there: %t, with %+v", given, w.holds(1), w.keeper.Progress())
			}
		})
	}
}
