// Package explorer holds the web page that verifies verdicts in a browser.
//
// The page folder is built from web/ by 'make page'. It is committed so that Go
// alone builds the product, and 'make test' fails if it is out of date.
package explorer

import (
	"bytes"
	"crypto/sha256"
	"embed"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"path/filepath"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// Path is where the page is, relative to a server's base URL. It has a folder
// to itself so that a mirror never overwrites a site's own index.html.
const Path = "explorer/"

const index = "index.html"

//go:embed page
var embedded embed.FS

// files maps each name to its contents.
var files = sync.OnceValue(func() map[string][]byte {
	entries, _ := fs.ReadDir(embedded, "page") // embedded files cannot fail to read
	all := map[string][]byte{}
	for _, entry := range entries {
		all[entry.Name()], _ = embedded.ReadFile("page/" + entry.Name())
	}
	return all
})

// Routes serves the page under Path, and sends visitors of the root there.
func Routes(mux *http.ServeMux) {
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) {
		// Relative, to work behind a proxy that adds a prefix. The query may pin a mesh.
		w.Header().Set("Location", (&url.URL{Path: Path, RawQuery: r.URL.RawQuery}).String())
		w.WriteHeader(http.StatusFound)
	})
	mux.Handle("GET /"+Path+"{$}", serve(index))
	for name := range files() {
		mux.Handle("GET /"+Path+name, serve(name))
	}
}

func serve(name string) http.HandlerFunc {
	data := files()[name]
	tag := fmt.Sprintf(`"%x"`, sha256.Sum256(data))
	return func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("ETag", tag)
		h.Set("Cache-Control", "no-cache")
		h.Set("X-Content-Type-Options", "nosniff")
		// The page carries its own policy, but that cannot forbid framing or bind the worker.
		h.Set("Content-Security-Policy", "frame-ancestors 'none'; script-src 'self'")
		http.ServeContent(w, r, name, time.Time{}, bytes.NewReader(data))
	}
}

// Write puts the page under Path in a mirror's folder. It leaves files that are
// already right untouched, so that browsers' copies stay valid.
func Write(root string) error {
	for name, data := range files() {
		if err := durable.Ensure(filepath.Join(root, Path, name), data); err != nil {
			return fmt.Errorf("writing the explorer page: %w", err)
		}
	}
	return nil
}
