package auditor

import (
	"path/filepath"
	"testing"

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
