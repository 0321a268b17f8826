//go:build e2e

package archive

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// The file has an earlier version in whole copies. Its present one is in a stripe, is published, and is in the caches of a gateway, a runner and the auditors.
func TestAWithdrawnFileIsServedByNobodyAndLeavesEveryDisk(t *testing.T) {
	t.Parallel()
	const genesis, marker = "--genesis=archive/genesis.json", "patient 4711 "
	s := newSiteOf(t, shape{providers: 5, copies: 2, files: 1, size: 20_000}, "--epoch", "2s", "--param", "rerun_percent=100", "--param", "min_runs=300")
	earlier, present, neighbour := bytes.Repeat([]byte(marker+"old\n"), 9000), bytes.Repeat([]byte(marker+"new\n"), 9000), stripetest.Bytes(1, 300_000)
	s.check(os.Mkdir(s.path("study"), 0o755))
	s.check(os.WriteFile(s.path("study", "patients"), earlier, 0o644))
	s.run("archive", "import", "study")
	s.run("archive", "place")
	for name, data := range map[string][]byte{"patients": present, "twin": present, "neighbour": neighbour} {
		s.check(os.WriteFile(s.path("study", name), data, 0o644))
	}
	s.run("archive", "import", "study")
	s.run("archive", "place", "--code", "2-of-4", "--folder", "study")
	s.run("archive", "publish", "study")
	s.run("keys", "provider", "--name", "runner", "--out", "runner", "--url", "http://"+s.host("runner")+":7500", "--runs-jobs")
	s.run("keys", "client", "--name", "lab", "--out", "lab")
	s.run("archive", "add", "runner.json", "lab.json")
	daemons := []string{"p0", "p1", "p2", "p3", "p4", "runner"}
	s.kill(daemons[:5]...)
	serve := func(name string, flags ...string) {
		s.start(name, ":7500", append([]string{"provider", "serve", "--dir", name, "--key", name + ".key", genesis, "--state", name + "-state", "--allow", "127.0.0.0/8", "--jobs", "1"}, flags...)...)
	}
	for _, name := range daemons {
		serve(name)
	}
	s.until("the runner is known", func(*client.Verdict, *client.Table) bool {
		code, _, _ := s.try("archive", "place", "--copies", "6", "--folder", "files")
		return code == 0
	})
	s.start("gateway", ":7900", "gateway", genesis)
	s.check(os.WriteFile(s.path("count.wasm"), job.WordCount, 0o644))
	old, now := content.ID(earlier), content.ID(present)
	runJob := []string{"job", "run", "count.wasm", now.String(), genesis, "--key", "lab.key"}
	having := func(parties ...string) []string { return s.filesWith([]byte(marker), parties...) }
	s.until("the runner and an auditor have the file in their caches", func(*client.Verdict, *client.Table) bool {
		code, _, _ := s.try(runJob...)
		return code == 0 && len(having("a0", "a1", "a2", "a3")) > 0
	})
	atGateway := []string{"/files/study/patients", "/files/study/twin", "/items/" + now.String(), "/items/" + old.String()}
	for _, path := range slices.Concat(atGateway, atGateway, atGateway) {
		s.fetch("gateway", ":7900"+path, "")
	}
	v := must(s.client.Latest(t.Context()))
	copies, shards := []*client.Item{must(v.Item(t.Context(), old))}, must(v.Item(t.Context(), now)).Stripes[0].Shards
	for _, it := range copies {
		s.wantStatus(http.StatusOK, it.ID, it.Holders, 20_000)
	}

	s.refused("--reason", "archive", "withdraw", "study/patients")
	if said := s.run("archive", "withdraw", "study/patients", "--dry-run"); !strings.Contains(said, "twin") || !strings.Contains(said, "2 items, with 3 names") || len(s.run("archive", "withdrawals")) > 0 {
		t.Fatalf("a dry run says:\n%s", said)
	}
	s.withdraw(func(said string) {
		if record := s.run("archive", "withdrawals"); strings.Count(record, "consent revoked") != 2 || !strings.Contains(said, "Readers see the change once") {
			t.Errorf("the first run says:\n%s\nand the record is:\n%s", said, record)
		}
	}, "study/patients", "--reason", "consent revoked")
	signed := regexp.MustCompile(`"seq": ?(\d+)`).FindStringSubmatch(s.run("archive", "withdraw", "study/patients", "--reason", "again", "--json"))[1]
	if said := s.run("archive", "withdrawals"); strings.Count(said, "consent revoked") != 2 || strings.Contains(said, "again") {
		t.Errorf("the record is:\n%s", said)
	}
	s.refused("have been withdrawn", "archive", "import", "study", "--bring-back")

	// No provider may fail for what it no longer serves, and the neighbour is readable throughout.
	untilCalmly := func(what string, done func(*client.Verdict) bool) {
		s.until(what, func(v *client.Verdict, table *client.Table) bool {
			for _, p := range table.Providers {
				if p.Standing.Failed() || len(table.Findings) > 0 {
					t.Fatalf("in verdict %d, %s is %s, and the findings are %v", v.Epoch, p.Name, p.Standing, table.Findings)
				}
			}
			if !bytes.Equal(s.fetch("gateway", ":7900/items/"+content.ID(neighbour).String(), ""), neighbour) || s.run("get", content.ID(neighbour).String(), genesis) != string(neighbour) {
				t.Fatal("the neighbour has other bytes")
			}
			return done(v)
		})
	}
	var last uint64
	must(fmt.Sscan(signed, &last))
	untilCalmly("a verdict has adopted it", func(v *client.Verdict) bool { return v.CatalogVersion() >= last })
	untilCalmly("the next verdict has come", func(*client.Verdict) bool { return true })
	s.wantStatus(http.StatusUnavailableForLegalReasons, old, copies[0].Holders, 20_000)
	for _, path := range atGateway {
		if status := s.status("http://" + s.host("gateway") + ":7900" + path); status != http.StatusNotFound && status != http.StatusGone {
			t.Errorf("the gateway answers %s with %d", path, status)
		}
	}
	if files := having("a0", "a1", "a2", "a3", "runner-state"); len(files) > 0 {
		t.Errorf("the caches still have %v", files)
	}
	s.refused("", runJob...)
	untilCalmly("an epoch has been audited without it", func(v *client.Verdict) bool { return v.AuditedVersion() >= last })
	untilCalmly("the next verdict has come", func(*client.Verdict) bool { return true })
	s.wantStatus(http.StatusUnavailableForLegalReasons, old, copies[0].Holders, 1)
	for _, shard := range shards {
		s.wantStatus(http.StatusUnavailableForLegalReasons, shard.ID, shard.Holders, 1)
	}

	s.kill(daemons...)
	s.kill("a0", "a1", "a2", "a3") // so the daemons have only their own notes
	for _, name := range daemons {
		serve(name, "--prune", "--keep", "0")
	}
	s.wantStatus(http.StatusUnavailableForLegalReasons, old, copies[0].Holders, 1)
	everybody := []string{"a0", "a1", "a2", "a3"}
	for _, name := range everybody {
		s.startAuditor(name)
	}
	for _, name := range daemons {
		everybody = append(everybody, name, name+"-state", name+".log")
	}
	if len(having(everybody...)) < 3 {
		t.Fatalf("before pruning, the search finds only %v", having(everybody...))
	}
	s.until("no disk has the bytes", func(*client.Verdict, *client.Table) bool {
		return len(having(everybody...)) == 0 && !slices.ContainsFunc(shards, func(shard client.Item) bool {
			_, err := os.Stat(s.path(shard.Holders[0].Provider.Name, content.ItemPath(shard.ID)))
			return err == nil
		})
	})
}

