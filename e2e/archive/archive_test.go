//go:build e2e

package archive

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/score/arith"
)

func TestRepairRestoresLostCopiesAndADeadProviders(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.untilEveryItemHasTwoPassingCopies()
	s.until("every provider is paid", func(_ *client.Verdict, table *client.Table) bool {
		return !slices.ContainsFunc(table.Providers, func(p client.Provider) bool { return p.Share == 0 })
	})
	s.check(os.RemoveAll(s.path("files")))
	s.run("repair", "list")

	victim := s.items[0]
	holder := s.passing(must(s.client.Latest(t.Context())), victim)[0]
	damaged := bytes.Repeat([]byte{0xff}, 50_000)
	if content.ID(damaged) == victim {
		t.Fatal("the damage would change nothing")
	}
	s.check(os.WriteFile(folderstore.CopyPath(s.path(holder), victim), damaged, 0o644))
	s.until("the copy is unavailable, and its holder passes on the rest", func(_ *client.Verdict, table *client.Table) bool {
		return slices.ContainsFunc(table.Findings, func(f client.Finding) bool { return f.Unavailable && f.Item == victim }) &&
			!slices.ContainsFunc(table.Providers, func(p client.Provider) bool { return p.FailedEpochs > 0 })
	})
	if code, list, _ := s.try("repair", "list", "--patience", "1"); code != 3 || !strings.Contains(list, holder) || strings.Count(list, "\n") != 2 {
		t.Fatalf("the repair list exited with %d:\n%s", code, list)
	}
	before := s.run("archive", "export")
	s.run("repair", "--patience", "1", "--dry-run")
	s.run("repair", "--patience", "1", "--max-bytes", fmt.Sprint(smallestItem(before)-1))
	if s.run("archive", "export") != before {
		t.Fatal("a dry run, or a cap smaller than any item, changed the catalog")
	}
	s.run("repair", "--patience", "1")
	s.untilEveryItemHasTwoPassingCopies()

	s.kill("p3")
	s.until("p3 has failed for three epochs", func(_ *client.Verdict, table *client.Table) bool { return table.Providers[3].FailedEpochs >= 3 })
	s.run("repair")
	s.run("archive", "release", "p3", "--all") // an absent provider's copies stay listed
	s.run("archive", "retire", "p3")
	s.until("p3 is retired", func(_ *client.Verdict, table *client.Table) bool {
		return table.Providers[3].Standing == client.Retired
	})
	table := s.untilEveryItemHasTwoPassingCopies()
	s.run("repair", "list")
	for _, id := range s.items {
		must(s.client.Get(t.Context(), id, io.Discard))
	}
	s.wantExactRewards(table.Epoch)
}

// smallestItem returns the least size in an export, which lists the items of the names too.
func smallestItem(export string) int {
	var sizes []int
	for _, row := range must(csv.NewReader(strings.NewReader(export)).ReadAll())[1:] {
		sizes = append(sizes, must(strconv.Atoi(row[1])))
	}
	return slices.Min(sizes)
}

func (s *site) wantExactRewards(to client.Epoch) {
	rewards := []string{"rewards", "--genesis", "archive/genesis.json", "--budget", "1000.01", "--json", "--from", "1", "--to"}
	var payout struct {
		Unallocated string
		Payments    []struct{ Payee, Amount string }
	}
	s.check(json.Unmarshal([]byte(s.run(append(rewards, fmt.Sprint(to))...)), &payout))
	cents := func(amount string) int { return must(strconv.Atoi(strings.Replace(amount, ".", "", 1))) }
	total := cents(payout.Unallocated)
	for _, p := range payout.Payments {
		total += cents(p.Amount)
	}
	if total != 100_001 || len(payout.Payments) != 4 || payout.Payments[0].Payee != "owner of p0" {
		s.Errorf("%d cents in %+v", total, payout)
	}
	s.refused("gap", append(rewards, fmt.Sprint(to+1000))...)
	for name := range s.running {
		if strings.HasPrefix(name, "a") {
			s.check(os.RemoveAll(s.path(name, "public", "v1", "epochs", "2")))
		}
	}
	s.refused("no verified verdict of epoch 2", append(rewards, fmt.Sprint(to))...)
}

