package score

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/inputs"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// An auditor keeps the table that it has computed if the agreed set scores like its guess.
func TestPromise3SetsThatScoreAlikeGiveOneTable(t *testing.T) {
	c, r := newChain(t), rand.New(rand.NewPCG(1, 9))
	flaky := func(batch.Target) bool { return r.IntN(30) > 0 }
	kept := 0
	for range 6 {
		batches := slices.Concat(c.lie(r, 0, 1), c.audit(c.last.Next.Catalog.Seq, flaky, everyone[2:]...))
		vary := func() Input {
			in, forker := c.input(nil), batches[0]
			if r.IntN(5) == 0 {
				forker = batches[len(batches)-1]
			}
			if r.IntN(5) == 0 {
				in.Set.Adopt = mesh.CatalogRef{}
			}
			fork := inputs.Fork{Proof: [2]batch.Signed{forker.Signed, forker.Signed}, Sealed: []inputs.Sealed{{ID: mesh.Hash{byte(r.Int())}}}}
			in.Set = inputs.New(in.Set.Epoch, in.Set.Adopt, batches[:len(batches)-r.IntN(5)/4], []inputs.Fork{fork})
			return in
		}
		for range 8 {
			if guess, agreed := vary(), vary(); guess.Set.ScoresLike(agreed.Set) {
				if kept++; must(Compute(guess)).WithInputs(agreed.Set.Root()).Root() != must(Compute(agreed)).Root() {
					t.Fatalf("epoch %d: two sets that score alike give different tables", agreed.Set.Epoch)
				}
			}
		}
		c.finish(batches)
	}
	if kept < 5 {
		t.Errorf("only %d pairs scored alike", kept)
	}
}
