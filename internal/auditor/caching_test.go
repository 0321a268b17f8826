package auditor

import (
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
)

func TestNoCacheMayKeepAnErrorForAFile(t *testing.T) {
	dir := t.TempDir()
	must(0, os.WriteFile(dir+"/short", []byte("short"), 0o600))
	for name, status := range map[string]int{"absent": http.StatusNotFound, "short": http.StatusRequestedRangeNotSatisfiable} {
		w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil)
		r.Header.Set("Range", "bytes=9-")
		serveFile(w, r, dir+"/"+name)
		if got := w.Result().Header.Get("Cache-Control"); w.Code != status || got != "no-store" {
			t.Errorf("%s: status %d with %q", name, w.Code, got)
		}
	}
}
