//go:build e2e

package archive

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
)

// restartWithGenesis lets a daemon follow the mesh, and so make statements.
func (s *site) restartWithGenesis(name string) {
	s.kill(name)
	s.start(name, ":7500", "provider", "serve", "--dir", name, "--key", name+".key", "--genesis", "archive/genesis.json", "--allow", "127.0.0.0/8")
}

func TestADaemonSaysWhatItDoesNotServePassesOnTheRestAndIsRestored(t *testing.T) {
	s := newSite(t)
	s.restartWithGenesis("p0")
	s.untilEveryItemHasTwoPassingCopies()
	var file string
	lost := s.items[slices.IndexFunc(s.items, func(id client.ItemID) bool {
		file = folderstore.CopyPath(s.path("p0"), id)
		_, err := os.Stat(file)
		return err == nil
	})]
	kept := must(os.ReadFile(file))
	s.check(os.Remove(file))
	s.until("p0 passes on the rest, with no failure", func(_ *client.Verdict, table *client.Table) bool {
		row := table.Providers[0]
		return len(table.Findings) == 1 && table.Findings[0].Unavailable && table.Findings[0].Item == lost &&
			row.Standing.Passes() && row.BadData+row.Silences == 0 && row.Share > 0 && len(table.Absences) == 1 && table.Absences[0].Stated != 0
	})
	if log := must(os.ReadFile(s.path("p0.log"))); !bytes.Contains(log, []byte("copies are not served")) || bytes.Contains(log, []byte("cannot check the copies")) {
		t.Errorf("the daemon did not say so:\n%s", log)
	}
	s.check(os.WriteFile(file+".part", kept, 0o644))
	s.check(os.Rename(file+".part", file))
	s.untilEveryItemHasTwoPassingCopies()
}

// A forgotten daemon has the provider's key, and lacks its copies.
func TestAForgottenDaemonCannotSpeakForTheListedOne(t *testing.T) {
	s := newSite(t)
	s.untilEveryItemHasTwoPassingCopies()
	s.check(os.MkdirAll(s.path("forgotten"), 0o755))
	s.run("provider", "accept-loss", "--dir", "forgotten")
	s.start("forgotten", ":7599", "provider", "serve", "--dir", "forgotten", "--state", "forgotten.state", "--key", "p0.key",
		"--genesis", "archive/genesis.json", "--allow", "127.0.0.0/8")
	watch := func(while string) {
		verdicts := 0
		s.until("three verdicts pass its statement over while "+while, func(_ *client.Verdict, table *client.Table) bool {
			if len(table.Absences) > 0 || slices.ContainsFunc(table.Findings, func(f client.Finding) bool { return f.Fails() }) {
				t.Fatalf("while %s, intact copies are listed: %+v", while, table.Findings)
			}
			if bytes.Contains(must(os.ReadFile(s.path("forgotten.log"))), []byte("copies are not served")) {
				verdicts++
			}
			return verdicts == 3
		})
	}
	watch("the provider runs")
	s.kill("p0")
	watch("the provider is off")
}
