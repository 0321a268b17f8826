package prune

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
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
//
// Known issue (harm): Pruning deletes a released copy that a web server serves from the same folder for another mesh.
// That takes `--prune` or `provider prune`, or a web server that runs as the daemon's user, as root or on Windows, on a folder made by `join`.
// To avoid it: Give each mesh a folder of its own. Hard links (`cp -al`) take no space, and pruning leaves them whole.
func TestKnownBugPruningDeletesWhatAWebServerServesForAnotherMesh(t *testing.T) {
	w := released(t)
	web := w.serve(http.FileServer(http.Dir(w.stores[0].String())))
	serves := func() bool {
		_, err := w.keeper.Fetcher.Read(t.Context(), io.Discard, fetch.Source{URL: web, Stock: true}, id(1), item(1).Size, 0, item(1).Size)
		return err == nil
	}
	if !serves() {
		t.Fatal("the web server does not serve the copy to begin with")
	}
	if w.epochs(2 * keepEpochs); !serves() {
		t.Skip("known bug: the web server's copy is gone")
	}
	t.Fatal("the bug is gone; make this an ordinary test")
}
