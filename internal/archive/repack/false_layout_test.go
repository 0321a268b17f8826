package repack_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/packer"
	"github.com/auditmesh/auditmesh/internal/archive/packer/packertest"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// listFalseLayout says that an item lies in a sound stripe of other bytes.
func (w *world) listFalseLayout(id mesh.ItemID) {
	d := catalog.Draft{Items: catalog.Sorted(catalog.Item{ID: id, Size: uint64(len(w.Bytes[id]))})}
	stripe.PutLayout(&d, id, w.StoreStripe(packertest.Code, 0, stripetest.Bytes(77, len(w.Bytes[id]))).Layout(0))
	w.sign(d)
}

func TestPlaceStoresAFileThatHasAFalseLayout(t *testing.T) {
	t.Parallel()
	for name, beforeImport := range map[string]bool{"listed before the import": true, "listed after it": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			w.Add("earlier", 3000)
			w.Place(packertest.Coded())
			data := stripetest.Bytes(5, 150_000)
			id := w.Write("data", data)
			if w.Bytes[id] = data; !beforeImport {
				w.Reimport()
			}
			w.listFalseLayout(id)
			if beforeImport {
				w.Place(packertest.Coded())
				w.Reimport()
			}
			w.Place(packertest.Coded())
			w.wantReadable()
		})
	}
}

func TestPlaceFailsForAFalseLayoutUntilItCanStoreTheFile(t *testing.T) {
	t.Parallel()
	for name, obstacle := range map[string]func(*world) packer.Request{
		"the file is gone": func(w *world) packer.Request { w.RemoveFiles(); return packertest.Coded() },
		"there is no code": func(*world) packer.Request { return packer.Request{} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			id := w.Add("data", 150_000)[0]
			w.listFalseLayout(id)
			request := obstacle(w)
			for range 2 {
				got, err := w.TryPlace(t.Context(), request)
				if w.Check(err); got.Failed.Count != 1 {
					t.Errorf("place reports %v", got.Failed)
				}
			}
			w.Write("data/aa", w.Bytes[id])
			w.Place(packertest.Coded())
			w.wantReadable()
		})
	}
}

func TestPlaceReadsThroughAnotherFoldersLayoutOnceAndOnlyProbesTheHoldersOfKnownOnes(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.Place(packertest.Coded())
	own := w.Add("own", 150_000)[0]
	_, err := w.Packer().Pack(t.Context(), func(visit func(catalog.Item) error) error { return w.Version.Items(visit) }) // as the service does
	w.Check(errors.Join(err, w.Close()))
	ownStripe := w.Stripes()[w.Layouts(own)[0][0].Stripe]
	other := w.Add("other", 100_000)[0]
	otherStripe := w.StoreStripe(packertest.Code, 0, w.Bytes[other])
	var ownReads, reads atomic.Int64
	w.Intercept(func(_ mesh.ProviderID, _ http.ResponseWriter, r *http.Request) bool {
		id, _ := mesh.ParseItemID(strings.TrimPrefix(r.URL.Path, content.SlicePrefix))
		if slices.Contains(ownStripe.Shards, id) {
			ownReads.Add(1)
		} else if slices.Contains(otherStripe.Shards, id) {
			reads.Add(1)
		}
		return false
	})
	probes := int64(packertest.Code.N) // each command asks each holder once, to see that it is still there
	if got := w.Place(packertest.Coded()); got.Stripes.Count > 0 || reads.Swap(0) <= probes || ownReads.Swap(0) != probes {
		t.Errorf("it should read the item, and store nothing: %+v", got.Stripes)
	}
	w.Write("twins/own", w.Bytes[own])
	w.Write("twins/other", w.Bytes[other])
	w.Reimport()
	if w.Place(packertest.Coded()); reads.Load() != probes || ownReads.Load() != probes {
		t.Errorf("it makes %d and %d reads for items that it has seen stored", reads.Load(), ownReads.Load())
	}
}

