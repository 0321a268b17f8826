package gateway

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"

	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// The fault is in rclone 1.60, which takes a file whose HEAD fails for absent.
//
// Known issue (harm): `rclone sync` from the gateway's plain HTTP deletes your local copy of a file whose `HEAD` gets
// 503, and exits with 0.
// To avoid it: Sync through S3, and not with rclone's `http` backend.
func TestKnownBugRcloneDeletesALocalFileWhoseHeadGets503(t *testing.T) {
	home, local := t.TempDir(), t.TempDir()
	rclone := func(args ...string) ([]byte, error) {
		cmd := exec.CommandContext(t.Context(), "rclone", args...)
		cmd.Env = []string{"HOME=" + home}
		return cmd.CombinedOutput()
	}
	if version, _ := rclone("version"); !bytes.Contains(version, []byte("rclone v1.60")) {
		t.Skip("this needs rclone 1.60")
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
		if flaky.Load() && r.Method == http.MethodHead { // The outage begins just after the listing.
			cutOff.Store(true)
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
	hasFile, err := syncs()
	knownbug.Expect(t, !hasFile, "the local file is gone, and rclone's error is: %v", err)
}
