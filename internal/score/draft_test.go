package score

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
)

// The draft hears batches in any order, some twice, some never and some in a version
// that the sets lack. Between them it is used for sets that leave batches out.
func TestPromise3ADraftNeverChangesTheRoot(t *testing.T) {
	for seed := range uint64(4) {
		c, r := newChain(t), rand.New(rand.NewPCG(seed, 9))
		flaky := func(batch.Target) bool { return r.IntN(30) > 0 }
		for epoch := range 6 {
			if epoch%2 == 0 {
				c.Change(t, catalog.Draft{Drop: c.heldBy(1)[epoch:][:2]})
			}
			lagging := 2 + r.IntN(5) // so that the usual plan is not always the draft's
			batches := slices.Concat(c.lie(r, 0, 1),
				c.audit(c.last.Terms.Catalog.Seq, flaky, everyone[2:lagging]...), c.audit(c.last.Next.Catalog.Seq, flaky, everyone[lagging:]...))
			heard := slices.Concat(batches, c.lie(r, 0), c.audit(c.last.Next.Catalog.Seq, flaky, 5, 6), batches[:9])
			if r.IntN(2) == 0 {
				r.Shuffle(len(heard), func(i, j int) { heard[i], heard[j] = heard[j], heard[i] })
			}
			draft := must(NewDraft(c.Genesis, c.last, c.Store))
			for part := range slices.Chunk(heard, len(heard)/3) {
				for _, b := range part {
					if r.IntN(20) > 0 {
						draft.Hear(b)
					}
				}
				in := c.input(slices.DeleteFunc(slices.Clone(batches), func(*batch.Batch) bool { return r.IntN(15) == 0 }))
				want := must(Compute(in)).Root()
				draft.Expect(must(c.Store.At(max(1, c.Store.Head().Seq-r.Uint64N(2)))))
				if in.Draft = draft; must(Compute(in)).Root() != want {
					t.Fatalf("seed %d, epoch %d: the draft changed the root", seed, epoch)
				}
			}
			in := c.input(batches)
			c.finish(batches)
			if in.Prev, in.Set, in.Draft = c.last, c.input(nil).Set, draft; must(Compute(in)).Root() != must(Compute(c.input(nil))).Root() {
				t.Fatalf("seed %d, epoch %d: the last epoch's draft changed the root", seed, epoch)
			}
		}
	}
}

// One liar claims the most runs that a batch may have, another number in each slot.
// The other reports as many passes as it can, so that its counters are the deepest.
func TestADraftsMemoryDoesNotDependOnWhatLiarsSay(t *testing.T) {
	c := newChain(t)
	var batches []*batch.Batch
	for slot := range slots {
		runs := c.plan(1).Runs()
		batches = append(batches,
			c.sign(0, slot, 1, batch.Results{Runs: batch.MaxRuns - slot}),
			c.sign(1, slot, 1, batch.Results{Runs: runs, Usual: batch.Result{Passes: batch.MaxPasses}}))
	}
	in := c.input(batches)
	in.Draft = draftOf(in)
	must(Compute(in))
	with := liveBytes()
	runtime.KeepAlive(in.Draft)
	in.Draft = nil
	if held := with - liveBytes(); held > batch.MaxRuns/8 {
		t.Errorf("the draft of %d runs holds %d bytes", c.plan(1).Runs(), held)
	}
	runtime.KeepAlive(in)
}
