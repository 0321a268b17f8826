package auditor_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/auditor"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/publish"
	"github.com/auditmesh/auditmesh/internal/publish/mirror"
)

// The auditor has no verdict yet, and nothing is beside its folder, as through a bind mount.
func TestAMirrorRefusesAnAuditorsFolder(t *testing.T) {
	g, data, link := meshtest.New(4).Genesis, t.TempDir(), filepath.Join(t.TempDir(), "www")
	public := filepath.Join(data, auditor.PublicDir)
	_, err := publish.OpenAt(public, g, 0, 0)
	if err := errors.Join(err, os.Symlink(public, link)); err != nil {
		t.Fatal(err)
	}
	for root, refused := range map[string]bool{public: true, link: true, filepath.Join(data, "mirror"): false} {
		if _, err := mirror.Open(root, g, time.Hour, remote.New(g, remote.Options{})); (err != nil) != refused || refused && !strings.Contains(err.Error(), "an auditor's") {
			t.Errorf("%s: %v", root, err)
		}
	}
}
