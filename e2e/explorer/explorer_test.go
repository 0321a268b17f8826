//go:build e2e

// Package explorer runs the web page in Chromium. The tests here start the
// meshes, and the scripts in web/explorer/browser drive the browser.
package explorer

import (
	"bufio"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/e2e/stage"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/publish/explorer"
	routes "github.com/auditmesh/auditmesh/internal/publish/serve"
)

func TestThePageFollowsARunningMesh(t *testing.T) {
	demo := exec.CommandContext(t.Context(), stage.Build(t, "auditmesh"), "demo", "--keep-running")
	demo.Env, demo.Stderr = append(os.Environ(), "TMPDIR="+t.TempDir()), os.Stderr
	demo.Cancel = func() error { return demo.Process.Signal(os.Interrupt) }
	story, err := demo.StdoutPipe()
	check(t, err)
	check(t, demo.Start())
	t.Cleanup(func() { _ = demo.Wait() }) // it reports the interrupt

	address := regexp.MustCompile(`http://\S+/` + explorer.Path)
	for lines := bufio.NewScanner(story); lines.Scan(); t.Log(lines.Text()) {
		if page := address.FindString(lines.Text()); page != "" {
			browse(t, "demo", "PAGE="+page)
			return
		}
	}
	t.Fatal("the demo did not print the page's address")
}

func TestThePageShowsTheTruthOrRefuses(t *testing.T) {
	m, lost := troubledMesh(t)
	live := serve(t, withPage(m.Handler()))

	www := t.TempDir()
	mirror := exec.CommandContext(t.Context(), stage.Build(t, "auditmesh"), "mirror", filepath.Join(www, "mesh"),
		"--genesis", filepath.Join(m.Root, layout.Genesis), "--state", t.TempDir(), "--only", "--server", live)
	if out, err := mirror.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	static := serve(t, http.FileServer(http.Dir(www)))

	env := []string{"LIVE=" + live, "STATIC=" + static + "mesh/", "MESH=" + m.Genesis.ID().String(), "LOST=" + lost.String()}
	vectors := serve(t, withPage(http.FileServer(http.Dir("../../testdata/vectors/site"))))
	browse(t, "pages", append(env, "VECTORS="+vectors)...)
	browse(t, "lies", env...)
	env = append(env, "LAGGING="+serve(t, withPage(laggingMesh(t).Handler())), "SETTLING="+serve(t, withPage(settlingMesh(t, holdingRules).Handler())))
	browse(t, "mishaps", env...)
}

func TestThePageAtFullScale(t *testing.T) {
	site := withPage(fullMesh(t).Handler())
	browse(t, "scale", "LIVE="+serve(t, site), "DISTANT="+serve(t, distant(site)))
}

func withPage(files http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", files)
	routes.Explorer(mux)
	return mux
}

// distant holds each response for as long as a link of 40 ms and 50 Mbit/s
// would. Chromium's own throttle is set on a page, and the worker does the fetching.
func distant(site http.Handler) http.HandlerFunc {
	const roundTrip, perByte = 40 * time.Millisecond, 160 * time.Nanosecond
	return func(w http.ResponseWriter, r *http.Request) {
		answer := httptest.NewRecorder()
		site.ServeHTTP(answer, r)
		time.Sleep(roundTrip + time.Duration(answer.Body.Len())*perByte)
		maps.Copy(w.Header(), answer.Header())
		w.WriteHeader(answer.Code)
		_, _ = answer.Body.WriteTo(w)
	}
}

func serve(t *testing.T, site http.Handler) string {
	server := httptest.NewServer(site)
	t.Cleanup(server.Close)
	return server.URL + "/"
}

// browse runs one script of web/explorer/browser.
func browse(t *testing.T, script string, env ...string) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), "node", "--import", "tsx", "--test-reporter", "spec", "explorer/browser/"+script+".test.ts")
	cmd.Dir, cmd.Env = "../../web", append(os.Environ(), env...)
	out, err := cmd.CombinedOutput()
	t.Logf("%s", out)
	if err != nil {
		t.Errorf("%s: %v ('make e2e' installs what it needs)", script, err)
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
