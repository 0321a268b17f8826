//go:build e2e

package archive

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/client"
)

func TestAStolenAuditorKeyLosesItsSeat(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.untilEveryItemHasTwoPassingCopies()
	s.check(os.Link(s.path("a1.key"), s.path("thief.key")))
	s.startAuditor("thief")
	s.check(os.Rename(s.path("a1.key"), s.path("former.key")))
	s.run("archive", "update", s.auditorKeys("a1"))
	s.kill("a1")
	s.startAuditor("a1", "--former-key", "former.key")
	s.until("the thief is off the roster", func(*client.Verdict, *client.Table) bool {
		code, _, stderr := s.try("status", "http://"+s.host("thief")+":7401")
		return code == 3 && strings.Contains(stderr, "not on the roster")
	})

	// Only a1's new key can now make a quorum, though the thief still runs.
	s.kill("a0")
	stopped := s.newest
	s.until("a1, a2 and a3 close epochs, and nobody is blamed", func(v *client.Verdict, table *client.Table) bool {
		return v.Epoch > stopped+2 && table.Auditors[1].Slots > 0 && table.Auditors[1].Trust > 0
	})
	s.untilEveryItemHasTwoPassingCopies()
}

func TestAnArchiveThatLostItsKeyStartsAgainAndClientsKeepTheirState(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.untilEveryItemHasTwoPassingCopies()
	s.check(os.Remove(s.path("archive", "archive.key")))
	s.refused("archive.key", "archive", "params", change)
	s.check(os.WriteFile(s.path("copies.csv"), []byte(s.run("archive", "export")), 0o644))
	s.kill("a0", "a1", "a2", "a3")
	last := s.newest

	s.check(os.Rename(s.path("archive"), s.path("old")))
	s.run("archive", "init", "a0.json", "a1.json", "a2.json", "a3.json", "p0.json", "p1.json", "p2.json", "p3.json")
	s.run("archive", "inventory", "copies.csv")
	for i := range 4 {
		s.check(os.RemoveAll(s.path(fmt.Sprint("a", i))))
		s.kill(fmt.Sprint("p", i))
		s.startProvider(fmt.Sprint("p", i))
	}
	s.found([]string{"--first-epoch", fmt.Sprint(last + 100)}, "a0", "a1", "a2", "a3")
	if table := s.untilEveryItemHasTwoPassingCopies(); table.Epoch < last+100 {
		t.Fatalf("epoch %d is of the old mesh", table.Epoch)
	}
	s.run("archive", "place", "--copies", "3")
}

func TestAMeshThatLostItsQuorumIsFoundedAnew(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	last := s.untilEveryItemHasTwoPassingCopies().Epoch
	s.kill("a0", "a1", "a2", "a3")

	// The archive has lost its folder too, all but the key and the genesis.
	s.check(os.RemoveAll(s.path("archive", "catalog")))
	s.check(os.CopyFS(s.path("archive", "catalog"), os.DirFS(s.path("a3", "catalog"))))

	// The new auditors must then take early changes that the genesis's key did not sign.
	s.run("keys", "archive", "--name", "e2e", "--out", "next")
	s.run("archive", "rotate-key", "--no-submit", "next.key")
	s.check(os.Rename(s.path("next.key"), s.path("archive", "archive.key")))

	s.run("archive", "add", "--no-submit", s.auditorKeys("a4"), s.auditorKeys("a5"))
	s.run("archive", "remove", "--no-submit", "auditor", "a0", "a1")
	s.check(errors.Join(os.RemoveAll(s.path("a2")), os.RemoveAll(s.path("a3"))))
	s.found([]string{"--anew"}, "a2", "a3", "a4", "a5")

	// The client keeps its state, which would refuse an epoch that went back.
	s.newest = 0
	s.until("the new mesh has a verdict", func(v *client.Verdict, _ *client.Table) bool {
		if v.Epoch <= last {
			t.Fatalf("epoch %d came after epoch %d", v.Epoch, last)
		}
		return true
	})
	s.untilEveryItemHasTwoPassingCopies()
}
