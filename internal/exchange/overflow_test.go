package exchange

import (
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/spill"
)

// A versionFlood is a table whose last seat lies. It offers one valid value after another, each
// of which names new versions of all its batches, and leaves out the proof of its fork.
type versionFlood struct {
	*table
	dir    string // of the victim's overflow
	body   batch.Body
	values []mesh.Hash
}

const floodVictim, floodLiar = 0, 3

func newVersionFlood(t *testing.T, providers int) *versionFlood {
	tb, rng, noise := newTable(t, 4, 2), rand.New(rand.NewPCG(1, 1)), make([]batch.Result, providers)
	tb.scope.Charter.Params.BatchProviders = 1 << 22
	for i := range noise {
		noise[i].Passes = uint8(rng.IntN(4))
	}
	f := &versionFlood{table: tb, dir: t.TempDir(), body: batch.Body{Results: batch.Compress(noise)}}
	f.restart(0)
	return f
}

// restart starts the victim with an empty overflow, to which it moves what follows the first records of its log.
func (f *versionFlood) restart(inMemory int) {
	overflow, log := spill.New(f.dir), f.logs[floodVictim]
	f.overflows, f.logs[floodVictim] = map[int]Overflow{floodVictim: overflow}, slices.Clone(log[:inMemory])
	for _, m := range log[inMemory:] {
		if rest := MoveOut(overflow, f.scope.Mesh, f.scope.Epoch, m); rest != nil {
			f.logs[floodVictim] = append(f.logs[floodVictim], rest)
		}
	}
	f.pools[floodVictim] = f.open(floodVictim)
	f.logs[floodVictim] = log
}

// offer has the victim fetch one more value.
func (f *versionFlood) offer() {
	f.logs[floodLiar] = nil
	liar, ids := f.open(floodLiar), make([]mesh.Hash, f.scope.Positions())
	f.pools[floodLiar] = liar
	pr := &Proposal{Seals: []Seal{f.seal(1, ids), f.seal(2, ids)}}
	none := liar.heldListing()
	for slot := range mesh.Slot(f.scope.Slots) {
		h := batch.Header{Epoch: 1, Slot: slot, Author: floodLiar, Catalog: uint64(len(f.values))}
		b := batch.Sign(f.secrets[floodLiar], f.scope.Mesh, h, f.body)
		f.give(floodLiar, b)
		ids[f.scope.Position(floodLiar, slot)] = b.ID()
	}
	all := liar.heldListing()
	liar.listings[none.digest], liar.listings[all.digest] = none, all
	pr.Seals, pr.Value = append(pr.Seals, f.seal(floodLiar, ids)), liar.Guess(mesh.CatalogRef{}).Root()
	liar.valid[pr.Value], f.values = pr, append(f.values, pr.Value)
	if !f.fetch(floodVictim, pr.Value, floodLiar) {
		f.t.Fatalf("value %d is not held", len(f.values))
	}
}

// fetch has a seat seek a value from another, and reports whether it got it.
func (f *versionFlood) fetch(seat int, value mesh.Hash, from int) bool {
	f.pools[seat].Seek(f.now, value, from)
	f.run(3 * time.Second)
	return f.pools[seat].Holds(value)
}

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // the buffers in a sync.Pool outlast one collection
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestValidValuesOfLiarsDoNotGrowMemoryWithoutBound(t *testing.T) {
	f := newVersionFlood(t, 2<<20)
	before, bound, sent := liveHeap(), 2*f.pools[floodVictim].maxWeight(), 0
	for sent < 2*bound {
		f.offer()
		sent, f.logs[floodVictim] = sent+f.pools[floodLiar].heldBytes, nil
		if grown := liveHeap() - before; grown > bound {
			t.Fatalf("%d values take %d bytes of memory, and the bound is %d", len(f.values), grown, bound)
		}
	}
	if set := f.pools[floodVictim].Set(f.values[1]); set == nil || set.Root() != f.values[1] {
		t.Error("an early value is gone")
	}
}

func TestEveryHeldValueIsServedThroughSheddingAndRestarts(t *testing.T) {
	for seed := range uint64(10) {
		f, rng := newVersionFlood(t, 4), rand.New(rand.NewPCG(seed, 0))
		for range 8 {
			if f.offer(); rng.IntN(2) == 0 {
				f.pools[floodVictim].shed()
			}
			if rng.IntN(3) == 0 {
				f.restart(rng.IntN(len(f.logs[floodVictim])))
			}
		}
		for i, value := range f.values {
			if set := f.pools[floodVictim].Set(value); set == nil || set.Root() != value || !f.fetch(1, value, floodVictim) {
				t.Fatalf("seed %d: value %d is gone, or is not served", seed, i)
			}
		}
	}
}

func TestAListingInTheOverflowIsFreeOnlyOnce(t *testing.T) {
	f := newVersionFlood(t, 4)
	f.offer()
	p := f.pools[floodVictim]
	digest := p.valid[f.values[0]].Seals[2].Digest
	p.shed()
	q := &Query{digest, f.pools[1].heldPrints(digest)}
	if p.listings[digest] != nil || !p.Invited(1, q) || p.Receive(f.now, 1, q) != nil || p.Invited(1, q) || !p.Invited(2, q) {
		t.Error("the listing stayed in memory, or its first query by each seat is not the only free one")
	}
}

func TestAValueThatTheOverflowLosesIsFetchedAgain(t *testing.T) {
	f := newVersionFlood(t, 4)
	f.offer()
	f.offer()
	p, value := f.pools[floodVictim], f.values[1]
	p.shed()
	if err := os.RemoveAll(f.dir); err != nil {
		t.Fatal(err)
	}
	if p.Set(value) != nil || p.Holds(value) {
		t.Fatal("a value is held without its parts")
	}
	if !f.fetch(floodVictim, value, floodLiar) || p.Set(value).Root() != value {
		t.Error("it cannot be fetched again")
	}
}
