package volume

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

func TestAPoolWithNoVolumeNameIsNoPlainDisk(t *testing.T) {
	if (layout{named: true, size: 1 << 40}).isPlain() {
		t.Error("a volume that tells no partitions is plain")
	}
	if (layout{size: 1 << 40}).isPlain() {
		t.Error("it is taken for a plain disk")
	}
}

// See journal/limits/disks-that-look-alike.md.
//
// Known issue (harm): A Windows pool that calls itself NTFS is taken for a plain disk if it is within 2% of the size of
// its virtual disk. The daemon then admits intact copies as lost while their disk is missing.
// To avoid it: Do not keep the store on such a pool.
func TestKnownBugAPoolAsLargeAsItsVirtualDiskIsTakenForAPlainDisk(t *testing.T) {
	pool := layout{named: true, told: true, size: 1 << 41, partitions: []uint64{1 << 41}}
	knownbug.Expect(t, pool.isPlain(), "it is taken for a plain disk")
}
