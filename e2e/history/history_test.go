//go:build e2e

// Package history runs the independent checker, which is a module of its own.
package history

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/e2e/pace"
)

func run(t *testing.T, program string, args ...string) string {
	t.Helper()
	output, err := exec.Command(program, args...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s %v: %v\n%s", program, args, err, output)
	}
	return string(output)
}

func TestCheckerSharesNoCodeWithTheProduct(t *testing.T) {
	for line := range strings.Lines(run(t, "go", "list", "-C", "../../history", "-m", "all")) {
		if strings.HasPrefix(line, "github.com/auditmesh/auditmesh ") {
			t.Error("the checker requires the product's module")
		}
	}
}

func TestPromisesHoldInTheRecordOfAMinuteOfFaults(t *testing.T) {
	dir, err := os.MkdirTemp("", "history")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if !t.Failed() { // the record is the only way to look into a failure
			os.RemoveAll(dir)
		}
	})
	run(t, "go", "build", "-o", dir, "../../cmd/auditmesh")
	run(t, "go", "build", "-C", "../../history", "-o", dir, ".")
	report := run(t, filepath.Join(dir, "history"), "local", pace.Flag(6), "--scenario", "../../history/scenarios/minute.yaml", "--out", filepath.Join(dir, "out"))
	t.Log(report)
	for line := range strings.Lines(report) {
		// This scenario has no flood, and meets its one lost copy by chance.
		if strings.Contains(line, "untested") && !strings.HasPrefix(line, "flood-") && !strings.HasPrefix(line, "lost-copies-fail") {
			t.Errorf("the run did not put a rule to the test: %s", line)
		}
	}
}
