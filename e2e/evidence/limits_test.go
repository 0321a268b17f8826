//go:build e2e

package evidence

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// Limit (faults): With `f` liars, one more auditor whose disk was rolled back unnoticed can give an epoch two roots, or lose an acknowledged report.
func TestLimitFLiarsAndAnUnnoticedOldDiskCanBreakPromise1Or2(t *testing.T) {
	if out := search(t, "-DLIARS=1 -DROUNDS=2 -DLOSS"); !strings.Contains(out, "assertion violated") {
		t.Fatalf("the model finds no such run, so docs/concepts/guarantees.md is out of date:\n%s", out)
	}
	t.Skip("the model finds such a run")
}

// See journal/bugs/auditors/forgotten-acknowledgement.md.
//
// Limit (faults): With `f` liars, one of them can get its own acknowledged report left out, if one more auditor has lost its record of it and knows of the loss.
func TestLimitFLiarsAndANoticedOldDiskCanLoseALiarsOwnReport(t *testing.T) {
	out := search(t, "-DLIARS=1 -DROUNDS=1 -DLOSS -DNOTICED -DPACED -DLYING_AUTHOR")
	knownbug.Expect(t, strings.Contains(out, "assertion violated"), "the model finds such a run")
}

func TestFLiarsAndANoticedOldDiskLoseNoHonestReport(t *testing.T) {
	out := search(t, "-DLIARS=1 -DROUNDS=1 -DLOSS -DNOTICED -DPACED")
	if !strings.Contains(out, "errors: 0") || strings.Contains(out, "not completed") || strings.Contains(out, "too small") {
		t.Fatal(out)
	}
}

// search returns what the model checker printed.
func search(t *testing.T, switches string) string {
	t.Helper()
	model, err := filepath.Abs("../../model/epoch.pml")
	if err != nil {
		t.Fatal(err)
	}
	const script = `spin $1 -a "$0" && cc -O1 -w -DSAFETY -DNOFAIR -DNOREDUCE -DMEMLIM=4096 -o pan pan.c && ./pan -w24`
	cmd := exec.CommandContext(t.Context(), "sh", "-c", script, model, switches)
	cmd.Dir = t.TempDir()
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Log(err)
	}
	return string(out)
}
