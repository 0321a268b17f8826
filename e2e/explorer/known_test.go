//go:build e2e

package explorer

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish/explorer"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// visit opens an address of the mesh's explorer, and returns what a visit of known.test.ts saw there.
func visit(t *testing.T, m *publishtest.Mesh, address, name string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), "node", "--import", "tsx", "explorer/browser/known.test.ts")
	cmd.Dir, cmd.Env = "../../web", append(os.Environ(), "VISIT="+name, "PAGE="+serve(t, withPage(m.Handler()))+explorer.Path+address)
	out, err := cmd.CombinedOutput()
	seen := regexp.MustCompile(`seen: (.+)`).FindSubmatch(out)
	if err != nil || seen == nil {
		t.Fatalf("%v: %s", err, out)
	}
	return string(seen[1])
}

// outageMesh has one verdict, which fails provider 0. A bulletin that builds on it has the given entries.
func outageMesh(t *testing.T, entries ...bulletin.Entry) *publishtest.Mesh {
	m := publishtest.New(t, catalogtest.Found(t, onSchedule(4, 1), catalogtest.Providers(4), catalogtest.Items(8, 4, 2)))
	m.Close(publishtest.Epoch{Outcome: func(_ mesh.AuditorID, _ mesh.Slot, target batch.Target) mesh.Outcome {
		if target.Provider == 0 {
			return mesh.NoAnswer
		}
		return mesh.Pass
	}})
	m.Published.Bulletins.Post(m.Bulletin(time.Now(), entries...))
	return m
}

// Known issue (harm): The explorer's list of providers shows a suspended one as "passing".
// To avoid it: Look at the overview, or at that provider's page.
func TestKnownBugTheListShowsASuspendedProviderAsPassing(t *testing.T) {
	row := visit(t, outageMesh(t, bulletin.Entry{Provider: 1, Reason: bulletin.Down}), "", "provider's row")
	knownbug.Expect(t, !regexp.MustCompile(`(?i)suspended|down`).MatchString(row), "its row is %q", row)
}

// A bulletin lists no provider as down that its verdict has failed.
//
// Known issue (harm): As soon as a verdict fails a provider that is still down, the explorer's overview says under
// "Suspended now" that there is none.
func TestKnownBugTheOverviewHasNobodySuspendedWhileAFailedProviderIsDown(t *testing.T) {
	text := visit(t, outageMesh(t), "", "suspensions")
	knownbug.Expect(t, strings.Contains(text, "No provider") && !strings.Contains(text, "fail"), "it says %q", text)
}

// Known issue (harm): At an old epoch, the explorer shows pay as held that later verdicts have settled. So it differs
// from the `rewards` command that it prints beside it.
// To avoid it: Go by the command.
func TestKnownBugAnOldEpochShowsSettledPayAsHeld(t *testing.T) {
	m := settlingMesh(t)
	c, err := client.New(m.Genesis, client.Options{StateDir: t.TempDir(), Servers: []string{serve(t, m.Handler())}, OnlyServers: true})
	check(t, err)
	defer c.Close()
	if earned, err := c.Earnings(t.Context(), 1, 1, 2); err != nil || earned.Held > 0 {
		t.Fatalf("the command has %+v, %v", earned, err)
	}
	text := visit(t, m, "#/providers/1?epoch=2", "earnings")
	knownbug.Expect(t, strings.Contains(text, "is held until"), "it says %q", text)
}

// Known issue (harm): After it has refused a fingerprint, the explorer still shows the green "Pinned: It matches the
// fingerprint that you gave". And it labels a wrong fingerprint in a link as "Pinned".
func TestKnownBugAWrongFingerprintIsCalledPinned(t *testing.T) {
	m, wrong := outageMesh(t), strings.Repeat("0", 64)
	t.Run("typed", func(t *testing.T) {
		text := visit(t, m, "?mesh="+m.Genesis.ID().String()+"#/fingerprint", "refused fingerprint")
		knownbug.Expect(t, strings.Contains(text, "It matches the fingerprint that you gave"), "it says %q", text)
	})
	t.Run("in a link", func(t *testing.T) {
		text := visit(t, m, "?mesh="+wrong, "fingerprints")
		knownbug.Expect(t, strings.Contains(text, "Pinned "+wrong), "it says %q", text)
	})
}

// Known issue (delay): If `?server=` is not a URL, the explorer shows the browser's raw error, which does not say what to correct.
func TestKnownBugAServerThatIsNoURLGivesARawError(t *testing.T) {
	text := visit(t, outageMesh(t), "?server=nonsense", "notice")
	knownbug.Expect(t, strings.Contains(text, "Failed to construct"), "it says %q", text)
}
