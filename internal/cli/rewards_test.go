package cli

import (
	"net/http/httptest"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

// In epoch 2 three of seven auditors are missing, and two slander provider 0.
// Provider 1 dies unseen, and epoch 3 finds it dead.
func TestCommandsFollowAThinVerdictUntilItsPayIsSettled(t *testing.T) {
	items := catalogtest.Items(1, 3, 3)
	m := publishtest.New(t, catalogtest.New(t, 7, catalogtest.Providers(3), items))
	server := httptest.NewServer(m.Handler())
	defer server.Close()
	flags := []string{"--genesis", filepath.Join(m.Root, layout.Genesis), "--state", t.TempDir(), "--server", server.URL, "--only"}
	expect := func(code int, command string, patterns ...string) {
		t.Helper()
		got, out := try(t, append(strings.Fields(command), flags...)...)
		for _, pattern := range patterns {
			if got != code || !regexp.MustCompile(pattern).MatchString(out) {
				t.Errorf("%s exits with %d, want %d and %q:\n%s", command, got, code, pattern, out)
			}
		}
	}
	silence := func(of mesh.ProviderID, below mesh.AuditorID) func(mesh.AuditorID, mesh.Slot, batch.Target) mesh.Outcome {
		return func(a mesh.AuditorID, _ mesh.Slot, target batch.Target) mesh.Outcome {
			if a < below && target.Provider == of {
				return mesh.NoAnswer
			}
			return mesh.Pass
		}
	}
	const rewards = "rewards --budget 300 --from 2 --to 2"

	m.Close(publishtest.Epoch{})
	m.Close(publishtest.Epoch{Silent: []mesh.AuditorID{4, 5, 6}, Outcome: silence(0, 2)})
	expect(exit.Negative, "verdict", "THIN", "verifies under half")
	expect(0, "show coverage", "0 of 3 verified", `held +80%`)
	expect(0, "show account provider-0", `held +26\.6`, `copies +1\n`)
	expect(0, "show item "+items[0].ID.String(), "2 of its 3 copies pass", `provider-0 +disputed`)
	expect(0, "explain provider-0", "failure is disputed", "pay for this epoch is held")
	expect(0, "explain provider-1", "pass is unverified", "pay for this epoch is held")
	expect(0, rewards, "240 is held", "nobody earned 60")
	expect(0, rewards+" --provider provider-0", "80 is held", "PAYEE\n\n")

	m.Close(publishtest.Epoch{Outcome: silence(1, 7)})
	expect(0, "verdict", `epoch +3`)
	expect(0, rewards, `80 +provider-0\n80 +provider-2\n\n.*nobody earned 140`)
	expect(0, rewards+" --provider provider-0", `PAYEE\n80 +provider-0\n\n`)
	expect(0, rewards+" --provider 1 --csv", `^payee,amount\r\n$`)
	expect(exit.Negative, rewards+" --provider nobody", `provider "nobody"`)
}
