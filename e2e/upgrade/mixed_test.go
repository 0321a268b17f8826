//go:build e2e

package upgrade

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/mesh/rules"
)

const lastRelease = "581b1067"

// released returns the same site with the program of the last release, built from the project's history.
func (s *site) released() *site {
	if exec.Command("git", "cat-file", "-e", lastRelease).Run() != nil {
		s.Skip("this checkout lacks the history of the last release")
	}
	source := s.TempDir()
	s.tool("../..", "git", "archive", "-o", s.path("released.tar"), lastRelease)
	s.tool(source, "tar", "-xf", s.path("released.tar"))
	s.tool(source, "go", "build", "-trimpath", "-overlay", overlay(), "-o", s.path("released"), "./cmd/auditmesh")
	s.rewind()
	old := *s
	old.program, old.isReleased = s.path("released"), true
	return &old
}

type providerRow struct {
	URL, Standing     string
	Share, Lost, Jobs int
}

func (s *site) provider(name string) providerRow {
	return ask[struct{ Provider providerRow }](s, "show", "provider", name).Provider
}

// stored returns the IDs of the items in a provider's folder.
func (s *site) stored(provider string) (ids []string) {
	for _, path := range append(must(filepath.Glob(s.path(provider+"/v1/items/*/*"))), must(filepath.Glob(s.path(provider+"/v1/items/*/own/*")))...) {
		if _, err := client.ParseItemID(filepath.Base(path)); err == nil {
			ids = append(ids, filepath.Base(path))
		}
	}
	return ids
}

// A mixedMesh is run by the last release, and its operators upgrade one by one. Auditor a4 never does.
// Nor do daemon p2, and the relay that p1 is behind, which the policy does not suggest.
type mixedMesh struct {
	*site
	old   *site
	stops map[string]func()
	// settings is what the last release printed of them.
	settings string
}

const (
	suggestedRelay = subnet + "31:28700"
	tenantsRelay   = subnet + "30:28700"
)

func TestOperatorsUpgradeOneByOneAndSomeNever(t *testing.T) {
	s := newSite(t, "testdata/"+lastRelease+".tar.gz")
	m := &mixedMesh{site: s, old: s.released(), stops: map[string]func(){}}
	m.runsOnTheLastRelease()
	m.refusesUntilAllAreReady()
	m.old.run("get", m.files()[0].ID, "-o", "-", "--state", "old-state")
	m.underLoad(func() {
		m.run("archive", "upgrade", "--remove-auditor", "a4", "--accept-little-room")
		m.until("a verdict is under the newest rules", func() bool { return m.rules() == rules.Newest })
		m.leavesOldProgramsHarmless()
	})
	const newSetting = "give-up          3w\n" // which was fixed at that
	if now := m.printedSettings(); strings.Replace(now, newSetting, "", 1) != m.settings {
		t.Errorf("the settings were\n%s\nand are\n%s", m.settings, now)
	}
	m.verdictsCheck()
}

func (s *site) printedSettings() string {
	return s.run("archive", "policy") + s.run("archive", "invitations", "--json")
}

// runWith starts a party with a program, in place of the one that it ran.
func (m *mixedMesh) runWith(s *site, name string) {
	if stop := m.stops[name]; stop != nil {
		stop()
	}
	switch number, _ := strconv.Atoi(name[1:]); name[0] {
	case 'a':
		m.stops[name] = s.startAuditor(number)
	case 'p':
		m.stops[name] = s.startProvider(number, "--relay", tenantsRelay, "--prune", "--keep", "1s")
	default:
		address := map[string]string{"r0": tenantsRelay, "r1": suggestedRelay}[name]
		m.stops[name] = s.start("relay", "--address", address, "--listen", address, "--state", name)
	}
}

