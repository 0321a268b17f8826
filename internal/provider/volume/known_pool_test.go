package volume

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// Known issue (harm): A Windows pool that calls itself NTFS is taken for a plain disk if it has no volume name, or is as
// large as its virtual disk. The daemon then admits intact copies as lost while their disk is missing.
// To avoid it: Do not keep the store on such a pool.
func TestKnownBugAPoolWithNoVolumeNameIsTakenForAPlainDisk(t *testing.T) {
	if (layout{named: true, size: 1 << 40}).isPlain() {
		t.Fatal("a volume that tells no partitions is plain")
	}
	knownbug.Expect(t, layout{size: 1 << 40}.isPlain(), "it is taken for a plain disk")
}
