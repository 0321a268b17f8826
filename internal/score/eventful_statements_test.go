package score

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/inputs"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// newStating returns an eventful chain whose daemons also state unserved copies, under any of the recent versions.
// Each epoch is first computed with a draft, for a set that lacks some batches or the newest change, and then for the whole set.
func newStating(t *testing.T, rules uint64) *eventful {
	e, r := newEventful(t, rules, 2), rand.New(rand.NewPCG(rules, 5))
	e.amend = func(batches []*batch.Batch) {
		var parts []batch.StatementPart
		for range r.IntN(5) {
			seq := []uint64{e.last.Terms.Catalog.Seq, e.last.Next.Catalog.Seq, e.last.After.Catalog.Seq}[r.IntN(3)]
			first := r.Uint64N(10)
			parts = append(parts, batch.NewStatementParts(mesh.ProviderID(r.IntN(4)), seq, []uint64{first, first + 1 + r.Uint64N(3)})...)
		}
		for i, b := range batches {
			if h, body := b.Header, b.Body; r.IntN(8) == 0 {
				h.Version = batch.V5
				body.SetStatements(parts)
				batches[i] = batch.Sign(e.Auditors[b.Author], e.last.Mesh, h, body)
			}
		}
		whole := e.input(batches)
		guess, draft := whole, draftOf(whole)
		adopt := []mesh.CatalogRef{whole.Set.Adopt, e.last.After.Catalog}[r.IntN(2)]
		guess.Set = inputs.New(whole.Set.Epoch, adopt, slices.DeleteFunc(slices.Clone(batches), func(*batch.Batch) bool { return r.IntN(40) == 0 }), nil)
		var kept []*verdict.Table // A draft uses its last result only while that is held.
		for _, in := range []Input{guess, whole} {
			want := must(Compute(in))
			in.Draft = draft
			draft.Expect(must(e.Store.At(in.Set.Adopt.Seq)))
			if kept = append(kept, must(Compute(in))); !slices.Equal(kept[len(kept)-1].Encode(), want.Encode()) {
				t.Fatalf("epoch %d: the draft changed the table", in.Set.Epoch)
			}
		}
	}
	return e
}

// The root is the one that release df57152e computed.
func TestPromise3VerdictsWithStatementsRecomputeWithADraftOrWithout(t *testing.T) {
	t.Parallel()
	e, seen := newStating(t, 7), map[verdict.SectionName]int{}
	for range 100 {
		e.play()
		for _, section := range e.last.Sections {
			seen[section.Name]++
		}
	}
	for _, name := range []verdict.SectionName{verdict.AbsencesSection, verdict.UnavailableSection, verdict.ReleasedLosses, verdict.PostponedSection, verdict.CountedJobsSection} {
		if seen[name] < 3 {
			t.Errorf("only %d verdicts show %q", seen[name], name)
		}
	}
	if got := e.last.Root().String(); got != "3e04f94da1de29452030d8b58c1eddd4f2c377f6a46ed304e97079be5ad7fd06" {
		t.Errorf("the last root is %s", got)
	}
}
