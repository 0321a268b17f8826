//go:build e2e

package evidence

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"testing"
)

// These tests show limits: see docs/guarantees.md. Each has one fault more than the promises allow.

// Known issue (harm): With `f` liars, one more auditor whose disk was rolled back unnoticed can give an epoch two roots, or lose an acknowledged report.
func TestKnownBugFLiarsAndAnUnnoticedOldDiskCanBreakPromise1Or2(t *testing.T) {
	expectViolation(t, "-DLIARS=1 -DROUNDS=2 -DLOSS")
	t.Skip("the model finds such a run")
}

// Known issue (harm): With `f` liars, an acknowledged report can be left out if one more auditor has lost its record of it, though it knows of the loss.
func TestKnownBugFLiarsAndANoticedOldDiskCanBreakPromise2(t *testing.T) {
	expectViolation(t, "-DLIARS=1 -DROUNDS=2 -DLOSS -DNOTICED -DPACED")
	t.Skip("the model finds such a run")
}

func expectViolation(t *testing.T, switches string) {
	t.Helper()
	model, err := filepath.Abs("../../model/epoch.pml")
	if err != nil {
		t.Fatal(err)
	}
	const script = `spin $1 -a "$0" && cc -O1 -w -DSAFETY -DNOFAIR -DNOREDUCE -DMEMLIM=4096 -o pan pan.c && ./pan -w24`
	cmd := exec.CommandContext(t.Context(), "sh", "-c", script, model, switches)
	cmd.Dir = t.TempDir()
	if out, err := cmd.CombinedOutput(); !bytes.Contains(out, []byte("assertion violated")) {
		t.Fatalf("the model finds no such run, so docs/guarantees.md is out of date: %v\n%s", err, out)
	}
}
