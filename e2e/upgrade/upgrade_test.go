//go:build e2e

package upgrade

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/mesh/rules"
)

// The recorded mesh has the auditors a0 to a4, of which the last joined later, and the
// providers p0 to p3. p0 has lost a copy, and p3 serves one through a link.
const auditors, providers = 5, 4

type verdict struct {
	Epoch int
	Root  string
}

type file struct {
	Path, ID string
	Size     int
}

// The recorded meshes share their addresses, so they run one after another.
func TestAMeshOfEachReleaseComesThroughTheUpgrade(t *testing.T) {
	for _, release := range []string{"first-release", "928f8b1", "840c2e0", "1cde446b", lastRelease} {
		t.Run(release, func(t *testing.T) { carriesOn(newSite(t, "testdata/"+release+".tar.gz")) })
	}
}

func carriesOn(s *site) {
	var last verdict
	s.check(json.Unmarshal([]byte(s.said("verdict.json")), &last))
	s.opensWithNothingRunning(last)

	for i := range providers {
		s.startProvider(i)
	}
	for i := range auditors {
		s.startAuditor(i)
	}
	s.restartMesh()
	s.until("every auditor reports under the old rules", func() bool { return s.latest() > last.Epoch+1 && s.allReport() })
	s.keepsWhatWasStored(last)

	if code, _, stderr := s.try("archive", "params", "cheat_epochs=25"); code == 0 || !strings.Contains(stderr, "archive upgrade") {
		s.Errorf("an edit before the upgrade exited with %d:\n%s", code, stderr)
	}
	if _, absent := os.Stat(s.path("archive/manifest-stored.json")); absent == nil { // the first release stored none
		if got := s.recovered("before"); !slices.Equal(got, s.files()) {
			s.Errorf("the stored manifest gives %v, want %v", got, s.files())
		}
	}
	names, history := s.run("archive", "files", "--all", "--json"), s.history("archive")

	s.underLoad(func() {
		s.upgradesThoughKilled()
		s.unconfirmed = !s.stamped // only the last release recorded what each import speaks for
		s.until("a verdict is under the newest rules", func() bool { return s.rules() == rules.Newest })
		switched := s.latest()
		s.until("every auditor reports under them", func() bool { return s.latest() > switched && s.allReport() })
	})
	if hidden := ask[struct{ Moved int }](s, "provider", "hide-uploads", "--dir", "p1"); hidden.Moved == 0 || hidden.Moved > len(s.stored("p1")) {
		s.Errorf("%d of the release's uploads were moved", hidden.Moved)
	}
	s.keepsWhatWasStored(last)
	s.until("the provider that lost a copy passes on the rest", func() bool {
		row := ask[struct {
			Provider struct {
				Standing    string
				Share, Lost int
			}
		}](s, "show", "provider", "p0").Provider
		return row.Standing == "passing" && row.Share > 0 && row.Lost == 1
	})
	s.until("a quorum signs bulletins", func() bool {
		code, _, _ := s.try("show", "bulletin")
		return code == 0
	})
	s.run("repair")
	s.until("the loss is repaired", func() bool {
		code, _, _ := s.try("repair", "list")
		return code == 0 && s.allReport()
	})
	s.verdictsCheck()
	s.keepsItsNames(names)
	s.keepsItsHistory(history)
}

// upgradesThoughKilled kills the command later and later, until a run gets to its end.
func (s *site) upgradesThoughKilled() {
	s.run("archive", "upgrade", "--dry-run")
	for lifetime := 20 * time.Millisecond; lifetime < patience; lifetime += lifetime / 4 {
		cmd := s.command("archive", "upgrade")
		var output strings.Builder
		cmd.Stdout, cmd.Stderr = &output, &output
		s.check(cmd.Start())
		killing := time.AfterFunc(lifetime, func() { _ = cmd.Process.Kill() }) // it may have ended
		err := cmd.Wait()
		killing.Stop()
		if cmd.ProcessState.Exited() {
			s.Logf("a run that had %v said:\n%s", lifetime, &output)
			s.check(err)
			return
		}
	}
	s.Fatal("the upgrade never ended")
}

// verdictsCheck recomputes every verdict in Go, and checks each in TypeScript.
func (s *site) verdictsCheck() {
	for epoch := range s.latest() {
		s.run("verify", "--epoch", strconv.Itoa(epoch+1))
	}
	s.checksInTypeScript("http://" + subnet + "10:28401")
}

func (s *site) startProvider(i int, flags ...string) (stop func()) {
	name := fmt.Sprint("p", i)
	return s.start(append([]string{"provider", "serve", "--dir", name, "--key", name + ".key", "--jobs", "1", "--listen", fmt.Sprint(subnet, 20+i, ":28500")}, flags...)...)
}

func (s *site) startAuditor(i int) (stop func()) {
	name, host := fmt.Sprint("a", i), fmt.Sprint(subnet, 10+i)
	return s.start("auditor", "--data-dir", name, "--key", name+".key", "--peer-listen", host+":28400", "--listen", host+":28401")
}

// restartMesh requires a plain submit to do, unless the last verdict was over two epochs
// overdue before the auditors had started, or their stamps show that the folders are unpacked copies. Only then does it take the changelog's step.
func (s *site) restartMesh() {
	var final client.Epoch
	for i := range auditors {
		s.until("every auditor has read its folder", func() bool {
			var status struct {
				Phase string       `json:"phase"`
				Final client.Epoch `json:"final_epoch"`
			}
			_, out, _ := s.try("status", fmt.Sprint("http://", subnet, 10+i, ":28401"), "--json")
			started := json.Unmarshal([]byte(out), &status) == nil && status.Phase != "" && status.Phase != "stopped"
			final = max(final, status.Final)
			return started
		})
	}
	recentUntil := must(client.LoadGenesis(s.path("genesis.json"))).Schedule.Cutoff(final + 3)
	if s.stamped || time.Now().Add(-time.Duration(s.behind)*time.Second).After(recentUntil) {
		s.run("archive", "vouch", "--epoch", fmt.Sprint(final))
	}
	s.run("archive", "submit")
}

