package provider

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"syscall"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/content"
)

// failingDisk holds one file, whose first page is in the system's cache until it is forgotten.
type failingDisk struct {
	data      []byte
	fails     func(page int64) bool
	forgotten bool
	layered   bool // another cache lies below the system's
}

const diskPage = 4096

func (d *failingDisk) size() (uint64, error) { return uint64(len(d.data)), nil }

func (d *failingDisk) forget() error { d.forgotten = true; return nil }

func (d *failingDisk) onItsDevice() bool { return !d.layered }

// ReadAt fails as a whole, as the system's does when it reads in large pieces.
func (d *failingDisk) ReadAt(p []byte, offset int64) (int, error) {
	for page := offset / diskPage; page*diskPage < offset+int64(len(p)); page++ {
		if (page > 0 || d.forgotten) && d.fails(page) {
			return 0, syscall.EIO
		}
	}
	return bytes.NewReader(d.data).ReadAt(p, offset)
}

func TestOnlyABlockThatAResponsiveDiskFailsAgainIsDamage(t *testing.T) {
	const size, badPage = 1 << 20, 101
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	tree, err := os.Create(t.TempDir() + "/tree")
	if err != nil {
		t.Fatal(err)
	}
	defer tree.Close()
	id, err := content.Hash(bytes.NewReader(data), size, tree)
	if err != nil {
		t.Fatal(err)
	}
	download := func(fails func(page int64) bool) error {
		blocks, release := newDisks(systemMounts).readAhead(rotting{&failingDisk{data: data, fails: fails}}, size)
		defer release()
		return content.Item{Size: size, Data: blocks, Tree: tree}.Copy(io.Discard, id, content.Range{Length: size})
	}

	err = download(func(page int64) bool { return page == badPage })
	if damage, ok := errors.AsType[content.Damage](err); !ok || damage.Start > badPage*diskPage || damage.End <= badPage*diskPage {
		t.Errorf("a bad block at byte %d gave %v", badPage*diskPage, err)
	}
	if err := download(func(int64) bool { return true }); err == nil || isLoss(err) {
		t.Errorf("a disk that fails every read gave %v", err)
	}
	if err := download(func(page int64) bool { return page > badPage }); err == nil || isLoss(err) {
		t.Errorf("a dead disk under a layer that has cached the start of the file gave %v", err)
	}
	failures := 0
	if err := download(func(page int64) bool {
		if page == badPage {
			failures++
		}
		return page == badPage && failures == 1
	}); err != nil {
		t.Errorf("a block that failed once gave %v", err)
	}
}

func TestOneBadBlockOfASmallFileIsDamage(t *testing.T) {
	for _, size := range []int{8000, 12_000} {
		file := rotting{&failingDisk{data: make([]byte, size), fails: func(page int64) bool { return page == 1 }}}
		if _, err := file.ReadAt(make([]byte, size), 0); err != nil {
			t.Errorf("a file of %d bytes gave %v, and not wrong bytes", size, err)
		}
	}
}

func TestASmallFileThatALayerHasPartlyCachedIsNotDamage(t *testing.T) {
	const size = 120_000
	for _, cached := range []int64{16, 28} {
		file := rotting{&failingDisk{data: make([]byte, size), layered: true, fails: func(page int64) bool { return page >= cached }}}
		if _, err := file.ReadAt(make([]byte, size), 0); !errors.Is(err, syscall.EIO) {
			t.Errorf("with %d pages cached, its dead disk gave %v", cached, err)
		}
	}
}

// To the daemon this is the same as a bad block below that layer, which must count as damage.
//
// Known issue (harm): If a disk dies below FUSE, NFS or ZFS, an intact file whose end and three-quarters are still
// cached there is marked lost, and repaired needlessly.
func TestKnownBugAFileThatALayerHasCachedButForOneBlockIsDamage(t *testing.T) {
	const size = 1 << 20
	file := rotting{&failingDisk{data: make([]byte, size), layered: true, fails: func(page int64) bool { return page == 101 }}}
	if _, err := file.ReadAt(make([]byte, size), 0); err == nil {
		t.Skip("known bug: a dead disk's intact file gives wrong bytes")
	}
	t.Error("the known bug did not show")
}

// A loop device or a virtual machine's host has a cache that the file system's type does not show.
// To the daemon this is the same as a bad last block, which must count as damage.
//
// Known issue (harm): If a disk dies below a loop device or a virtual machine, small intact files whose start is
// still cached there are marked lost too.
func TestKnownBugASmallFileWhoseStartIsCachedBelowItsDeviceIsDamage(t *testing.T) {
	const size = 120_000
	file := rotting{&failingDisk{data: make([]byte, size), fails: func(page int64) bool { return page >= 4 }}}
	if _, err := file.ReadAt(make([]byte, size), 0); err == nil {
		t.Skip("known bug: a dead disk's intact file gives wrong bytes")
	}
	t.Error("the known bug did not show")
}
