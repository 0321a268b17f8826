package provider

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// The daemon goes by the name of the file system, on Windows too. Here the test supplies that name.
//
// Known issue (harm): On a Windows pool of disks that presents itself as NTFS, as DrivePool does, the daemon admits
// intact copies as lost while their disk is missing.
// To avoid it: Do not keep the store on such a pool.
func TestKnownBugAPoolThatCallsItselfNTFSAdmitsCopiesOnAMissingDisk(t *testing.T) {
	withDiskMissing := func(kind string) string {
		o := startOwning(t)
		o.mountedAs(kind)
		check(t, os.Rename(o.inStore(content.ItemPath(o.id(0))), filepath.Join(t.TempDir(), "unmounted")))
		return o.lost(o.data[0])
	}
	if got := withDiskMissing("fuse.mergerfs"); got != "unknown" {
		t.Fatalf("in a pool that says what it is, the copy is %s", got)
	}
	got := withDiskMissing("ntfs")
	knownbug.Expect(t, got == "lost", "the copy is %s", got)
}
