package provider

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/ostest"
)

// mountPoints makes folders in a new one, and a table in which each is a disk.
func mountPoints(t *testing.T, names ...string) (root string, list func() (mounts, error)) {
	root, err := realPath(t.TempDir())
	check(t, err)
	table := mounts{"/": "system"}
	for _, name := range names {
		check(t, os.MkdirAll(filepath.Join(root, name), 0o755))
		table[filepath.Join(root, name)] = name
	}
	return root, func() (mounts, error) { return table, nil }
}

func TestPathsAreFollowedToTheirDisks(t *testing.T) {
	ostest.NeedUnix(t, "pipes in folders, and no table of mounts")
	root, list := mountPoints(t, "a", "a/inner", "b")
	for link, target := range map[string]string{
		"a/file": root + "/b/x/file", "a/folder": "../b", "a/chain": "file", "b/back": root + "/a/inner", "a/loop": "loop",
	} {
		check(t, os.Symlink(target, filepath.Join(root, link)))
	}
	disks := newDisks(list)
	for path, want := range map[string]string{
		"a": "a", "a/none/none": "a", "a/inner/file": "a/inner", "a/file": "b", "a/chain": "b",
		"a/folder/file": "b", "a/folder/back/file": "a/inner", "a/loop": "a",
	} {
		if got, err := disks.holding(t.Context(), filepath.Join(root, path)); err != nil || got.name != filepath.Join(root, want) {
			t.Errorf("%s is on %+v, want %s: %v", path, got, want, err)
		}
	}
	table, err := systemMounts()
	if check(t, err); table["/"] == "" {
		t.Errorf("the system's mounts lack the root: %v", table)
	}
}

// Opening a pipe that nobody writes to hangs as a dead disk does.
func TestOneHungDiskHoldsUpNoOther(t *testing.T) {
	ostest.NeedUnix(t, "pipes in folders, and no table of mounts")
	root, list := mountPoints(t, "hung", "sound")
	d := start(t, func(c *Config) { c.Store.(*Folder).disks = newDisks(list) })
	stuck, linked, uploaded, deleted := randomBytes(1, 50_000), randomBytes(2, 50_000), randomBytes(3, 50_000), randomBytes(4, 50_000)
	writeFiles(t, root, map[string][]byte{"hung/stuck": stuck, "sound/linked": linked, "sound/deleted": deleted})
	d.hash(root, HashTotals{Files: 3, Items: 3, Bytes: 150_000, BytesHashed: 150_000})
	d.add(uploaded)
	pipe := filepath.Join(root, "hung/stuck")
	check(t, errors.Join(os.Remove(filepath.Join(root, "sound/deleted")), os.Remove(pipe), ostest.MakePipe(pipe)))
	hung, err := d.folder.disks.holding(t.Context(), pipe)
	check(t, err)

	var readers sync.WaitGroup
	for range smallAtOnce {
		entered := make(chan struct{})
		readers.Go(func() {
			_ = hung.small.do(t.Context(), func() error {
				close(entered)
				f, err := os.Open(pipe)
				return errors.Join(err, f.Close())
			})
		})
		<-entered
	}
	for range 3 * smallAtOnce {
		readers.Go(func() { _, _ = d.challenge(stuck, 0) })
	}
	for i := range hung.small.began {
		hung.small.began[i].Add(-int64(2 * stallLimit)) // as if that long ago
	}
	d.expect("a copy on the hung disk", stuck, mesh.NoAnswer, "unknown", false)
	d.expect("a copy on another disk", linked, mesh.Pass, "intact", false)
	d.expect("a copy in the store", uploaded, mesh.Pass, "intact", false)
	d.expect("a loss on another disk", deleted, mesh.BadData, "lost", false)
	wantError(t, d.folder.health(t.Context()), "the disk at "+hung.name+" has not answered")

	writer, err := os.OpenFile(pipe, os.O_RDWR, 0)
	check(t, err)
	defer writer.Close()
	readers.Wait()
	writeFiles(t, root, map[string][]byte{"hung/back": stuck})
	check(t, os.Rename(filepath.Join(root, "hung/back"), pipe))
	for d.health(t.Context()) != nil {
		time.Sleep(time.Millisecond)
	}
	d.expect("the disk is back", stuck, mesh.Pass, "intact", true)
}

func TestTheDaemonsOwnRoundsGetPastACallThatHangs(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		back := make(chan struct{})
		defer close(back)
		server := NewServer(Config{Store: Lent(func(mesh.ItemID) (content.Item, error) { <-back; return content.Item{}, context.Canceled })})
		if lost, err := server.Lost(t.Context(), mesh.ItemID{}, 1); lost || !errors.Is(err, errUnavailable) {
			t.Errorf("lost is %v: %v", lost, err)
		}
	})
}
