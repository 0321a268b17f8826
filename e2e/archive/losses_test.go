//go:build e2e

package archive

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/content"
)

func TestADaemonOwnsUpPassesOnTheRestAndIsRestored(t *testing.T) {
	s := newSite(t)
	s.kill("p0")
	s.start("p0", ":7500", "provider", "serve", "--dir", "p0", "--key", "p0.key", "--genesis", "archive/genesis.json", "--allow", "127.0.0.0/8")
	s.untilEveryItemHasTwoPassingCopies()
	var file string
	lost := s.items[slices.IndexFunc(s.items, func(id client.ItemID) bool {
		file = s.path("p0", content.ItemPath(id))
		_, err := os.Stat(file)
		return err == nil
	})]
	kept := must(os.ReadFile(file))
	s.check(os.Remove(file))
	s.until("p0 passes on the rest, with no failure", func(_ *client.Verdict, table *client.Table) bool {
		row := table.Providers[0]
		return len(table.Findings) == 1 && table.Findings[0].Lost && table.Findings[0].Item == lost &&
			row.Standing.Passes() && row.BadData == 0 && row.Share > 0
	})
	if log := must(os.ReadFile(s.path("p0.log"))); !bytes.Contains(log, []byte("telling the auditors")) || bytes.Contains(log, []byte("own up to them")) {
		t.Errorf("the daemon did not own up:\n%s", log)
	}
	s.check(os.WriteFile(file+".part", kept, 0o644))
	s.check(os.Rename(file+".part", file))
	s.untilEveryItemHasTwoPassingCopies()
}

// The test plays a forgotten daemon, which has the provider's key and lacks its copies.
func TestAnAdmissionIsDroppedUnlessTheAddressConfirmsIt(t *testing.T) {
	s := newSite(t)
	s.untilEveryItemHasTwoPassingCopies()
	key := must(client.LoadKey(s.path("p0.key")))
	held := slices.DeleteFunc(slices.Clone(s.items), func(id client.ItemID) bool {
		_, err := os.Stat(s.path("p0", content.ItemPath(id)))
		return err != nil
	})
	admitFalsely := func(while string) {
		handed := 0
		s.until("three false admissions are handed over while "+while, func(v *client.Verdict, table *client.Table) bool {
			if slices.ContainsFunc(table.Findings, func(f client.Finding) bool { return f.Lost && f.Confirmers == 0 }) {
				t.Fatalf("while %s, intact copies are admitted: %+v", while, table.Findings)
			}
			if s.client.Admit(t.Context(), v, key, 0, held) == nil {
				handed++
			}
			return handed == 3
		})
	}
	admitFalsely("the provider runs")
	s.kill("p0")
	admitFalsely("the provider is off")
}