// withdraw runs that command until it exits with 0. afterFirst gets the output of the first run.
//
// The old stripe rightly waits while the newest verdict is late, or has verified too few holders. Nothing else may be left undone.
// TestAWithdrawalTakesEveryVersionTwinAndFormerStripeAndNeedsNoAudit allows no wait, since no verdict can be late there.
func (s *site) withdraw(afterFirst func(said string), args ...string) {
	s.Helper()
	const stripeWaits = "auditmesh: the dropped bytes are in no new stripe, but the old ones stay listed until enough holders of the new ones have passed\n"
	for code, waits := 3, 0; code != 0; {
		var said, why string
		mayWait := s.doubtsDuring(func() {
			code, said, why = s.try(append([]string{"archive", "withdraw"}, args...)...)
		})
		if code == 3 {
			s.until("a verdict verifies every provider", verifiesAllInTime)
		}
		if waits++; code != 0 && (code != 3 || !mayWait || waits > 3 || !strings.HasSuffix(why, stripeWaits)) {
			s.Fatalf("withdraw exited with %d:\n%s%s", code, said, why)
		}
		if waits == 1 {
			afterFirst(said)
		}
	}
}

// giveDaemonsTheGenesis restarts the first daemons so that they follow the verdicts, as they must to learn of a takedown.
func (s *site) giveDaemonsTheGenesis(count int) {
	var daemons []string
	for i := range count {
		name := fmt.Sprint("p", i)
		s.kill(name)
		s.start(name, ":7500", "provider", "serve", "--dir", name, "--key", name+".key", "--genesis", "archive/genesis.json", "--state", name+"-state", "--allow", "127.0.0.0/8")
		daemons = append(daemons, name)
	}
	s.until("the daemons have a verdict", func(*client.Verdict, *client.Table) bool {
		return !slices.ContainsFunc(daemons, func(name string) bool { return s.status("http://"+s.host(name)+":7500/healthz") != http.StatusOK })
	})
	// Auditors may have found them down meanwhile, and a daemon that has failed gets no shards.
	whole := must(s.client.Latest(s.Context())).Epoch + 2
	s.until("the daemons have been up for an epoch", func(v *client.Verdict, table *client.Table) bool {
		return v.Epoch >= whole && !slices.ContainsFunc(table.Providers, func(p verdict.ProviderRow) bool { return p.FailedEpochs > 0 })
	})
}

