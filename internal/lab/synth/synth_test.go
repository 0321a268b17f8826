package synth

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/content"
)

func TestItemsAndProofsEqualThoseOfTheRealBytes(t *testing.T) {
	c, rng := New(5), rand.New(rand.NewPCG(1, 2))
	for n := range 300 {
		id, item := content.InMemory(c.Bytes(n))
		if id != c.ID(n) || item.Size != c.Size(n) {
			t.Fatalf("item %d has another ID or size than its bytes", n)
		}
		for i := range 8 {
			r := content.Range{Offset: rng.Uint64N(item.Size), Grouped: i%2 == 1}
			r.Length = min(1+rng.Uint64N(1<<(10+i)), item.Size-r.Offset)
			var want bytes.Buffer
			if err := item.WriteSlice(&want, r); err != nil {
				t.Fatal(err)
			}
			if !bytes.Equal(c.AppendSlice(nil, n, r), want.Bytes()) {
				t.Fatalf("item %d of %d bytes, %+v: the slice differs", n, item.Size, r)
			}
		}
	}
}

func BenchmarkID(b *testing.B) {
	c := New(1)
	for n := 0; b.Loop(); n++ {
		c.ID(n)
	}
}
