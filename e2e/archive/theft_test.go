//go:build e2e

package archive

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// newKeyedSite returns a site whose root key is only a phrase in the file "phrase", as in a mesh that is no test.
// It has a working key for each duty, named after that, and daemons that follow the mesh and prune.
func newKeyedSite(t *testing.T) *site {
	s := newSiteOf(t, shape{providers: 5, copies: 2, files: 8, size: 50_000})
	s.check(must(archive.Open(s.path("archive"), "")).ForgetRoot())
	s.check(os.WriteFile(s.path("phrase"), []byte(s.phrase+"\n"), 0o600))
	s.run("archive", "keys", "check-phrase", "--phrase-file", "phrase")
	s.check(os.WriteFile(s.path("other phrase"), []byte(keys.NewPhrase().Text()), 0o600))
	s.refused("another archive", "archive", "keys", "check-phrase", "--phrase-file", "other phrase")
	for i := range 5 {
		name := fmt.Sprint("p", i)
		s.kill(name)
		s.start(name, ":7500", "provider", "serve", "--dir", name, "--key", name+".key", "--genesis", "archive/genesis.json", "--allow", "127.0.0.0/8", "--prune")
	}
	for _, duty := range []string{"service", "depositor", "inspector"} {
		s.run("keys", "archive", "--name", duty, "--out", duty)
		s.refused("needs the archive's root key", "archive", "keys", "add", "--duty", duty, duty+".json")
		s.run("archive", "keys", "add", "--duty", duty, duty+".json", "--phrase-file", "phrase")
	}
	s.untilInForce("archive")
	return s
}

func (s *site) newestChange(folder string) uint64 {
	return must(archive.Open(s.path(folder), "")).Store.Head().Seq
}

func (s *site) untilInForce(folder string) {
	s.Helper()
	change := s.newestChange(folder)
	s.until(fmt.Sprintf("change %d is in force", change), func(v *client.Verdict, _ *client.Table) bool { return v.AuditedVersion() >= change })
	s.until("the daemons know that", func(*client.Verdict, *client.Table) bool { return true })
}

// as returns a command line that works in a folder of its own, with a working key.
func as(duty string, args ...string) []string {
	return append(args, "--archive", duty+"-folder", "--archive-secret", duty+".key")
}

func (s *site) recoverAs(duty string) {
	s.Helper()
	s.run(as(duty, "archive", "recover", "--genesis", "archive/genesis.json")...)
}

func (s *site) metric(name, metric string) string {
	resp, err := http.Get("http://" + s.host(name) + ":7602/metrics") //nolint:noctx // it is on this machine
	s.check(err)
	defer resp.Body.Close()
	_, rest, _ := strings.Cut(string(must(io.ReadAll(resp.Body))), "\n"+metric+" ")
	value, _, _ := strings.Cut(rest, "\n")
	return value
}

func TestEachWorkingKeyDoesItsOwnWorkAndNoOther(t *testing.T) {
	t.Parallel()
	s := newKeyedSite(t)
	s.recoverAs("depositor")
	deposit := []byte("a deposit")
	s.check(os.WriteFile(s.path("files", "deposit"), deposit, 0o644))
	s.run(as("depositor", "archive", "import", "files")...)
	s.run(as("depositor", "archive", "place")...)
	s.run(as("depositor", "archive", "publish", "files")...)
	s.items = append(s.items, content.ID(deposit))
	s.refused("may not drop", as("depositor", "archive", "drop", "--recursive", "files")...)
	s.refused("no right to edit records of wanted copies", as("depositor", "archive", "place", "--copies", "1", "--fewer")...)
	s.refused("no right to add or edit providers", as("depositor", "archive", "edit-provider", "p0", "--payee", "another")...)
	s.refused("needs the archive's root key", as("depositor", "archive", "params", "rerun_percent=20")...)

	s.recoverAs("inspector")
	s.recoverAs("service")
	s.refused("no right to", as("service", "archive", "policy", "--reception", "http://127.0.0.1:1")...)
	s.check(os.Rename(s.path("files"), s.path("originals")))
	s.launch("service", ":7602", as("service", "repair", "--follow", "--metrics", s.host("service")+":7602")...)
	s.untilRunningProvidersHave(2)
	s.kill(s.passing(must(s.client.Latest(t.Context())), s.items[0])[0])
	s.untilRunningProvidersHave(2)
	s.kill("service")
	s.run("archive", "recover", "--archive", "from paper", "--genesis", "archive/genesis.json", "--phrase-file", "phrase")
	s.wantEveryFileToRestore("from paper")
	s.run("archive", "recover")

	s.run("archive", "keys", "limit", "archive", "--providers", "1", "--phrase-file", "phrase")
	s.run("archive", "edit-provider", "p0", "--payee", "first")
	if code, stdout, _ := s.try("archive", "edit-provider", "p1", "--payee", "second"); code == 0 || !strings.Contains(stdout, "over its daily limit") {
		t.Errorf("a change past the daily limit exits with %d, and says %s", code, stdout)
	}
}