// A takedown that was signed and not sent is what a killed command leaves.
func TestATakedownThatLosesARaceIsNotForgotten(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	s.giveDaemonsTheGenesis(4)
	s.check(os.CopyFS(s.path("other"), os.DirFS(s.path("archive"))))
	withdraw := []string{"archive", "withdraw", "files/1", "--reason", "why"}
	s.run(append(withdraw, "--no-submit")...)
	s.run("archive", "edit-provider", "--archive", "other", "p0", "--payee", "another")
	for range 2 {
		s.refused("a takedown was interrupted or set aside", "archive", "place")
	}
	if strings.Contains(s.run("archive", "export"), s.items[1].String()) {
		t.Error("the item has lost its name, and is still listed")
	}
	s.run(withdraw...)
	s.run("archive", "place")
	if said := s.run("archive", "withdrawals"); !strings.Contains(said, s.items[1].String()) {
		t.Errorf("the record is %q", said)
	}
}

// filesWith returns the files under some paths that contain some bytes.
func (s *site) filesWith(secret []byte, paths ...string) (found []string) {
	for _, root := range paths {
		_ = filepath.WalkDir(s.path(root), func(path string, _ fs.DirEntry, _ error) error { // files come and go
			if data, _ := os.ReadFile(path); bytes.Contains(data, secret) {
				found = append(found, path)
			}
			return nil
		})
	}
	return found
}

func (s *site) status(url string) int {
	answer, err := http.DefaultClient.Do(must(http.NewRequestWithContext(s.Context(), http.MethodGet, url, nil)))
	s.check(err)
	defer answer.Body.Close()
	return answer.StatusCode
}

// wantStatus reads the start of an item from each of some holders.
func (s *site) wantStatus(want int, id client.ItemID, holders []client.Holder, length uint64) {
	s.Helper()
	for _, h := range holders {
		if got := s.status(fmt.Sprintf("%s%s%s?offset=0&length=%d", h.Provider.URL, content.SlicePrefix, id, length)); got != want {
			s.Errorf("%s answers a read of %d bytes of %s with %d, want %d", h.Provider.Name, length, id, got, want)
		}
	}
}

func verifiesAllInTime(v *client.Verdict, table *client.Table) bool {
	return !v.Late() && !slices.ContainsFunc(table.Providers, func(p client.Provider) bool { return p.Unverified })
}

// doubtsDuring runs work, and reports whether the newest verdict was meanwhile late, or left a provider unverified.
func (s *site) doubtsDuring(work func()) bool {
	ctx := s.Context()
	doubts := func() bool {
		v := must(s.client.Latest(ctx))
		return !verifiesAllInTime(v, must(v.Table(ctx)))
	}
	working, done := context.WithCancel(ctx)
	defer done()
	seen, before := make(chan bool, 1), doubts()
	go func() {
		found := before
		for !found && wait.For(working, 50*time.Millisecond) {
			found = doubts()
		}
		seen <- found
	}()
	work()
	done()
	return <-seen || doubts()
}
