package provider

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

func TestDataThatMovedToAnotherDiskIsAdmittedLostWhenDeleted(t *testing.T) {
	d, data := start(t, nil), randomBytes(1, 50_000)
	old := d.hashBeside(data)
	moved := d.hashBeside(data)
	check(t, os.RemoveAll(filepath.Dir(old)))
	check(t, os.Remove(moved))
	d.settlesAs("deleted", data, "lost")
}

// The daemon has the same inputs as in TestACopyOnAnAbsentDiskIsNotLostWithADuplicateThatWasHashedLater.
// See journal/limits/disks-that-look-alike.md.
//
// Known issue (harm): After hashed data has moved to another disk and been hashed again, a file that is deleted is only
// unavailable if the old disk was taken out, or the old folder was last hashed by an earlier release or on macOS.
// To avoid it: Run `provider accept-loss` on the old folder after the move.
func TestKnownBugDataWhoseOldDiskWasTakenOutIsNeverAdmittedLost(t *testing.T) {
	d, data := start(t, nil), randomBytes(1, 50_000)
	old, moved := d.hashBeside(data), d.hashBeside(data)
	unplugFolderOf(t, old)
	check(t, os.Remove(moved))
	d.settle(data)
	knownbug.Expect(t, d.lost(data) != "lost", "the copy is %s", d.lost(data))
}
