//go:build e2e && linux

package install

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestEachAlertFiresOnItsFaultAndNoOther(t *testing.T) {
	run(t, "testdata", nil, "promtool", "test", "rules", "alerts.yaml", "archive-alerts.yaml")
}

// systemd only warns of a setting that it does not know, so any output is a fault.
func TestSystemdAcceptsTheUnits(t *testing.T) {
	for _, name := range []string{"auditmesh-auditor.service", "auditmesh-gateway.service", "auditmesh-provider.service", "auditmesh-relay.service", "auditmesh-repair.service", "auditmesh-reception.service"} {
		text, err := os.ReadFile(filepath.Join(checkout, "deploy", name))
		check(t, err)
		unit := filepath.Join(t.TempDir(), name)
		check(t, os.WriteFile(unit, []byte(strings.ReplaceAll(string(text), "/usr/local/bin/auditmesh", "/bin/true")), 0o644))
		if out, err := exec.Command("systemd-analyze", "verify", unit).CombinedOutput(); err != nil || len(out) > 0 {
			t.Errorf("%s: %v\n%s", name, err, out)
		}
	}
}

func TestTheProvidersUnitServesTheFolderThatTheManualFills(t *testing.T) {
	find := func(file, pattern string) string {
		text, err := os.ReadFile(filepath.Join(checkout, file))
		check(t, err)
		match := regexp.MustCompile(pattern).FindSubmatch(text)
		if match == nil {
			t.Fatalf("%s lacks %s", file, pattern)
		}
		return string(match[1])
	}
	const unit = "deploy/auditmesh-provider.service"
	store, user := find("deploy/provider.yaml", `(?m)^dir: (.*)`), find(unit, `(?m)^User=(.*)`)
	if filled, owned := find("docs/guides/provider.md", `provider serve --dir (\S+)`), find("docs/guides/provider.md", `chown -R `+user+`: (\S+)`); filled != store || owned != store {
		t.Errorf("the unit serves %s, and the manual fills %s and gives its user %s", store, filled, owned)
	}
	if state := "/var/lib" + find(unit, `--state %S(\S+)`); strings.HasPrefix(state, store+"/") || find(unit, `(?m)^ProtectHome=(.*)`) != "read-only" {
		t.Errorf("the state, %s, is inside the store, or /home is hidden", state)
	}
}
