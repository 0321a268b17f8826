package client_test

import (
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

func TestEachCopyIsTracedToTheEpochThatLastReadIt(t *testing.T) {
	w := newWorld(t)
	for unread := range mesh.ProviderID(3) { // so provider p is last read in epoch p+1
		w.Close(publishtest.Epoch{Outcome: func(_ mesh.AuditorID, _ mesh.Slot, target batch.Target) mesh.Outcome {
			if target.Provider < unread {
				return mesh.NotAsked
			}
			return mesh.Pass
		}})
	}
	for epochs, want := range map[int][]client.Epoch{8: {1, 2, 3}, 2: {0, 2, 3}} {
		got := make([]client.Epoch, 3)
		for p, held := range must(w.latest().LastChecks(t.Context(), content.ID(w.data), epochs, false)) {
			for _, check := range held.Checks {
				got[p] = check.Epoch
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("searching %d epochs found reads in %v, want %v", epochs, got, want)
		}
	}
}

func TestACopyBesideALargeLossIsTriedLastAndFreesNoOther(t *testing.T) {
	w, stored, _ := released(t) // provider 3 has the only copy of stored[0]
	others := catalogtest.Items(10, 1, 1)
	var claims []batch.Claim
	for i := range others {
		others[i].Holders = []catalog.Holder{{Provider: 2}, {Provider: 3}}
		claims = append(claims, batch.Claim{Kind: batch.Lost, Provider: 3, Item: others[i].ID, Chunks: 1})
	}
	w.Change(t, catalog.Draft{Items: slices.Values(others)})
	w.pass(3)
	w.Close(publishtest.Epoch{Confirmed: claims[:4]})
	w.Close(publishtest.Epoch{Confirmed: claims[4:8]})
	if free := must(w.latest().Released(t.Context(), 0, stored[:1])); len(free) != 1 {
		t.Errorf("before the large loss, released are %v", free)
	}
	w.Close(publishtest.Epoch{Open: claims[8:9]})
	v := w.latest()
	if free := must(v.Released(t.Context(), 0, stored[:1])); len(free) != 0 {
		t.Errorf("released are %v", free)
	}
	order := must(v.Item(t.Context(), others[9].ID)).Passing()
	if last := order[1]; order[0].Status != client.CopyPassing || last.Status != client.CopySuspect || last.Provider.ID != 3 || last.LargeLoss != v.Epoch {
		t.Errorf("the holders are %+v", order)
	}
}
