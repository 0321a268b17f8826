package score

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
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

// A version opens its files by number when it first reads them. So while a rival has
// that number, the version that a draft expects reads the rival's files, and keeps them open.
func TestPromise3AChangeThatComesBackAfterARivalIsReadAfresh(t *testing.T) {
	for _, hearsUnderRival := range []bool{true, false} {
		c := newChain(t)
		held := c.heldBy(1)
		var claims []batch.Claim
		for _, item := range held[:2] {
			claims = append(claims, batch.Claim{Kind: batch.Lost, Provider: 1, Item: item, Chunks: 1})
		}
		batches := c.audit(1, always, everyone...)
		body := batches[0].Body
		body.Claims = claims
		batches[0] = batch.Sign(c.Auditors[0], c.last.Mesh, batches[0].Header, body)

		draft := must(NewDraft(c.Genesis, c.last, c.Store))
		replaceChange := func(drop mesh.ItemID) *catalog.Version {
			if err := c.Store.GoBack(1); err != nil {
				t.Fatal(err)
			}
			return c.Change(t, catalog.Draft{Drop: []mesh.ItemID{drop}})
		}
		first := replaceChange(held[0])
		draft.Expect(first)
		rival := replaceChange(held[1])
		if hearsUnderRival {
			draft.Hear(batches[0])
		} else { // Whoever else has the version may read it too.
			_, _, _ = first.Item(held[0])
		}
		draft.Expect(rival)
		replaceChange(held[0])

		in := c.input(batches)
		want := must(Compute(in)).Root()
		in.Draft = draft
		if got, err := Compute(in); err != nil || got.Root() != want {
			t.Errorf("with a batch heard under the rival %v, the draft changed the root or gave the error %v", hearsUnderRival, err)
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
