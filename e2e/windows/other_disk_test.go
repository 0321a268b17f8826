//go:build e2e && linux && amd64

package windows

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
)

// daemonsEpoch returns the epoch of the daemon's latest verdict, or 0.
func (v *volunteer) daemonsEpoch() (epoch float64) {
	answer, err := http.Get("http://" + v.metrics + "/metrics") //nolint:noctx // the server is the test's
	if err != nil {
		return 0
	}
	defer answer.Body.Close()
	text, _ := io.ReadAll(answer.Body)
	_, value, _ := strings.Cut(string(text), "\nauditmesh_provider_verdict_epoch ")
	_, _ = fmt.Sscan(value, &epoch)
	return epoch
}

func TestTheDaemonWritesNothingToAnotherDiskUnderItsDriveLetter(t *testing.T) {
	t.Parallel()
	v := found(t, "s:")
	v.takesUploads()
	check(t, os.Mkdir(v.path("foreign"), 0o755))
	v.plugIn("foreign")
	var then float64
	v.eventually("the daemon has a verdict", func() bool { then = v.daemonsEpoch(); return then > 0 })
	v.eventually("the daemon follows two more", func() bool { return v.daemonsEpoch() >= then+2 })
	if written, err := os.ReadDir(v.path("foreign")); len(written) > 0 || err != nil {
		t.Errorf("the other disk has %v: %v", written, err)
	}
}