func TestCopiesBeingMadeOrReleasedAreNeverHeldAgainstAProvider(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.untilEveryItemHasTwoPassingCopies()
	s.run("archive", "add", s.providerKeys("p4"))
	s.startProvider("p4")
	s.run("archive", "move", "p0", "--all", "--to", "p4")
	s.run("archive", "params", "copy_epochs=1000")
	// p0 is given an item that it has never had.
	s.check(os.WriteFile(s.path("files", "new"), []byte("new"), 0o644))
	s.run("archive", "import", "files")
	s.run("archive", "assign", "p0", "files/new")
	unblamed := func(table *client.Table) {
		for _, p := range table.Providers {
			if p.BadData+p.Silences > 0 || len(table.Findings) > 0 {
				t.Fatalf("epoch %d: %s is blamed for %d reads; findings: %v", table.Epoch, p.Name, p.BadData+p.Silences, table.Findings)
			}
		}
	}
	added := content.ID([]byte("new"))
	listed := s.until("the catalog has the assigned item", func(v *client.Verdict, table *client.Table) bool {
		unblamed(table)
		it, err := v.Item(t.Context(), added)
		return err == nil && len(it.Holders) == 1
	})
	for _, id := range s.items {
		s.check(os.RemoveAll(folderstore.CopyPath(s.path("p0"), id)))
	}
	s.until("three more epochs have passed", func(_ *client.Verdict, table *client.Table) bool {
		unblamed(table)
		return table.Epoch >= listed.Epoch+3
	})
	s.untilEveryItemHasTwoPassingCopies()
	s.restartWithGenesis("p0") // votes mark no copy of a provider that serves nothing
	s.run("archive", "done", "p0", "--all")
	s.until("the copy that was never made is unavailable", func(_ *client.Verdict, table *client.Table) bool {
		return len(table.Findings) == 1 && table.Findings[0].Unavailable && table.Findings[0].Item == added
	})
}

// change is a parameter that the tests schedule.
const change = "cheat_epochs=7"

func TestARepairGoesAheadOfScheduledParameters(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	absentBytes := s.untilEveryItemHasTwoPassingCopies().Providers[3].PassingBytes
	s.run("archive", "params", change, "--from-epoch", "5000")
	s.kill("p3")
	s.until("p3 has failed", func(_ *client.Verdict, table *client.Table) bool { return table.Providers[3].FailedEpochs >= 1 })
	s.run("repair", "--patience", "1")
	s.untilEveryItemHasTwoPassingCopies()
	if shown := s.run("archive", "show"); !strings.Contains(shown, change+" from epoch 5000") {
		t.Errorf("the repair lost the schedule:\n%s", shown)
	}

	from := s.newest + 8
	s.run("archive", "params", "job_reward_percent=0", "--from-epoch", fmt.Sprint(from))
	s.run("archive", "add", s.providerKeys("p4"))
	s.until("the scheduled epoch has come", func(v *client.Verdict, table *client.Table) bool {
		if (v.Charter().Params.JobRewardPercent == 0) != (table.Epoch >= from) {
			t.Fatalf("epoch %d has the wrong parameters, and the change was for epoch %d", table.Epoch, from)
		}
		if slices.ContainsFunc(table.Providers, func(p client.Provider) bool { return p.Unverified && p.PassingBytes > 0 }) {
			return false // It may earn less than its slice.
		}
		// An absent provider's copies stay listed, so p3 keeps a slice, which nobody earns.
		stored := []uint64{3: absentBytes}
		for i, p := range table.Providers[:3] {
			stored[i] = p.PassingBytes
		}
		unearned := arith.Apportion(table.Seen.Budget, stored)[3]
		if paidInFull := table.Unallocated == table.Seen.Unseen+unearned; paidInFull != (table.Epoch >= from) {
			t.Fatalf("epoch %d leaves %d unallocated, and the change was for epoch %d", table.Epoch, table.Unallocated, from)
		}
		return table.Epoch >= from
	})
}

func TestRosterKeysAndParametersChangeWhileTheMeshRuns(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.untilEveryItemHasTwoPassingCopies()
	s.refused("roster has 3", "archive", "remove", "auditor", "a0")
	s.refused("does not fit in a slot", "archive", "params", "answer_ms=5000")

	s.run("keys", "archive", "--name", "e2e", "--out", "next")
	s.run("archive", "rotate-key", "next.key")
	s.refused("not the archive's current key", "archive", "params", change)
	s.check(os.Rename(s.path("next.key"), s.path("archive", "archive.key")))
	s.run("archive", "params", change, "--from-epoch", fmt.Sprint(must(s.client.Latest(t.Context())).Epoch+6))

	s.run("archive", "add", s.auditorKeys("a4"))
	s.startAuditor("a4")
	s.until("a4 has joined", func(v *client.Verdict, _ *client.Table) bool { return v.RosterSize == 5 })

	// a1 loses its key and its disk. Its new key takes over its seat.
	s.kill("a1")
	s.check(errors.Join(os.Remove(s.path("a1.key")), os.RemoveAll(s.path("a1"))))
	s.run("archive", "update", s.auditorKeys("a1"))
	s.startAuditor("a1")
	s.run("archive", "remove", "auditor", "a0")
	s.until("a0 has left", func(v *client.Verdict, _ *client.Table) bool { return v.RosterSize == 4 })

	// Only a1's new key can now make a quorum.
	s.kill("a0", "a2")
	stopped := s.newest
	s.until("a1, a3 and a4 close epochs", func(v *client.Verdict, _ *client.Table) bool { return v.Epoch > stopped+2 })

	asleep := must(client.New(must(client.LoadGenesis(s.path("archive", "genesis.json"))), client.Options{StateDir: t.TempDir()}))
	if v := must(asleep.Latest(t.Context())); v.Epoch < s.newest {
		t.Errorf("a client that starts from the genesis reached epoch %d of %d", v.Epoch, s.newest)
	}
}
