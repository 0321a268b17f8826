package cli

import (
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

// holdingMesh has seven auditors and three providers, under the last rules that hold pay for storage.
func holdingMesh(t *testing.T, items []catalog.Item) *catalogtest.Mesh {
	founders := meshtest.New(7)
	founders.Genesis.Charter.Params.Rules = 6
	return catalogtest.Found(t, founders, catalogtest.Providers(3), items)
}

func TestRewardsTellsHeldPayFromWhatNobodyEarned(t *testing.T) {
	m := publishtest.New(t, holdingMesh(t, catalogtest.Items(1, 3, 3)))
	server := httptest.NewServer(m.Handler())
	defer server.Close()
	m.Close(publishtest.Epoch{})
	m.Close(publishtest.Epoch{Silent: []mesh.AuditorID{4, 5, 6}})
	code, out := try(t, "rewards", "--budget", "300", "--from", "2", "--to", "2",
		"--genesis", filepath.Join(m.Root, layout.Genesis), "--state", t.TempDir(), "--server", server.URL, "--only")
	if code != 0 || !strings.Contains(out, "240 is held") {
		t.Fatalf("it exits with %d:\n%s", code, out)
	}
	if !strings.Contains(out, "of which 240 is held and nobody earned 60.") {
		t.Errorf("it says %q", out)
	}
}
