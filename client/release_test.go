package client_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

// released returns a world in which provider 0 need not keep data, which was
// dropped, or small, which has moved. It also returns the change that lists both there again.
func released(t *testing.T) (*world, []client.ItemID, catalog.Draft) {
	w := newWorld(t)
	data := catalog.Item{ID: content.ID(w.data), Size: uint64(len(w.data)), Holders: []catalog.Holder{{Provider: 0}}}
	small := catalog.Item{ID: content.ID(w.small), Size: uint64(len(w.small)), Holders: []catalog.Holder{{Provider: 3}}}
	w.Change(t, catalog.Draft{Drop: []client.ItemID{data.ID}, Items: catalog.Sorted(small)})
	w.pass(5)
	small.Holders = data.Holders
	return w, []client.ItemID{small.ID, data.ID}, catalog.Draft{Items: catalog.Sorted(data, small)}
}

func TestAChangeThatNoVerdictHasYetKeepsACopy(t *testing.T) {
	w, stored, undo := released(t)
	v := w.latest()
	running := must(v.Release(t.Context(), 0, stored))
	if !slices.Equal(running.Items, stored) {
		t.Fatalf("released are %v", running.Items)
	}
	charter := *w.Version.Charter()
	charter.Params.CheatEpochs++
	w.Change(t, catalog.Draft{Charter: &charter})
	w.Change(t, undo)
	for _, behind := range w.auditors[:2] { // one lies, and one was down: a quorum took the changes
		behind.serve(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
			if strings.HasPrefix(r.URL.Path, "/"+layout.Changes) {
				http.NotFound(out, r)
			} else {
				w.Handler().ServeHTTP(out, r)
			}
		}))
	}
	if got := must(v.Released(t.Context(), 0, stored)); len(got) > 0 {
		t.Errorf("released are %v", got)
	}
	w.skew.Store(int64(time.Minute))
	for _, id := range stored {
		if running.Check(t.Context(), v, id, client.Basis{}) == nil {
			t.Errorf("a run that began before the change frees %v", id)
		}
	}
}

func TestNothingIsReleasedUnlessAQuorumSaysThatNoChangeIsComing(t *testing.T) {
	w, stored, _ := released(t)
	v := w.latest()
	w.auditors[0].stop()
	must(v.Released(t.Context(), 0, stored))
	w.auditors[1].stop()
	if got, err := v.Released(t.Context(), 0, stored); err == nil {
		t.Errorf("released are %v", got)
	}
}

func TestAnUploadAfterTheReleaseKeepsACopyWhileItsChangeIsUnsent(t *testing.T) {
	w, stored, _ := released(t)
	v, chain, release := w.latest(), must(w.Store.Header(1)).Ref().Root, w.Version.Ref().Seq
	r := must(v.Release(t.Context(), 0, stored))
	for basis, kept := range map[client.Basis]bool{
		{}: false, upload.Unstated: false, {Chain: chain, Seq: release - 1}: false, {Chain: chain, Seq: release}: true, {Chain: chain, Seq: release + 9}: true,
		{Chain: w.Genesis.ID(), Seq: release - 1}: false, {Chain: w.Genesis.ID(), Seq: release}: true,
		{Chain: client.Hash{1}, Seq: release + 9}: false, // of the catalog from before the archive started again
	} {
		for _, id := range stored {
			_, dropped := v.Item(t.Context(), id)
			mayFollowDrop := dropped != nil && (basis.Chain == w.Genesis.ID() || basis == upload.Unstated) // the upload named no change
			if err := r.Check(t.Context(), v, id, basis); (err != nil) != (kept || mayFollowDrop) {
				t.Errorf("uploaded after change %d, and released in %d: %v", basis.Seq, release, err)
			}
		}
	}
}

func TestNobodyMayDeleteTheInputOfAHeldJob(t *testing.T) {
	for _, ranAt := range []client.ProviderID{0, 1} {
		w := newWorld(t)
		input := content.ID(w.data)
		order := job.NewProgram(w.Genesis.Charter.Archive, job.WordCount, w.Genesis.Charter.Params).On(1, ranAt, input, uint64(len(w.data)))
		record := job.Sign(catalogtest.ProviderKey(ranAt), w.Genesis.ID(), order, job.Digest{1})
		must(0, record.Countersign(w.Archive, w.Genesis.ID(), 1))
		confirm := func(kind batch.ClaimKind) {
			w.Close(publishtest.Epoch{Confirmed: []batch.Claim{batch.ClaimOnJob(kind, &record)}})
		}
		free := func() []client.ItemID { return must(w.latest().Released(t.Context(), 0, []client.ItemID{input})) }

		confirm(batch.Unserved)
		w.Change(t, catalog.Draft{Drop: []client.ItemID{input}})
		w.pass(5)
		if got := free(); len(got) > 0 {
			t.Errorf("while provider %d's job is held, provider 0 may delete %v", ranAt, got)
		}
		confirm(batch.RightJob)
		if got := free(); len(got) != 1 {
			t.Errorf("after the hold has ended, provider 0 may delete %v", got)
		}
	}
}

func TestAVerdictHasOnlyTheChangesOfItsOwnChain(t *testing.T) {
	w := newWorld(t)
	earlier := w.Version.Ref()
	w.Change(t, catalog.Draft{Drop: []client.ItemID{content.ID(w.data)}})
	w.Change(t, catalog.Draft{Drop: []client.ItemID{content.ID(w.small)}})
	w.pass(5)
	newest, displaced, later := w.Version.Ref(), earlier, w.Version.Ref()
	displaced.Root[0]++
	later.Seq++
	got := must(w.latest().HasChanges(t.Context(), earlier, later, displaced, newest))
	if len(got) != 4 || !got[earlier] || !got[newest] || got[displaced] || got[later] {
		t.Errorf("got %v", got)
	}
}
