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

// expecting serves a mesh, and returns a function that runs a command on it and checks its status and output.
func expecting(t *testing.T, m *publishtest.Mesh) func(code int, command string, patterns ...string) {
	server := httptest.NewServer(m.Handler())
	t.Cleanup(server.Close)
	flags := []string{"--genesis", filepath.Join(m.Root, layout.Genesis), "--state", t.TempDir(), "--server", server.URL, "--only"}
	return func(code int, command string, patterns ...string) {
		t.Helper()
		got, out := try(t, append(strings.Fields(command), flags...)...)
		for _, pattern := range patterns {
			if got != code || !regexp.MustCompile(pattern).MatchString(out) {
				t.Errorf("%s exits with %d, want %d and %q:\n%s", command, got, code, pattern, out)
			}
		}
	}
}

// In epoch 2 three of seven auditors are missing, and two slander provider 0.
// Provider 1 dies unseen, and epoch 3 finds it dead.
func TestCommandsFollowAThinVerdictUntilItsPayIsSettled(t *testing.T) {
	items := catalogtest.Items(1, 3, 3)
	m := publishtest.New(t, holdingMesh(t, items))
	expect := expecting(t, m)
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

// In epoch 2 the auditors ask nothing in two slots, and provider 0 returns two slots after them. Nobody sees epoch 3.
func TestCommandsShowWhatWasSeenAndWhatIsSpread(t *testing.T) {
	m := publishtest.New(t, catalogtest.New(t, 7, catalogtest.Providers(3), catalogtest.Items(1, 3, 3)))
	expect := expecting(t, m)
	m.Close(publishtest.Epoch{})
	m.Close(publishtest.Epoch{Outcome: func(_ mesh.AuditorID, slot mesh.Slot, target batch.Target) mesh.Outcome {
		switch {
		case slot < 2:
			return mesh.NotAsked
		case slot < 4 && target.Provider == 0:
			return mesh.NoAnswer
		}
		return mesh.Pass
	}})
	expect(0, "show account provider-0", `slots seen +8\n`, `challenges served +75%`)
	expect(0, "explain provider-0", "failure is disputed", `earns 75\.0% of its full pay`, `saw 2 of the 10 slots \(0, 1\)`)
	expect(0, "rewards --budget 300 --from 2 --to 2", `60 +provider-0\n80 +provider-1\n`, "of which nobody earned 80", "Of the payments, 4[34] is for slots")

	m.Close(publishtest.Epoch{Silent: []mesh.AuditorID{4, 5, 6}})
	expect(0, "rewards --budget 300 --from 3 --to 3", "PAYEE\n\n", "nobody earned 300", "saw none of the slots")
	expect(0, "rewards --budget 900.0 --from 1 --to 3", `213\.3 +provider-0\n240\.0 +provider-1\n`)
	expect(0, "rewards --budget 900.0 --from 1 --to 3 --provider provider-0", `PAYEE\n213\.3 +provider-0\n`)
}
