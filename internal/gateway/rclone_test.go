package gateway

import (
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"

	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

func TestRcloneDeletesNothingWhenTheGatewayFallsIntoDoubt(t *testing.T) {
	if hasFile, err := syncAcrossOutage(t, false); !hasFile || err == nil {
		t.Errorf("the local file is there: %v; rclone's error is: %v", hasFile, err)
	}
}

// See journal/limits/rclone-without-answer.md.
//
// Known issue (harm): `rclone sync` with its `http` backend deletes your copy of a file if the gateway stops or cannot
// be reached just after the listing, and exits with 0. It does so with any web server.
// To avoid it: Sync through S3.
func TestKnownBugRcloneDeletesAFileWhoseHeadGetsNoAnswer(t *testing.T) {
	hasFile, err := syncAcrossOutage(t, true)
	knownbug.Expect(t, !hasFile, "the local file is gone, and rclone's error is: %v", err)
}

// syncAcrossOutage syncs a file twice with rclone's http backend. The second time,
// the gateway loses the mesh after the listing, or dies.
func syncAcrossOutage(t *testing.T, dies bool) (hasFile bool, err error) {
	home, local := t.TempDir(), t.TempDir()
	rclone := func(args ...string) ([]byte, error) {
		cmd := exec.CommandContext(t.Context(), "rclone", args...)
		cmd.Env = []string{"HOME=" + home}
		return cmd.CombinedOutput()
	}
	if _, err := exec.LookPath("rclone"); err != nil {
		t.Skip("this needs rclone")
	}
	source := newSource()
	source.publish("data/notes", []byte("notes"))
	var flaky, cutOff atomic.Bool
	source.fault = func() error {
		if cutOff.Load() {
			return errOutage
		}
		return nil
	}
	plain := newGateway(source, 0).HTTP()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if flaky.Load() && r.Method == http.MethodHead {
			if cutOff.Store(true); dies {
				panic(http.ErrAbortHandler)
			}
		}
		plain.ServeHTTP(w, r)
	}))
	defer server.Close()
	syncs := func() (hasFile bool, err error) {
		_, err = rclone("sync", "--http-url", server.URL+"/files/data/", ":http:", local, "--retries", "1", "--low-level-retries", "1")
		return len(must(os.ReadDir(local))) == 1, err
	}
	if hasFile, err := syncs(); !hasFile || err != nil {
		t.Fatalf("the first sync made no copy: %v", err)
	}
	flaky.Store(true)
	return syncs()
}

func TestRcloneGetsNoListingForAFolderThatItTookForAFile(t *testing.T) {
	source, rclone := newSource(), visitor{program: "rclone/v1"}
	source.publish("b/f", []byte("notes"))
	for request, want := range map[string]int{"GET /files/b": 409, "HEAD /files/b": 302, "GET /files/b/": 200} {
		if got := rclone.ask(newGateway(source, 0), request); got.Code != want {
			t.Errorf("%s gave %d", request, got.Code)
		}
	}
}
