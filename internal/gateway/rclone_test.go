package gateway

import (
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"
)

// rclone's http backend takes a file whose HEAD fails for absent.
func TestRcloneDeletesNothingWhenTheGatewayFallsIntoDoubt(t *testing.T) {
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
	if !hasFile || err == nil {
		t.Errorf("the local file is there: %v; rclone's error is: %v", hasFile, err)
	}
}
