package batch

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

func randomResults(runs int, unusual float64) []Result {
	rng := rand.New(rand.NewPCG(uint64(runs), 1))
	kinds := []Result{{}, {0, mesh.NoAnswer}, {2, mesh.BadData}, {Passes: MaxPasses}}
	all := slices.Repeat([]Result{Passed}, runs)
	for i := range all {
		if rng.Float64() < unusual {
			all[i] = kinds[rng.IntN(len(kinds))]
		}
	}
	return all
}

func sample(all []Result) (Scope, *Batch) {
	m := meshtest.New(4)
	sc := Scope{m.Genesis.ID(), mesh.StandardSlots, m.Genesis.Charter}
	return sc, Sign(m.Auditors[2], sc.Mesh, Header{Epoch: 3, Slot: 9, Author: 2}, Body{Results: Compress(all)})
}

func TestResultsSurviveCompression(t *testing.T) {
	for _, runs := range []int{0, 1, 63, 1000, 58_000} {
		for _, unusual := range []float64{0, 0.0001, 0.02, 0.5, 1} {
			all := randomResults(runs, unusual)
			sc, signed := sample(all)
			b, err := sc.Open(signed.Bytes())
			if err != nil {
				t.Fatal(err)
			}
			if !slices.Equal(b.Results.Range(0, runs), all) || b.Results.At(runs+5) != (Result{}) {
				t.Fatalf("%d runs, %v unusual: results changed", runs, unusual)
			}
			if b.ID() != signed.ID() || b.Seed() != signed.Seed() {
				t.Fatal("the ID or seed changed")
			}
		}
	}
}

func TestSetWithOneHugeGap(t *testing.T) {
	want := []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, MaxRuns - 1}
	for i := range 500 {
		want = slices.Insert(want, 11+i, 11+i)
	}
	var w wire.Writer
	NewSet(want).Write(&w)
	r := wire.NewReader("set", w.Buf)
	if got := slices.Collect(ReadSet(r, MaxRuns).All()); r.Close() != nil || !slices.Equal(got, want) {
		t.Fatalf("positions changed: %v", r.Err())
	}
}

func TestEveryChangedByteIsRefused(t *testing.T) {
	sc, b := sample(randomResults(200, 0.1))
	for i := range b.Bytes() {
		raw := bytes.Clone(b.Bytes())
		raw[i] ^= 1
		if _, err := sc.Open(raw); err == nil {
			t.Fatalf("a batch with byte %d changed was accepted", i)
		}
	}
	sc.Mesh[0] ^= 1
	if _, err := sc.Open(b.Bytes()); err == nil {
		t.Error("another mesh's batch was accepted")
	}
}

func TestAuthorCannotChooseItsSeed(t *testing.T) {
	sc, b := sample(nil)
	forged := b.Signed
	forged.Slot--
	forged.Signature = meshtest.New(4).Auditors[2].Sign(forged.ID(sc.Mesh))
	var w wire.Writer
	forged.Write(&w)
	w.Fixed(b.Encode())
	if _, err := sc.Open(w.Buf); err == nil {
		t.Fatal("a batch with another slot's seed was accepted")
	}
}

func FuzzOpen(f *testing.F) {
	sc, b := sample(randomResults(100, 0.3))
	f.Add(b.Bytes())
	f.Fuzz(func(t *testing.T, raw []byte) {
		if got, err := sc.Open(raw); err == nil && got.ID() != b.ID() {
			t.Fatal("a batch that nobody signed was accepted")
		}
	})
}

func BenchmarkUnusual(b *testing.B) {
	rs := Compress(randomResults(58_000, 0.2))
	for b.Loop() {
		for range rs.Unusual() {
		}
	}
}