// keepsItsNames checks that the names are as before the upgrade, also in a folder that is recovered from the mesh.
func (s *site) keepsItsNames(before string) {
	s.run("archive", "place", "--copies", "3")
	if after := s.run("archive", "files", "--all", "--json"); after != before {
		s.Errorf("the names were\n%s\nand are\n%s", before, after)
	}
	if got := s.recovered("after"); !slices.Equal(got, s.files()) {
		s.Errorf("the stored names give %v, want %v", got, s.files())
	}
	s.restores("after")
}

// recovered makes a new folder from what the mesh has, and returns its files.
func (s *site) recovered(folder string) []file {
	s.run("archive", "recover", "--archive", folder, "--genesis", "genesis.json", "--archive-secret", "archive/archive.key")
	return ask[[]file](s, "archive", "files", "--archive", folder)
}

// restores checks that an archive's folder gives back the tree that the release imported.
func (s *site) restores(folder string) {
	s.Helper()
	target := filepath.Join(s.TempDir(), "restored")
	code, _, stderr := s.try("restore", filepath.Join(s.recordedIn, "files"), target, "--archive", folder)
	if unconfirmed := code == 3 && strings.Contains(stderr, "archive confirm"); unconfirmed != s.unconfirmed || code != 0 && !unconfirmed {
		s.Fatalf("restore exited with %d:\n%s", code, stderr)
	}
	s.tool(s.dir, "diff", "-r", "files", target)
}

func (s *site) latest() int { return ask[verdict](s, "verdict").Epoch }

// rules returns the version of the rules that the latest verdict is under.
func (s *site) rules() uint64 {
	c := must(client.New(must(client.LoadGenesis(s.path("genesis.json"))), client.Options{
		StateDir: s.TempDir(),
		Allow:    []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")},
		Now:      func() time.Time { return time.Now().Add(-time.Duration(s.behind) * time.Second) },
	}))
	defer c.Close()
	return must(c.Latest(s.Context())).Charter().Params.Rules
}

// allReport reports whether the latest verdict has batches of every auditor.
func (s *site) allReport() bool {
	for i := range auditors {
		if ask[struct{ Auditor struct{ Slots int } }](s, "show", "auditor", fmt.Sprint("a", i)).Auditor.Slots == 0 {
			return false
		}
	}
	return true
}

// opensWithNothingRunning reads the client's state, the archive's folder, an evidence file and the mirror.
func (s *site) opensWithNothingRunning(last verdict) {
	if kept := ask[verdict](s, "verdict"); kept != last {
		s.Errorf("the client had %v, and now has %v", last, kept)
	}
	if now := s.run("archive", "export"); now != s.said("export.csv") {
		s.Errorf("the archive's copies were\n%s\nand now are\n%s", s.said("export.csv"), now)
	}
	if now := ask[[]file](s, "archive", "files"); !slices.Equal(now, s.files()) {
		s.Errorf("the archive's files were %v, and now are %v", s.files(), now)
	}
	s.run("check", "said/evidence.json")

	mirror := httptest.NewServer(http.FileServer(http.Dir(s.path("mirror"))))
	defer mirror.Close()
	for epoch := range last.Epoch {
		s.run("verify", "--epoch", strconv.Itoa(epoch+1), "--server", mirror.URL, "--only")
	}
	s.checksInTypeScript(mirror.URL)
}

func (s *site) files() (files []file) {
	s.check(json.Unmarshal([]byte(s.said("files.json")), &files))
	return files
}

// original returns the bytes of a file that the release imported.
func (s *site) original(f file) []byte {
	return must(os.ReadFile(strings.Replace(f.Path, s.recordedIn, s.dir, 1)))
}

// keepsWhatWasStored reads the auditors' and the providers' folders through the running mesh.
func (s *site) keepsWhatWasStored(last verdict) {
	for i := range auditors {
		server := fmt.Sprint("http://", subnet, 10+i, ":28401")
		paid := s.run("rewards", "--budget", "700.00", "--from", "1", "--to", strconv.Itoa(last.Epoch), "--csv", "--server", server, "--only")
		if paid != s.said("rewards.csv") {
			s.Errorf("the pay was\n%s\nand by auditor %d now is\n%s", s.said("rewards.csv"), i, paid)
		}
	}
	for _, f := range s.files() {
		s.run("get", f.ID, "-o", "got")
		if string(must(os.ReadFile(s.path("got")))) != string(s.original(f)) {
			s.Errorf("%s came back changed", f.Path)
		}
		s.check(os.Remove(s.path("got")))
	}
	s.restores("archive")
	for i := 1; i < providers; i++ {
		s.run("provider", "check", fmt.Sprint("p", i), "--full")
	}
	if explained := s.run("show", "item", strings.TrimSpace(s.said("lost"))); !strings.Contains(explained, "lost") {
		s.Errorf("the lost copy is forgotten:\n%s", explained)
	}
	s.run("provider", "hash", "own", "--dir", "p3", "--name", "p3", "--inventory", "p3.csv")
	s.run("mirror", "mirror")
}

// checksInTypeScript has the second verifier open every table and input set that a server has.
func (s *site) checksInTypeScript(server string) {
	s.Helper()
	s.tool("../../web", "npx", "--no", "tsx", must(filepath.Abs("testdata/verify.mts")), server, s.path("genesis.json"), s.TempDir())
}
