package client_test

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

func TestACopyIsReleasedOnlyOnceNothingDependsOnIt(t *testing.T) {
	w := newWorld(t)
	data, small, unlisted := content.ID(w.data), content.ID(w.small), client.ItemID{1}
	expect := func(when string, want ...client.ItemID) {
		t.Helper()
		if got := must(w.latest().Released(t.Context(), 0, []client.ItemID{data, small, unlisted})); !slices.Equal(got, want) {
			t.Errorf("%s: released are %v, want %v", when, got, want)
		}
	}
	placeSmallOn := func(holders ...catalog.Holder) {
		w.Change(t, catalog.Draft{Items: catalog.Sorted(catalog.Item{ID: small, Size: uint64(len(w.small)), Holders: holders})})
	}
	w.pass(1)
	expect("at first")
	placeSmallOn(catalog.Holder{Provider: 3})
	for range 2 {
		w.pass(1)
		expect("while the old version is audited")
	}
	w.pass(3)
	expect("once the release is in force", small)
	w.Close(failing(3))
	expect("while the other holder fails")
	w.pass(1)
	placeSmallOn(catalog.Holder{Provider: 0}, catalog.Holder{Provider: 3})
	w.pass(1)
	expect("as soon as it is placed again")
	w.Change(t, catalog.Draft{Drop: []client.ItemID{data}})
	w.pass(5)
	expect("after a drop", data)

	v := w.latest()
	w.skew.Store(int64(2 * time.Hour))
	if got, err := v.Released(t.Context(), 0, []client.ItemID{data}); err == nil {
		t.Errorf("a late verdict released %v", got)
	}
}

func TestACopyIsNotReleasedForOneThatNobodyAudited(t *testing.T) {
	for name, epoch := range map[string]publishtest.Epoch{
		"a late verdict kept auditors on the old version": {Edit: func(h *batch.Header, _ *batch.Body) { h.Catalog = 2 }},
		"too few auditors reported":                       {Silent: []mesh.AuditorID{1, 2, 3}},
	} {
		w := newWorld(t)
		moved := []client.ItemID{content.ID(w.data)}
		dataOn := func(p mesh.ProviderID) catalog.Item {
			return catalog.Item{ID: moved[0], Size: uint64(len(w.data)), Holders: []catalog.Holder{{Provider: p}}}
		}
		everyone := []catalog.Holder{{Provider: 0}, {Provider: 1}, {Provider: 2}, {Provider: 3}} // so the move shifts no runs
		w.Change(t, catalog.Draft{Items: catalog.Sorted(dataOn(0), catalog.Item{ID: content.ID(w.small), Size: uint64(len(w.small)), Holders: everyone})})
		w.pass(3)
		w.Change(t, catalog.Draft{Items: catalog.Sorted(dataOn(3))})
		w.pass(2)
		w.Close(epoch)
		if got, _ := w.latest().Released(t.Context(), 0, moved); len(got) > 0 { // A thin verdict is refused.
			t.Errorf("%s, and the only audited copy is released", name)
		}
		w.pass(1)
		if got := must(w.latest().Released(t.Context(), 0, moved)); len(got) != 1 {
			t.Errorf("%s, and the copy stays after the new one was audited", name)
		}
	}
}

func TestAProvidersCopiesAreListedWithoutTheCatalog(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	mirror := newHost(t, http.HandlerFunc(func(answer http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/"+layout.Holdings) {
			http.NotFound(answer, r)
		} else {
			w.Handler().ServeHTTP(answer, r)
		}
	}))
	for server, needsCatalog := range map[*host]bool{w.auditors[0]: false, mirror: true} {
		dir := filepath.Join(t.TempDir(), "catalog")
		v := must(w.open(client.Options{CatalogDir: dir, OnlyServers: true}, server).Latest(t.Context()))
		var got []client.ItemID
		must(0, v.Placements(t.Context(), 3, func(p client.Placement) error { got = append(got, p.Item); return nil }))
		if _, err := os.Stat(dir); !slices.Equal(got, []client.ItemID{content.ID(w.small), catalog.EmptyItem}) || (err == nil) != needsCatalog {
			t.Errorf("got %v, and of the catalog's folder: %v", got, err)
		}
	}
}

func TestAnUploadThatWasNeverListedIsReleased(t *testing.T) {
	w := newWorld(t)
	w.pass(1)
	stored := []client.ItemID{content.ID(w.data)} // the catalog has it on providers 0 to 2
	if got := must(w.latest().Released(t.Context(), 3, stored)); !slices.Equal(got, stored) {
		t.Errorf("released are %v", got)
	}
	w.Change(t, catalog.Draft{Drop: stored})
	w.pass(5)
	if got := must(w.latest().Released(t.Context(), 3, stored)); !slices.Equal(got, stored) {
		t.Errorf("after the item was dropped, released are %v", got)
	}
}
