//go:build e2e

// Package evidence runs the simulation and the model check as part of make test.
package evidence

import (
	"os/exec"
	"testing"
)

func TestTwoThousandSeedsKeepThePromises(t *testing.T) {
	run(t, "go", "run", "./internal/lab/sim/simcheck", "seeds")
}

func TestFiveHundredSeedsOfAuditingKeepThePromises(t *testing.T) {
	run(t, "go", "run", "./internal/lab/sim/simcheck", "audit", "-seeds=500")
}

func TestTheModelKeepsPromises1And2(t *testing.T) {
	run(t, "model/check.sh")
}

func run(t *testing.T, name string, args ...string) {
	t.Parallel()
	cmd := exec.CommandContext(t.Context(), name, args...)
	cmd.Dir = "../.."
	out, err := cmd.CombinedOutput()
	t.Logf("%s", out)
	if err != nil {
		t.Fatal(err)
	}
}
