package provider

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/hashing"
	"github.com/auditmesh/auditmesh/internal/system/symlink"
)

// survives checks that a copy is not called lost, and is served once the daemon has read what it must.
func (d *daemon) survives(when string, data []byte) {
	d.t.Helper()
	first := d.lost(data)
	for range 2 { // first the linked file may be read, and then a spare
		d.settle(data)
	}
	if first == "lost" || d.lost(data) != "intact" || d.serves(data) != mesh.Pass {
		d.t.Errorf("%s, %d bytes: the copy was %s and is %s", when, len(data), first, d.lost(data))
	}
}

func TestAHashedCopyIsLostOnlyWithItsLastDuplicate(t *testing.T) {
	for _, size := range []int{200, 50_000} {
		data := randomBytes(1, size)
		for name, harm := range map[string]func(path string) error{
			"deleted":            os.Remove,
			"its folder deleted": func(path string) error { return os.RemoveAll(filepath.Dir(path)) },
			"its disk unplugged": func(path string) error { unplugFolderOf(t, path); return nil },
			"edited":             func(path string) error { return os.WriteFile(path, randomBytes(2, size), 0o644) },
			"cut":                func(path string) error { return os.Truncate(path, 150) },
		} {
			for harmed := range 2 {
				d := start(t, nil)
				paths := []string{d.hashBeside(data), d.hashBeside(data)}
				check(t, harm(paths[harmed]))
				d.survives(name, data)
				check(t, os.Remove(paths[1-harmed]))
				if d.settle(data); d.lost(data) != "lost" {
					t.Errorf("%s, and then the other deleted: the copy is %s", name, d.lost(data))
				}
			}
		}
	}
}

func TestADuplicateInTheSameFolderOrBehindAnUploadTakesOver(t *testing.T) {
	d, data, dir := start(t, nil), randomBytes(1, 50_000), t.TempDir()
	writeFiles(t, dir, map[string][]byte{"a": data, "b": data})
	d.hash(dir, hashing.Totals{Files: 2, Items: 1, Bytes: 50_000, BytesHashed: 100_000})
	linked, err := symlink.Read(d.inStore(content.ItemPath(content.ID(data))))
	check(t, err)
	check(t, os.Remove(linked))
	d.survives("the linked file deleted", data)

	data = randomBytes(2, 50_000)
	d.hashBeside(data)
	d.overwrite(content.ItemPath(d.add(data).ID), 30_000)
	d.survives("the upload damaged", data)
}

func TestARemovedLinkIsNotBroughtBack(t *testing.T) {
	d, data := start(t, nil), randomBytes(1, 200)
	d.hashBeside(data)
	d.hashBeside(data)
	check(t, os.Remove(d.inStore(content.ItemPath(content.ID(data)))))
	if d.settle(data); d.serves(data) == mesh.Pass {
		t.Error("the item is served")
	}
}

// A stock server has no daemon to do that.
func TestHashingAgainLinksTheDuplicateThatIsLeft(t *testing.T) {
	d, data := start(t, nil), randomBytes(1, 200)
	d.hashBeside(data)
	duplicate := d.hashBeside(data)
	check(t, os.Remove(duplicate))
	d.hash(filepath.Dir(duplicate), hashing.Totals{Files: 1, Items: 1, Bytes: 100})
	linked, _ := symlink.Read(d.inStore(content.ItemPath(content.ID(data))))
	if got, err := os.ReadFile(linked); !bytes.Equal(got, data) {
		t.Errorf("the link leads to %q: %v", linked, err)
	}
}

func TestADuplicateObjectTakesOverInABucket(t *testing.T) {
	film := randomBytes(1, 100)
	s3, d := startBucket(t, randomBytes(9, 100))
	s3.set("inbox/1", film)
	for _, prefix := range []string{"films/1", "inbox/1"} {
		_, err := d.hashBucket(prefix)
		check(t, err)
	}
	s3.set("inbox/1", nil)
	d.survives("deleted", film)
}

func TestLosingADuplicateThatStoodInForAnUnmountedDiskLosesNothing(t *testing.T) {
	d, data := start(t, nil), randomBytes(1, 50_000)
	duplicate, original := d.hashBeside(data), d.hashBeside(data)
	disk := filepath.Dir(original)
	check(t, os.Rename(disk, disk+"~"))
	d.survives("unmounted", data)
	check(t, os.Remove(duplicate))
	d.settle(data)
	check(t, os.Rename(disk+"~", disk))
	d.survives("mounted again", data)
	check(t, os.Remove(original))
	if d.settle(data); d.lost(data) != "lost" {
		t.Errorf("with both deleted, the copy is %s", d.lost(data))
	}
}
