package provider

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/auditmesh/auditmesh/internal/provider/hashing"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// unplugFolderOf takes away the folder of a hashed file, as unmounting its disk would, and returns how to bring it back.
func unplugFolderOf(t *testing.T, file string) (plugIn func()) {
	dir := filepath.Dir(file)
	check(t, os.Rename(dir, dir+"~"))
	return func() { check(t, os.Rename(dir+"~", dir)) }
}

func (d *daemon) settlesAs(when string, data []byte, want string) {
	d.t.Helper()
	if d.settle(data); d.lost(data) != want {
		d.t.Errorf("%s: the copy is %s, not %s", when, d.lost(data), want)
	}
}

func TestAcceptingTheLossOfOneDiskKeepsTheDuplicatesOnAnUnpluggedOne(t *testing.T) {
	for _, tookOver := range []bool{false, true} {
		d, data := start(t, nil), randomBytes(1, 50_000)
		kept, dead := d.hashBeside(data), d.hashBeside(data)
		if unplugFolderOf(t, dead); tookOver {
			d.survives("the first disk dead", data)
		}
		plugIn := unplugFolderOf(t, kept)
		if _, err := d.folder.AcceptLoss(t.Context()); err == nil {
			t.Error("with two disks absent, neither had to be named")
		}
		if links := d.acceptLoss(filepath.Dir(dead)); links != 0 {
			t.Errorf("%d links were removed", links)
		}
		d.settlesAs("unplugged", data, "unknown")
		plugIn()
		d.survives("plugged in again", data)
		check(t, os.Remove(kept))
		d.settlesAs("the last file deleted", data, "lost")
	}
}

func TestACopyOnAnAbsentDiskIsNotLostWithADuplicateThatWasHashedLater(t *testing.T) {
	d, data := start(t, nil), randomBytes(1, 50_000)
	plugIn := unplugFolderOf(t, d.hashBeside(data))
	check(t, os.Remove(d.hashBeside(data)))
	d.settlesAs("the duplicate deleted", data, "unknown")
	plugIn()
	d.survives("plugged in again", data)
}

func TestTheLossOfADiskCanBeAcceptedWhileItsDuplicatesAreServed(t *testing.T) {
	d, data := start(t, nil), randomBytes(1, 50_000)
	kept, dead := d.hashBeside(data), d.hashBeside(data)
	unplugFolderOf(t, dead)
	d.survives("the first disk dead", data)
	d.acceptLoss(filepath.Dir(dead))
	check(t, os.Truncate(kept, 150))
	d.settlesAs("the duplicate damaged", data, "lost")
}

func TestAFolderThatWasRenamedAndHashedAgainIsNotAwaited(t *testing.T) {
	d, data := start(t, nil), randomBytes(1, 50_000)
	old := filepath.Dir(d.hashBeside(data))
	check(t, os.Rename(old, old+"~"))
	d.hash(old+"~", hashing.Totals{Files: 2, Items: 2, Bytes: 50_100, BytesHashed: 50_100})
	check(t, os.Remove(filepath.Join(old+"~", "file")))
	d.settlesAs("deleted", data, "lost")
}

// The daemon looks for a duplicate's folder only in the one above it. See journal/bugs/providers/moved-duplicate-passes-for-deleted.md.
//
// Known issue (harm): If the folder of a hashed duplicate is moved into another folder and not hashed again, the daemon takes it
// for deleted. Once the linked file is deleted too, it admits the copy as lost, though the bytes are still on the disk.
// To avoid it: Run `provider hash` on a folder after you move it.
func TestKnownBugADuplicateWhoseFolderWasMovedPassesForDeleted(t *testing.T) {
	d, data := start(t, nil), randomBytes(1, 50_000)
	spare, linked := d.hashBeside(data), d.hashBeside(data)
	check(t, os.Rename(filepath.Dir(spare), filepath.Join(t.TempDir(), "moved")))
	check(t, os.Remove(linked))
	d.settle(data)
	knownbug.Expect(t, d.lost(data) == "lost", "the copy is %s", d.lost(data))
}