// race signs changes with each stolen key that may edit providers, as fast as the auditors take them, until ctx ends.
func (s *site) race(ctx context.Context, racers *sync.WaitGroup) {
	for _, key := range []string{"thief", "service"} {
		racers.Go(func() {
			for round := 0; round < 2000 && wait.For(ctx, 10*time.Millisecond); round++ {
				if code, _, _ := s.try(as(key, "archive", "edit-provider", "p4", "--payee", fmt.Sprint("thief ", round))...); code != 0 {
					s.try(as(key, "archive", "recover")...)
				}
			}
		})
	}
}

func TestTheRootUndoesATheftOfEveryWorkingKey(t *testing.T) {
	t.Parallel()
	s := newKeyedSite(t)
	s.check(os.Rename(s.path("files"), s.path("originals")))
	s.launch("watcher", ":7602", "repair", "--follow", "--metrics", s.host("watcher")+":7602")
	s.untilNothingNeedsRepair("archive")
	copies := s.run("archive", "export")
	last, stored := s.newestChange("archive"), s.storedItems()
	week := time.Now().Add(-8 * 24 * time.Hour)
	for _, path := range stored {
		s.check(os.Chtimes(path, week, week))
	}

	s.check(os.Link(s.path("archive", "archive.key"), s.path("thief.key")))
	s.recoverAs("thief")
	s.refused("needs the archive's root key", as("thief", "archive", "remove", "auditor", "a0")...)
	s.refused("needs the archive's root key", as("thief", "archive", "rotate-key", "depositor.key")...)
	for i := range 5 {
		s.insist(as("thief", "archive", "edit-provider", fmt.Sprint("p", i), "--payee", "thief")...)
	}
	s.untilInForce("thief-folder")
	stolenEpoch := s.newest
	s.insist(as("thief", "archive", "drop", "--recursive", "files")...)
	s.untilInForce("thief-folder")
	for _, id := range s.items {
		if _, err := must(s.client.Latest(t.Context())).Item(t.Context(), id); err == nil {
			t.Fatalf("the thief has not dropped %s", id)
		}
	}
	if dropped := s.metric("watcher", "auditmesh_archive_dropped_items_total"); dropped == "0" || dropped == "" {
		t.Errorf("the metric of the alert is %q", dropped)
	}
	for i := range 5 {
		name := fmt.Sprint("p", i)
		s.run("provider", "prune", name, "--dir", name, "--key", name+".key", "--genesis", "archive/genesis.json")
	}

	s.recoverAs("service")
	racing, stop := context.WithCancel(t.Context())
	var racers sync.WaitGroup
	s.race(racing, &racers)
	defer racers.Wait()
	defer stop()
	raced := must(s.client.Latest(t.Context())).CatalogVersion() + 3
	s.until("the thief wins the races", func(v *client.Verdict, _ *client.Table) bool { return v.CatalogVersion() >= raced })
	t.Log(s.run("archive", "undo", "--after", fmt.Sprint(last), "--all-keys", "--phrase-file", "phrase"))
	if files := s.run("archive", "files"); !strings.Contains(files, s.items[0].String()) {
		t.Errorf("the folder has these files: %s", files)
	}
	s.untilInForce("archive")
	stop()
	racers.Wait()

	if now := s.storedItems(); slices.ContainsFunc(stored, func(path string) bool { return !slices.Contains(now, path) }) {
		t.Errorf("of %d stored files, the providers have %d", len(stored), len(now))
	}
	now := s.run("archive", "export")
	for line := range strings.Lines(copies) {
		if !strings.Contains(now, line) {
			t.Errorf("the catalog lacks %s", line)
		}
	}
	s.untilRunningProvidersHave(2)
	s.wantEveryFileToRestore("archive")
	for _, p := range must(must(s.client.Latest(t.Context())).Table(t.Context())).Providers {
		if p.Payee != "owner of "+p.Name {
			t.Errorf("%s is paid to %q", p.Name, p.Payee)
		}
	}
	s.wantNoPayForTheThief(stolenEpoch)

	s.refused("not the archive's current key", "archive", "drop", s.items[0].String(), "--archive-secret", "thief.key")
	s.kill(s.passing(must(s.client.Latest(t.Context())), s.items[0])[0])
	s.untilRunningProvidersHave(2) // by the service, which has gone over to the new key
}

// insist runs a command again while other folders sign first.
func (s *site) insist(args ...string) {
	s.Helper()
	for range 20 {
		if code, _, _ := s.try(args...); code == 0 {
			return
		}
		s.try(slices.Concat([]string{"archive", "recover"}, args[len(args)-4:])...)
	}
	s.run(args...)
}

// storedItems returns the files of all the providers' copies.
func (s *site) storedItems() []string {
	return must(filepath.Glob(s.path("p?", "v1", "items", "??", "own", "*")))
}

func (s *site) wantNoPayForTheThief(stolen client.Epoch) {
	s.Helper()
	epoch := fmt.Sprint(stolen)
	for _, only := range [][]string{nil, {"--provider", "p0"}} {
		var payout struct{ Payments []struct{ Payee string } }
		said := s.run(append([]string{"rewards", "--genesis", "archive/genesis.json", "--budget", "100.00", "--from", epoch, "--to", epoch, "--json"}, only...)...)
		s.check(json.Unmarshal([]byte(said), &payout))
		if len(payout.Payments) == 0 || strings.Contains(said, "thief") {
			s.Errorf("the pay of epoch %d is %s", stolen, said)
		}
	}
}
