package prune

import (
	"bytes"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
)

func TestAWebServerThatKeepsTheCopyOpenIsNoOtherHolder(t *testing.T) {
	for _, shared := range []bool{true, false} {
		w := released(t)
		root := w.stores[0].String()
		if !shared {
			root = t.TempDir()
			must(0, os.CopyFS(root, os.DirFS(w.stores[0].String())))
		}
		web := http.NewServeMux()
		web.Handle("/", http.FileServer(http.Dir(root)))
		web.HandleFunc("/"+content.ItemPath(id(1)), func(out http.ResponseWriter, r *http.Request) {
			http.ServeContent(out, r, "", time.Time{}, bytes.NewReader(data(1))) // a rename does not affect an open file
		})
		stock := catalog.Provider{ID: 3, Name: "web", Kind: catalog.Stock, URL: w.serve(web)}
		w.Change(t, catalog.Draft{Providers: []catalog.Provider{stock}, Items: catalog.Sorted(item(1, 3))})
		if w.epochs(2 * keepEpochs); w.holds(1) != shared {
			t.Errorf("the folder is shared: %v; the copy is there: %v, with %+v", shared, w.holds(1), w.keeper.Progress())
		}
	}
}
