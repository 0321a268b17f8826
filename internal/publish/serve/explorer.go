package serve

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/auditmesh/auditmesh/internal/publish/explorer"
)

// Explorer serves the page under explorer.Path, and sends visitors of the root there.
func Explorer(mux *http.ServeMux) {
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) {
		// Relative, to work behind a proxy that adds a prefix. The query may pin a mesh.
		w.Header().Set("Location", (&url.URL{Path: explorer.Path, RawQuery: r.URL.RawQuery}).String())
		w.WriteHeader(http.StatusFound)
	})
	mux.Handle("GET /"+explorer.Path+"{$}", servePage(explorer.Index))
	for name := range explorer.Files() {
		mux.Handle("GET /"+explorer.Path+name, servePage(name))
	}
}

func servePage(name string) http.HandlerFunc {
	data := explorer.Files()[name]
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
