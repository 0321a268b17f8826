//go:build e2e

package archive

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/client"
)

// olderBuild compiles a program that knows only version 1 of the scoring rules.
func (s *site) olderBuild() (program string) {
	const supported = "rules.Known(version)"
	path := must(filepath.Abs("../../internal/score/score.go"))
	source := string(must(os.ReadFile(path)))
	if !strings.Contains(source, supported) {
		s.Fatalf("%s no longer has %q", path, supported)
	}
	s.check(os.WriteFile(s.path("rules.go"), []byte(strings.Replace(source, supported, "version == 1", 1)), 0o644))
	overlay := map[string]any{"Replace": map[string]string{path: s.path("rules.go")}}
	s.check(os.WriteFile(s.path("overlay.json"), must(json.Marshal(overlay)), 0o644))
	if out, err := exec.Command("go", "build", "-overlay", s.path("overlay.json"), "-o", s.path("older"), "../../cmd/auditmesh").CombinedOutput(); err != nil {
		s.Fatalf("%v: %s", err, out)
	}
	return s.path("older")
}

func (s *site) restartWith(program, auditor string) {
	defer func(usual string) { s.program = usual }(s.program)
	s.program = program
	s.kill(auditor)
	s.startAuditor(auditor)
}

func TestOperatorsUpgradeOneByOne(t *testing.T) {
	t.Parallel()
	s := newSite(t, "--param", "rules=1")
	older := s.olderBuild()
	s.restartWith(older, "a2")
	s.restartWith(older, "a3")
	s.untilEveryItemHasTwoPassingCopies()

	s.run("archive", "params", "rules=3", "--from-epoch", "5000")
	s.run("archive", "add", s.providerKeys("p4"))
	s.until("a change has gone ahead of rules that half cannot compute", func(_ *client.Verdict, table *client.Table) bool { return len(table.Providers) == 5 })
	if code, stdout, _ := s.try("status", "http://"+s.host("a3")+":7401"); code != 3 || !strings.Contains(stdout, "upgrade it") {
		t.Errorf("an older build's status exits with %d:\n%s", code, stdout)
	}

	s.run("archive", "params", "rules=3")
	signed := must(s.client.Latest(t.Context())).Epoch
	s.until("verdicts have gone on under the old rules", func(v *client.Verdict, _ *client.Table) bool {
		if v.Charter().Params.Rules != 1 {
			t.Fatal("the new rules took force before a quorum had them")
		}
		return v.Epoch > signed+4
	})

	s.restartWith(s.program, "a2")
	s.until("the new rules are in force", func(v *client.Verdict, _ *client.Table) bool { return v.Charter().Params.Rules == 3 })
	s.run("verify", "--genesis", "archive/genesis.json")

	s.restartWith(s.program, "a3")
	s.kill("a0")
	stopped := s.newest
	s.until("the last to upgrade is part of the quorum", func(v *client.Verdict, _ *client.Table) bool { return v.Epoch > stopped+2 })
}
