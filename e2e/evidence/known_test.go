//go:build e2e

package evidence

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"testing"
)

// These tests are expected to fail, and are skipped when they do. See journal/bug-two-worlds.md.

// Known issue (harm): A third of the auditors lying, with one more on an old disk that no peer gives away, can break
// promise 1 or 2.
func TestKnownBugFLiarsAndALostDiskBreakAPromise(t *testing.T) {
	expectViolation(t, "-DLIARS=1 -DROUNDS=2 -DLOSS", "breaks promise 1 or 2")
}

// Known issue (harm): A third of the auditors lying, with one more that knows its disk to be old or damaged, can
// break promise 2.
func TestKnownBugFLiarsAndALostDiskThatIsNoticedLoseABatch(t *testing.T) {
	expectViolation(t, "-DLIARS=1 -DROUNDS=2 -DLOSS -DNOTICED -DPACED", "breaks promise 2")
}

func expectViolation(t *testing.T, switches, what string) {
	t.Helper()
	model, err := filepath.Abs("../../model/epoch.pml")
	if err != nil {
		t.Fatal(err)
	}
	const script = `spin $1 -a "$0" && cc -O1 -w -DSAFETY -DNOFAIR -DNOREDUCE -DMEMLIM=4096 -o pan pan.c && ./pan -w24`
	cmd := exec.CommandContext(t.Context(), "sh", "-c", script, model, switches)
	cmd.Dir = t.TempDir()
	if out, err := cmd.CombinedOutput(); !bytes.Contains(out, []byte("assertion violated")) {
		t.Fatalf("the known bug did not show: %v\n%s", err, out)
	}
	t.Skip("known bug: the model finds a run that", what)
}
