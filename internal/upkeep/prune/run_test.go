package prune

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

func TestACopyStaysUnlessEachStockHolderShowsAnotherFile(t *testing.T) {
	written := time.Now().Add(-time.Hour).Truncate(time.Second).Add(700 * time.Millisecond)
	for name, c := range map[string]struct {
		modified func() time.Time // as the server reports it
		stays    bool
	}{
		"the same time":          {func() time.Time { return written }, true},
		"the same time, rounded": {func() time.Time { return written.Round(time.Second) }, true},
		"no time":                {func() time.Time { return time.Time{} }, true},
		"the time of the answer": {time.Now, true},
		"an earlier time":        {func() time.Time { return written.Add(-time.Minute) }, false},
		"a later time":           {func() time.Time { return written.Add(time.Minute) }, false},
	} {
		for _, holders := range [][]mesh.ProviderID{{3}, {1, 3}} {
			w := released(t)
			must(0, os.Chtimes(w.path(1), written, written))
			// Like a server that has the file open and hides all other names, it does not notice the rename.
			web := http.NewServeMux()
			web.HandleFunc("/"+content.ItemPath(id(1)), func(out http.ResponseWriter, r *http.Request) {
				http.ServeContent(out, r, "", c.modified(), bytes.NewReader(data(1)))
			})
			stock := catalog.Provider{ID: 3, Name: "web", Kind: catalog.Stock, URL: w.serve(web)}
			w.Change(t, catalog.Draft{Providers: []catalog.Provider{stock}, Items: catalog.Sorted(item(1, holders...))})
			if w.epochs(2 * keepEpochs); w.holds(1) != c.stays {
				t.Errorf("%s, holders %v: the copy is there: %v, with %+v", name, holders, w.holds(1), w.keeper.Progress())
			}
		}
	}
}

// A web server leaves no record in the folder, and this mesh's catalog does not list it.
func TestPruningDeletesNothingThatAWebServerServesForAnotherMesh(t *testing.T) {
	for name, c := range map[string]struct {
		prepare        func(*world)
		served, pruned bool
	}{
		"an upload":                       {func(*world) {}, false, true},
		"an upload of an earlier release": {func(w *world) { must(w.stores[0].ExposeUploads(t.Context())) }, true, false},
		"an upload that is hashed too": {func(w *world) {
			original := filepath.Join(t.TempDir(), "film")
			must(0, os.WriteFile(original, data(1), 0o644))
			must(0, w.stores[0].Link(t.Context(), id(1), storage.Original{Name: original}))
		}, true, true},
	} {
		w := released(t)
		c.prepare(w)
		web := w.serve(http.FileServer(http.Dir(w.stores[0].String())))
		serves := func() bool {
			_, err := w.keeper.Fetcher.Read(t.Context(), io.Discard, fetch.Source{URL: web, Stock: true}, id(1), item(1).Size, 0, item(1).Size)
			return err == nil
		}
		before := serves()
		w.epochs(2 * keepEpochs)
		if pruned := w.stores[0].OwnSize(t.Context(), id(1)) == 0; before != c.served || serves() != c.served || pruned != c.pruned {
			t.Errorf("%s: the web server served it: %v, and serves it: %v; it is pruned: %v", name, before, serves(), pruned)
		}
	}
}

func TestAnEarlierReleasesUploadIsPrunedOnceItIsHidden(t *testing.T) {
	w := released(t)
	must(w.stores[0].ExposeUploads(t.Context()))
	if w.epochs(4 * keepEpochs); !w.holds(1) || !strings.Contains(w.keeper.Progress().Obstacle, "hide-uploads") {
		t.Fatalf("the copy is there: %v, with %+v", w.holds(1), w.keeper.Progress())
	}
	moved := must(w.stores[0].HideUploads(t.Context()))
	if w.epochs(1); moved != 2 || w.holds(1) || !w.holds(0) {
		t.Errorf("%d copies were moved, and the released one is there: %v, with %+v", moved, w.holds(1), w.keeper.Progress())
	}
}