func TestAFalseLayoutHoldsUpNoTakedown(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ids := w.Add("data", 150_000, 2000)
	w.Place(packertest.Coded())
	w.RemoveFiles()
	tainted := w.Layouts(ids[1])[0][0].Stripe
	w.listFalseLayout(ids[0])
	takenDown := w.drop(true, ids[1])
	if reported := w.passDays(3); reported > 0 {
		t.Errorf("%d failures are reported", reported)
	}
	if _, stays := w.Stripes()[tainted]; stays {
		t.Error("the stripe is still listed after three days")
	}
	w.WantCoded(0)
	w.WantInNoShard(takenDown...)
}

func TestALayoutThatCannotBeReadNowIsNotTakenForFalse(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	ids := w.Add("data", 150_000, 2000)
	w.Place(packertest.Coded())
	other := w.StoreStripe(packertest.Code, 0, w.Bytes[ids[0]])
	w.drop(true, ids[1])
	for i, shard := range other.Shards[1:] {
		path := w.CopyPath(mesh.ProviderID(i+1), shard)
		w.Check(os.Remove(path))
		w.Check(os.WriteFile(path, make([]byte, other.ShardSize()), 0o600))
	}
	if w.passDays(1); !slices.ContainsFunc(w.Layouts(ids[0]), func(l stripe.Layout) bool { return l[0].Stripe == other.ID() }) {
		t.Errorf("it has the layouts %v", w.Layouts(ids[0]))
	}
}

func TestAFileWithTheBytesOfAShardGetsAStripe(t *testing.T) {
	t.Parallel()
	for name, request := range map[string]packer.Request{"with a code": {}, "with none": {Coding: &settings.WholeCopies}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			id := w.Add("data", 150_000)[0]
			w.Place(packertest.Coded())
			c := stripetest.Pack(t, packertest.Code, w.Bytes[id])
			file := w.Write("disk/shard", c.Bytes[0])
			w.Bytes[file] = c.Bytes[0]
			w.Reimport()
			if w.Place(request); len(w.Layouts(file)) != 1 {
				t.Fatalf("it has the layouts %v", w.Layouts(file))
			}
			w.passDays(2)
			w.WantSound()
			w.SetDown(true, w.Item(file).Holders[0].Provider)
			w.wantReadable()
		})
	}
}

// The thief has the file's true bytes, and its stripe gives them today.
func TestPlaceDoesNotLeaveAFileToAPoorStripe(t *testing.T) {
	t.Parallel()
	stripes := map[string]func(w *world, data []byte){
		"few spare shards": func(w *world, data []byte) { w.StoreStripe(stripe.Code{K: 2, N: 3}, 0, data) },
		"few for its size": func(w *world, data []byte) { w.StoreStripe(stripe.Code{K: 3, N: 5}, 0, data) },
		"few holders": func(w *world, data []byte) {
			c := w.StoreStripe(packertest.Code, 0, data)
			w.sign(catalog.Draft{Items: catalog.Sorted(catalog.Item{ID: c.Shards[2], Size: c.ShardSize()}, catalog.Item{ID: c.Shards[3], Size: c.ShardSize()})})
		},
		"holders that have nothing": func(w *world, data []byte) {
			c := w.StoreStripe(packertest.Code, 0, data)
			w.Check(errors.Join(os.Remove(w.CopyPath(2, c.Shards[2])), os.Remove(w.CopyPath(3, c.Shards[3]))))
		},
		"one wrong byte of parity": func(w *world, data []byte) {
			c := stripetest.Pack(w.T, packertest.Code, data)
			for piece := range c.Code.Pieces(c.Entries[0].Offset+uint64(len(data))-1, 1) {
				c.Bytes[3][piece.At]++
			}
			c.Shards[3] = content.ID(c.Bytes[3])
			w.StoreCoded(c, 0)
		},
	}
	for name, store := range stripes {
		for _, size := range []int{500, 150_000} {
			t.Run(fmt.Sprint(name, size), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t)
				store(w, w.Bytes[w.Add("data", size)[0]])
				if got := w.Place(packertest.Coded()); got.Stripes.Count != 1 {
					t.Errorf("the report is %+v", got.Stripes)
				}
			})
		}
	}
}
