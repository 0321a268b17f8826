package provider

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// The old folder stays noted as a duplicate's, and looks like one on an unplugged disk.
//
// Known issue (harm): After hashed data has moved to another disk and been hashed again, a file that is deleted
// is only unavailable, and its loss is not admitted.
// To avoid it: Run `provider accept-loss` on the old folder after the move.
func TestKnownBugDataThatMovedToAnotherDiskIsNeverAdmittedLost(t *testing.T) {
	d, data := start(t, nil), randomBytes(1, 50_000)
	old := d.hashBeside(data)
	moved := d.hashBeside(data)
	check(t, os.RemoveAll(filepath.Dir(old)))
	check(t, os.Remove(moved))
	d.settle(data)
	knownbug.Expect(t, d.lost(data) != "lost", "the copy is %s", d.lost(data))
}
