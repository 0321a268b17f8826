package auditor

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/publish/explorer"
	"github.com/auditmesh/auditmesh/internal/publish/mirror"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

func TestAMirrorRefusesAnAuditorsFolderThatItHadEnteredFirst(t *testing.T) {
	m, n := shelved(t)
	public := filepath.Join(n.cfg.DataDir, PublicDir)
	must(0, explorer.Write(public))
	must(mirror.Open(public, m.Genesis, 0, n.pool))
	m.Close(publishtest.Epoch{})
	must(n.openShelf())
	if _, err := mirror.Open(public, m.Genesis, 0, n.pool); err == nil {
		t.Error("the mirror takes the folder")
	}
}

func TestAMirrorThatIsFollowingStopsWhenAnAuditorStartsInItsFolder(t *testing.T) {
	m, n := shelved(t)
	n.cfg.DataDir = t.TempDir()
	following := must(mirror.Open(filepath.Join(n.cfg.DataDir, PublicDir), m.Genesis, 0, n.pool))
	must(n.openShelf())
	if _, err := following.Sync(t.Context(), new(verdict.Head)); err == nil || !strings.Contains(err.Error(), "an auditor's") {
		t.Errorf("the mirror goes on: %v", err)
	}
}
