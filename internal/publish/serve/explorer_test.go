package serve

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/publish/explorer"
)

func get(path, tag string) *httptest.ResponseRecorder {
	mux, w := http.NewServeMux(), httptest.NewRecorder()
	Explorer(mux)
	r := httptest.NewRequest(http.MethodGet, path, nil)
	r.Header.Set("If-None-Match", tag)
	mux.ServeHTTP(w, r)
	return w
}

func TestThePageIsServed(t *testing.T) {
	if w := get("/?mesh=ab", ""); w.Code != http.StatusFound || w.Header().Get("Location") != explorer.Path+"?mesh=ab" {
		t.Errorf("the root gives %d and %v", w.Code, w.Header())
	}
	for name, kind := range map[string]string{"": "text/html", "main.js": "javascript", "worker.js": "javascript", "style.css": "text/css"} {
		w := get("/"+explorer.Path+name, "")
		if w.Code != http.StatusOK || !strings.Contains(w.Header().Get("Content-Type"), kind) {
			t.Errorf("%q gives %d and %v", name, w.Code, w.Header())
		}
		if again := get("/"+explorer.Path+name, w.Header().Get("ETag")); again.Code != http.StatusNotModified {
			t.Errorf("%q is sent again to a browser that has it: %d", name, again.Code)
		}
	}
	if w := get("/"+explorer.Path+"missing.js", ""); w.Code != http.StatusNotFound {
		t.Errorf("a missing file gives %d", w.Code)
	}
}
