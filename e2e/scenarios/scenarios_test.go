//go:build e2e

// Package scenarios runs the laboratory's one-minute scenarios as a user would.
package scenarios

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/auditmesh/auditmesh/e2e/pace"
	"github.com/auditmesh/auditmesh/e2e/stage"
	"github.com/auditmesh/auditmesh/internal/lab/grade"
)

// Scenarios run side by side, so each gets a range of ports of its own.
const portsPerRun = 1000

var runs atomic.Int32

// run runs a scenario, and fails the test if a promise broke. With fewer than
// the given cores, which is about twice what it keeps busy, it runs slower.
func run(t *testing.T, name string, cores int) grade.Report {
	t.Helper()
	pace.Reserve(t, cores)
	dir := t.TempDir()
	port := fmt.Sprint("--port=", 10_000+portsPerRun*runs.Add(1))
	meshlab := stage.Build(t, "meshlab")
	output, err := exec.Command(meshlab, "run", filepath.Join("../../scenarios", name), "--out", dir, port, pace.Flag(cores)).CombinedOutput()
	if t.Logf("%s", output); err != nil {
		t.Fatal(err)
	}
	var report grade.Report
	data, err := os.ReadFile(filepath.Join(dir, "report.json"))
	if err == nil {
		err = json.Unmarshal(data, &report)
	}
	if err != nil {
		t.Fatal(err)
	}
	if report.GoodProvidersFailed != 0 || report.OutcomesGenerated {
		t.Errorf("%d good providers failed; outcomes generated: %v", report.GoodProvidersFailed, report.OutcomesGenerated)
	}
	return report
}

func wantFailed(t *testing.T, epoch grade.Epoch, want map[string]int) {
	t.Helper()
	for group, n := range want {
		if got := epoch.FailedByGroup[group]; got != n {
			t.Errorf("epoch %d failed %d providers of group %s, want %d", epoch.Epoch, got, group, n)
		}
	}
}

func TestColludersCannotCoverForProviders(t *testing.T) {
	report := run(t, "colluders.yaml", 24)
	if report.EpochsFinalized != 2 {
		t.Fatalf("%d epochs are final, want 2", report.EpochsFinalized)
	}
	for _, epoch := range report.Epochs {
		wantFailed(t, epoch, map[string]int{"shy": 100, "rest": 0})
	}
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	report := run(t, "faults.yaml", 8)
	if report.EpochsFinalized != 7 {
		t.Fatalf("%d epochs are final, want 7", report.EpochsFinalized)
	}
	for _, epoch := range report.Epochs {
		wantFailed(t, epoch, map[string]int{"dead": 5, "rest": 0})
		if epoch.Receipts == 0 {
			t.Errorf("epoch %d has no receipt, so promise 2 was not put to the test", epoch.Epoch)
		}
	}
}

func TestLiarsCannotBendTheVerdict(t *testing.T) {
	report := run(t, "attacks.yaml", 24)
	if report.EpochsFinalized != 4 {
		t.Fatalf("%d epochs are final, want 4", report.EpochsFinalized)
	}
	wantFailed(t, report.Epochs[1], map[string]int{"outage": 8, "blinking": 4})
	last := report.Epochs[3]
	wantFailed(t, last, map[string]int{"shy": 8, "picky": 4, "flaky": 8, "slow": 4, "replaying": 2, "victims": 0, "newcomers": 0, "rest": 0})
	if last.FailedCopies == 0 || last.Cheats < 2 || last.LiarsWeight > 0.15 {
		t.Errorf("%d lost copies and %d cheats were found, and liars kept %.2f of the weight", last.FailedCopies, last.Cheats, last.LiarsWeight)
	}
}

func TestProvidersThatDropReadsFailAndOthersPass(t *testing.T) {
	report := run(t, "drops.yaml", 2)
	if report.EpochsFinalized != 3 {
		t.Fatalf("%d epochs are final, want 3", report.EpochsFinalized)
	}
	for _, epoch := range report.Epochs {
		wantFailed(t, epoch, map[string]int{"dropping": 3, "sly": 3, "mute": 3, "flaky": 0, "rest": 0})
	}
	wantFailed(t, report.Epochs[1], map[string]int{"closed": 2})
}

func TestLiarsCannotBendTheBulletins(t *testing.T) {
	report := run(t, "bulletins.yaml", 2)
	if report.EpochsFinalized != 1 || report.Epochs[0].Unverified != 0 || report.Whole.ExtraPercent != 0 {
		t.Fatal("the skipped epoch left unverified providers, or challenges to make up")
	}
	for name, group := range report.Groups {
		want := 0
		if strings.HasPrefix(name, "bad/") {
			want = group.Providers
		}
		if group.Suspended != want {
			t.Errorf("%d providers of group %s were suspended, want %d", group.Suspended, name, want)
		}
	}
	if report.Whole.NoBulletin == report.Whole.Reads || report.Requests["new"].Done == 0 {
		t.Error("no read had a bulletin, or no client was new, so promise 8 was not put to the test")
	}
}
