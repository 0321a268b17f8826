//go:build e2e

package evidence

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"testing"
)

// This test is expected to fail, and is skipped when it does. See journal/bug-two-worlds.md.
func TestKnownBugFLiarsAndALostDiskBreakAPromise(t *testing.T) {
	model, err := filepath.Abs("../../model/epoch.pml")
	if err != nil {
		t.Fatal(err)
	}
	const script = `spin -DLIARS=1 -DROUNDS=2 -DLOSS -a "$0" && cc -O1 -w -DSAFETY -DNOFAIR -DNOREDUCE -DMEMLIM=4096 -o pan pan.c && ./pan -w24`
	cmd := exec.CommandContext(t.Context(), "sh", "-c", script, model)
	cmd.Dir = t.TempDir()
	if out, err := cmd.CombinedOutput(); !bytes.Contains(out, []byte("assertion violated")) {
		t.Fatalf("the known bug did not show: %v\n%s", err, out)
	}
	t.Skip("known bug: the model finds a run that breaks promise 1 or 2")
}
