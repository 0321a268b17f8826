//go:build e2e && linux

package install

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestEachAlertFiresOnItsFaultAndNoOther(t *testing.T) {
	run(t, "testdata", nil, "promtool", "test", "rules", "alerts.yaml", "archive-alerts.yaml")
}

// systemd only warns of a setting that it does not know, so any output is a fault.
func TestSystemdAcceptsTheUnits(t *testing.T) {
	for _, name := range []string{"auditmesh-auditor.service", "auditmesh-provider.service", "auditmesh-repair.service"} {
		text, err := os.ReadFile(filepath.Join(checkout, "deploy", name))
		check(t, err)
		unit := filepath.Join(t.TempDir(), name)
		check(t, os.WriteFile(unit, []byte(strings.ReplaceAll(string(text), "/usr/local/bin/auditmesh", "/bin/true")), 0o644))
		if out, err := exec.Command("systemd-analyze", "verify", unit).CombinedOutput(); err != nil || len(out) > 0 {
			t.Errorf("%s: %v\n%s", name, err, out)
		}
	}
}
