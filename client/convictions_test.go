package client_test

import (
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

// convict closes an epoch that confirms a wrong result of a provider. The job is so old that verdicts drop it as soon as they may.
func (w *world) convict(p client.ProviderID) {
	epoch := w.Last.Epoch + 1
	order := job.Program{Client: job.Tag(w.Archive.Public().Sign)}.On(epoch-min(epoch-1, job.MaxDelay), p, content.ID(w.small), uint64(len(w.small)))
	rec := job.Sign(catalogtest.ProviderKey(p), w.Genesis.ID(), order, job.Digest{1})
	must(0, rec.Countersign(w.Archive, w.Genesis.ID(), epoch))
	w.Close(publishtest.Epoch{Confirmed: []batch.Claim{batch.ClaimOnJob(batch.WrongJob, &rec)}})
}

func TestEveryConvictionOfARangeIsFound(t *testing.T) {
	w := newWorld(t)
	charter := *w.Genesis.Charter
	charter.Params.CheatEpochs = 1
	w.Change(t, catalog.Draft{Charter: &charter})
	w.pass(job.MaxDelay)
	var caught []client.Epoch
	for _, gap := range []int{0, 0, 11, 6, 20} {
		w.pass(gap)
		w.convict(3)
		caught = append(caught, w.Last.Epoch)
	}
	c := w.open(client.Options{})
	for range 25 {
		w.pass(1)
		found := must(must(c.Latest(t.Context())).Convictions(t.Context(), 0))
		var got []client.Epoch
		for _, wrong := range found.Wrong {
			got = append(got, wrong.Caught)
		}
		if !slices.Equal(got, caught) || len(found.Missing) > 0 {
			t.Fatalf("verdict %d finds %v and misses %v, want %v", w.Last.Epoch, got, found.Missing, caught)
		}
		last := caught[len(caught)-1]
		if found.Against(3, last-1) == nil || found.Against(3, last) != nil || found.Against(0, 0) != nil {
			t.Fatal("a conviction is held against the wrong results")
		}
	}
}

func TestConvictionsNameTheVerdictsThatAreGone(t *testing.T) {
	w := newWorld(t)
	w.pass(12)
	site := w.keeping(func(e client.Epoch) bool { return e >= 10 })
	found := must(must(w.open(client.Options{OnlyServers: true}, site).Latest(t.Context())).Convictions(t.Context(), 2))
	if !slices.Equal(found.Missing, []client.Epoch{4, 3, 2}) {
		t.Errorf("it misses %v", found.Missing)
	}
}

func TestAJobAvoidsTheProvidersThatItNames(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	w.taking()
	c, order := w.open(client.Options{}), client.Job{Module: job.WordCount, Input: content.ID(w.small), Avoid: []client.ProviderID{0}}
	for range 8 {
		if run := must(c.Run(t.Context(), w.Archive, order)); run.Record.Provider != 3 {
			t.Fatalf("it ran at provider %d", run.Record.Provider)
		}
	}
	order.Avoid = append(order.Avoid, 3, 1) // Provider 2 is no holder, and can fetch the input.
	if run := must(c.Run(t.Context(), w.Archive, order)); run.Record.Provider != 2 {
		t.Fatalf("with no holder left it ran at provider %d", run.Record.Provider)
	}
	order.Avoid = append(order.Avoid, 2)
	wantError(t, second(c.Run(t.Context(), w.Archive, order)), client.ErrNoHolder)
}
