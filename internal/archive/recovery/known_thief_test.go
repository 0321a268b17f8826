package recovery_test

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/recovery"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// Known issue (harm): If a thief of the archive's key signs first, the service fetches those changes into the owner's folder. The owner can then no longer rotate the key and found the mesh anew, or does so without the items that the thief dropped.
// To avoid it: Keep backups of the archive's folder, and take those steps in one from before the theft.
func TestKnownBugTheServiceFetchesAThiefsChanges(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFounded(t)
	thief := must(f.RecoverWith(f.Secret))
	defer thief.Close()
	check(t, thief.RotateKey(keys.Generate()))
	must(deliver.Submit(t.Context(), thief))
	check(t, f.Close())
	must(recovery.CatchUp(t.Context(), f.Archive, nil))
	if err := f.RotateKey(keys.Generate()); err != nil {
		t.Skip("the owner cannot rotate the key: ", err)
	}
	t.Fatal("the bug is gone")
}
