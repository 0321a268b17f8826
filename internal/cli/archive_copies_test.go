package cli

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/format/layout"
)

func TestPlaceAnswersForWhatItDidNotDoItself(t *testing.T) {
	t.Chdir(t.TempDir())
	run := func(wantCode int, wantText, line string) {
		t.Helper()
		if code, out := try(t, strings.Fields(line)...); code != wantCode || !strings.Contains(out, wantText) {
			t.Fatalf("%s exits with %d:\n%s", line, code, out)
		}
	}
	// One server is the provider and all the auditors. It takes everything, and serves only the genesis.
	var changes atomic.Int64
	var down atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case strings.HasSuffix(r.URL.Path, layout.Genesis):
			http.ServeFile(w, r, "archive/genesis.json")
		case r.Method == http.MethodGet:
			http.NotFound(w, r)
		case r.Method == http.MethodPost && down.Load():
			w.WriteHeader(http.StatusInternalServerError)
		case r.Method == http.MethodPost:
			changes.Add(1)
			fallthrough
		default:
			w.WriteHeader(http.StatusNoContent)
		}
	}))
	defer server.Close()
	for i := range 4 {
		run(0, "", fmt.Sprintf("keys auditor --name a%d --out a%[1]d --peer 127.0.0.1:740%[1]d --url %s/a%[1]d", i, server.URL))
	}
	run(0, "", "keys provider --name p --out p --url "+server.URL)
	run(0, "", "archive init a0.json a1.json a2.json a3.json p.json")
	run(0, "", "archive found --name m --test")

	// The founding change is signed, and was never sent.
	run(0, "unchanged", "archive place --no-submit")
	run(0, "unchanged", "archive place --dry-run")
	if changes.Load() != 0 {
		t.Fatal("it was sent unasked")
	}
	down.Store(true)
	run(exit.Failure, "too few auditors have it", "archive place")
	down.Store(false)
	if run(0, "unchanged", "archive place"); changes.Load() < 4 {
		t.Fatalf("%d changes were sent", changes.Load())
	}

	if err := os.WriteFile("film", []byte("ten bytes."), 0o644); err != nil {
		t.Fatal(err)
	}
	run(0, "", "archive import film --no-submit")
	run(exit.Negative, "because of --max-bytes", "archive place --copies 1 --max-bytes 5 --no-submit")
}
