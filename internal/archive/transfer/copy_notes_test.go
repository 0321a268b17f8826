package transfer

import (
	"os"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// Otherwise the folder's owner could never remove a note that root's restore has left.
func TestRootLeavesTheFolderOfNotesToTheArchivesOwner(t *testing.T) {
	a := &archive.Archive{Dir: t.TempDir()}
	if err := os.Chown(a.Dir, 4242, 100); err != nil {
		t.Skip("only root can give a folder away")
	}
	DamageNotes.Write(a, health.Placed{}, 7)
	for _, name := range []string{string(DamageNotes), DamageNotes.name(health.Placed{})} {
		info, err := os.Stat(a.Path(name))
		if err != nil {
			t.Fatal(err)
		}
		if user, _ := osfile.Owner(info); user != 4242 {
			t.Errorf("%s belongs to user %d", name, user)
		}
	}
}
