package synth

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
)

func TestItemsAndProofsEqualThoseOfTheRealBytes(t *testing.T) {
	c, rng, large := New(5, 0.005), rand.New(rand.NewPCG(1, 2)), 0
	for n := range 300 {
		id, item := content.InMemory(c.Bytes(n))
		if id != c.ID(n) || item.Size != c.Size(n) || c.Large(n) != (item.Size >= 140e6) {
			t.Fatalf("item %d has another ID or size than its bytes", n)
		}
		if c.Large(n) {
			large++
		}
		for i := range 9 {
			r := content.Range{Offset: max(rng.Uint64N(item.Size), uint64(i/8)*(item.Size-1)), Grouped: i%2 == 1}
			r.Length = min(1+rng.Uint64N(1<<(10+i)), item.Size-r.Offset)
			var got, want bytes.Buffer
			if err := item.WriteSlice(&want, r); err != nil {
				t.Fatal(err)
			}
			if err := c.Stored(n).WriteSlice(&got, r); err != nil || !bytes.Equal(got.Bytes(), want.Bytes()) {
				t.Fatalf("item %d of %d bytes, %+v: the slice differs (%v)", n, item.Size, r, err)
			}
		}
	}
	if large == 0 {
		t.Error("no item was large")
	}
}

func TestAShardHasAStripesSizeAndTheProofsOfItsBytes(t *testing.T) {
	const first, number = 10, 10 + 80*3 + 7
	c := New(5, 0).WithShards(first, 80)
	rows, trailer := c.StripeShape(3)
	id, item := content.InMemory(c.Bytes(number))
	if want := uint64(stripe.HeaderSize + rows*stripe.CellSize + trailer); id != c.ID(number) || item.Size != want || c.Size(number) != want {
		t.Fatalf("the shard has another ID than its bytes, or %d bytes in place of %d", item.Size, want)
	}
	for _, chunk := range []uint64{0, 70_001, item.Size / content.ChunkSize} {
		want, _ := item.AppendChunkProof(nil, chunk)
		if got, err := c.Stored(number).AppendChunkProof(nil, chunk); err != nil || !bytes.Equal(got, want) {
			t.Errorf("the proof of chunk %d differs (%v)", chunk, err)
		}
	}
	if c.ID(first-1) != New(5, 0).ID(first-1) {
		t.Error("shards changed an item before them")
	}
}

func BenchmarkID(b *testing.B) {
	c := New(1, 0)
	for n := 0; b.Loop(); n++ {
		c.ID(n)
	}
}

func BenchmarkChunkProofOfALargeItem(b *testing.B) {
	c, proof := New(1, 1), make([]byte, content.MaxChunkProof)
	for n := 0; b.Loop(); n++ {
		_, _ = c.Stored(n).AppendChunkProof(proof[:0], uint64(n*7919%130_000))
	}
}
