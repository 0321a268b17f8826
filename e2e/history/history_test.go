//go:build e2e

// Package history runs the laboratory's real scenarios.
package history

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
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

// play runs a scenario that needs some cores, and returns the report unless a rule broke.
func play(t *testing.T, scenario string, cores int) string {
	t.Helper()
	pace.Reserve(t, cores)
	dir, err := os.MkdirTemp("", "history")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if !t.Failed() { // the record is the only way to look into a failure
			os.RemoveAll(dir)
		}
	})
	run(t, "go", "build", "-o", dir, "../../cmd/auditmesh", "../../cmd/meshlab", "../../history")
	report := run(t, filepath.Join(dir, "history"), "local", pace.Flag(cores), "--scenario", "../../history/scenarios/"+scenario, "--out", filepath.Join(dir, "out"))
	t.Log(report)
	return report
}

// untested returns the rules that had no case in a report.
func untested(report string) (rules []string) {
	for line := range strings.Lines(report) {
		if words := strings.Fields(line); len(words) > 1 && words[1] == "untested" {
			rules = append(rules, words[0])
		}
	}
	return rules
}

func TestPromisesHoldInTheRecordOfAMinuteOfFaults(t *testing.T) {
	// This scenario has no flood, shirker, wrong job result, erasure or change. Only by chance does it meet its one
	// lost copy, have an epoch with no trouble near it, judge its dropper without a quorum, have a provider dead for a whole epoch, or record a suspension.
	optional := regexp.MustCompile("^(flood-|shirkers-|bars-grow|changes-|los[st]|challenges-are-made|dead-are-not-spared|splits-flatter-nobody|sound-never-suspended)")
	for _, rule := range untested(play(t, "minute.yaml", 6)) {
		if !optional.MatchString(rule) {
			t.Errorf("the run did not put %s to the test", rule)
		}
	}
}

func TestPromisesHoldWhileTheMeshChanges(t *testing.T) {
	needs(t, play(t, "changes.yaml", 4), "changes-take-force", "copies-stay", "jobs-reach-verdict", "good-providers-pass", "droppers-fail", "pay-is-settled")
}

func TestOneWaySplitsFailNoGoodProvider(t *testing.T) {
	needs(t, play(t, "one-way.yaml", 4), "good-providers-pass")
}

func TestStarvedAuditorsFailNoGoodProvider(t *testing.T) {
	needs(t, play(t, "starved.yaml", 4), "good-providers-pass")
}

// needs fails a run that had no case for some rules, and so shows nothing.
func needs(t *testing.T, report string, rules ...string) {
	t.Helper()
	for _, rule := range untested(report) {
		if slices.Contains(rules, rule) {
			t.Errorf("the run did not put %s to the test", rule)
		}
	}
}
