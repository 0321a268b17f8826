package provider

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/provider/volume"
)

// The test supplies the sizes that Windows would give for a volume that calls itself NTFS.
func TestAPoolThatCallsItselfNTFSAdmitsNoCopyOnAMissingDisk(t *testing.T) {
	const tib = 1 << 40
	for _, c := range []struct {
		name, want string
		size       uint64
		partitions []uint64
	}{
		{"a large pool on a virtual disk", "unknown", 30 * tib, []uint64{2 * tib}},
		{"a pool with one disk of 2 TB left", "unknown", 2e12, []uint64{2 * tib}},
		{"a pool with no disk of its own", "unknown", 4 * tib, nil},
		{"a plain disk", "lost", 2*tib - 4096, []uint64{2 * tib}},
		{"a spanned volume", "lost", 3*tib - 4096, []uint64{tib, 2 * tib}},
		{"a mirror", "lost", tib - 4096, []uint64{tib, tib}},
	} {
		o := startOwning(t)
		o.folder.WholeVolume = func(string) (bool, error) { return volume.Fills(c.size, c.partitions), nil }
		check(t, os.Rename(o.inStore(content.ItemPath(o.id(0))), filepath.Join(t.TempDir(), "unmounted")))
		if got := o.lost(o.data[0]); got != c.want {
			t.Errorf("on %s, an absent copy is %s", c.name, got)
		}
	}
}