func (m *mixedMesh) runsOnTheLastRelease() {
	old := m.old
	for _, name := range strings.Fields("a0 a1 a2 a3 a4 r0 r1 p0 p1 p2 p3") {
		m.runWith(old, name)
	}
	old.restartMesh()
	var record struct{ Keys struct{ Sign string } }
	m.check(json.Unmarshal(must(os.ReadFile(m.path("p1.json"))), &record))
	relayed := "http://" + tenantsRelay + "/relay/" + record.Keys.Sign
	old.run("archive", "edit-provider", "p1", "--url", relayed)
	old.run("archive", "policy", "--relays", suggestedRelay, "--reception", "http://"+subnet+"32:28800", "--per-payee", "5")
	old.run("archive", "invite", "--uses", "7")
	m.settings = old.printedSettings()

	pruned := m.releaseOneFromP2(old)
	m.until("p1 is behind its relay, and the old daemon has pruned a released copy", func() bool {
		return old.provider("p1").URL == relayed && !slices.Contains(m.stored("p2"), pruned)
	})
}

// releaseOneFromP2 releases the copy of a file that p2 has, and whose other copies are sound.
func (m *mixedMesh) releaseOneFromP2(s *site) (id string) {
	for _, f := range m.files() {
		if slices.Contains(m.stored("p2"), f.ID) && f.ID != strings.TrimSpace(m.said("lost")) {
			s.run("archive", "release", "p2", f.ID, "--force")
			return f.ID
		}
	}
	m.Fatal("p2 has no such file")
	return ""
}

func (m *mixedMesh) refusesUntilAllAreReady() {
	refused := func(flags string, words ...string) {
		m.Helper()
		code, _, stderr := m.try(append([]string{"archive", "upgrade"}, strings.Fields(flags)...)...)
		if code == 0 || slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(stderr, word) }) {
			m.Fatalf("the upgrade exited with %d, and should name %q:\n%s", code, words, stderr)
		}
	}
	refused("", "a0 (earlier release)", suggestedRelay+" (earlier release)", "p1 (earlier release)")
	for _, name := range strings.Fields("a0 p0 a1 p1 a2 p3 a3 r1") {
		m.runWith(m.site, name)
		if name[0] == 'a' {
			restarted := m.latest()
			m.until("old and new auditors close epochs together", func() bool { return m.latest() > restarted+1 && m.allReport() })
		}
	}
	m.old.run("archive", "params", "cheat_epochs=25") // The archive's old program still runs the mesh.
	refused("--accept-little-room", "a4 (earlier release)")
	refused("--remove-auditor a4", "needs 4 upgraded daemons", "p2 (earlier release)")
}

// leavesOldProgramsHarmless checks those that cannot read the new charter.
func (m *mixedMesh) leavesOldProgramsHarmless() {
	m.releaseOneFromP2(m.site)
	held := m.stored("p2")
	m.check(os.MkdirAll(m.path("later"), 0o755))
	for i := range 6 {
		m.check(os.WriteFile(m.path(fmt.Sprint("later/", i)), fmt.Append(nil, "after the switch ", i), 0o644))
	}
	m.run("archive", "import", "later")
	m.run("archive", "place")

	// That is twice as long as it took to prune before the switch.
	for first, last := m.latest(), m.latest(); last < first+8; last++ {
		m.until("there is a further verdict", func() bool { return m.latest() > last })
		for _, name := range []string{"p1", "p2"} {
			if row := m.provider(name); row.Standing != "passing" || row.Share == 0 {
				m.Errorf("%s has %+v", name, row)
			}
		}
		if last == first+2 {
			m.runWith(m.old, "p2")
		}
	}
	if row := m.provider("p2"); row.Jobs > 0 || !slices.Equal(m.stored("p2"), held) {
		m.Errorf("the old daemon ran %d jobs, or had the items %v and has %v", row.Jobs, held, m.stored("p2"))
	}
	f := m.files()[0]
	code, got, warning := m.old.try("get", f.ID, "-o", "-", "--state", "old-state")
	m.Logf("an old client said %q", warning)
	if code != 0 || got != string(m.original(f)) || !strings.Contains(warning, "warning") {
		m.Errorf("an old client exited with %d after %d of %d bytes", code, len(got), f.Size)
	}
	if code, _, _ := m.old.try("archive", "params", "cheat_epochs=26"); code == 0 {
		m.Error("the old program signed a change after the switch")
	}
}
