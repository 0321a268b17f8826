package folderstore_test

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/provider/hashing"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/system/ostest"
)

// Opening a pipe that nobody writes to hangs as a dead disk does.
func TestOneHungDiskHoldsUpNoOther(t *testing.T) {
	ostest.NeedUnix(t, "pipes in folders, and no table of mounts")
	root, list := folderstore.MountPoints(t, "hung", "sound")
	d := start(t, func(f *folderstore.Folder) { f.UseMounts(list) })
	stuck, linked, uploaded, deleted := randomBytes(1, 50_000), randomBytes(2, 50_000), randomBytes(3, 50_000), randomBytes(4, 50_000)
	writeFiles(t, root, map[string][]byte{"hung/stuck": stuck, "sound/linked": linked, "sound/deleted": deleted})
	d.hash(root, hashing.Totals{Files: 3, Items: 3, Bytes: 150_000, BytesHashed: 150_000})
	d.add(uploaded)
	pipe := filepath.Join(root, "hung/stuck")
	check(t, errors.Join(os.Remove(filepath.Join(root, "sound/deleted")), os.Remove(pipe), ostest.MakePipe(pipe)))
	hung, err := d.folder.DiskHolding(t.Context(), pipe)
	check(t, err)

	var readers sync.WaitGroup
	for range folderstore.SmallAtOnce {
		entered := make(chan struct{})
		readers.Go(func() {
			_ = hung.DoSmall(t.Context(), func() error {
				close(entered)
				f, err := os.Open(pipe)
				return errors.Join(err, f.Close())
			})
		})
		<-entered
	}
	for range 3 * folderstore.SmallAtOnce {
		readers.Go(func() { _, _ = d.challenge(stuck, 0) })
	}
	hung.AgeSmallCalls(2 * storage.StallLimit)
	d.expect("a copy on the hung disk", stuck, mesh.NoAnswer, "unknown", false)
	d.expect("a copy on another disk", linked, mesh.Pass, "intact", false)
	d.expect("a copy in the store", uploaded, mesh.Pass, "intact", false)
	d.expect("a loss on another disk", deleted, mesh.BadData, "lost", false)
	wantError(t, d.folder.Health(t.Context()), "the disk at "+hung.Name()+" has not answered")

	writer, err := os.OpenFile(pipe, os.O_RDWR, 0)
	check(t, err)
	defer writer.Close()
	readers.Wait()
	writeFiles(t, root, map[string][]byte{"hung/back": stuck})
	check(t, os.Rename(filepath.Join(root, "hung/back"), pipe))
	for d.ready() != nil {
		time.Sleep(time.Millisecond)
	}
	d.expect("the disk is back", stuck, mesh.Pass, "intact", true)
}

func TestHashingEndsOnlyOnceItsLinksAreSynced(t *testing.T) {
	d, dir, data, durableLinks := start(t, nil), t.TempDir(), []byte("own"), map[string]bool{}
	writeFiles(t, dir, map[string][]byte{"own": data})
	folderstore.SyncFoldersWith(t, func(dir string) error {
		names, err := folderstore.SomeNames(dir, -1)
		for _, name := range names {
			durableLinks[name] = true
		}
		return err
	})
	_, err := hashing.Run(t.Context(), d.hashConfig(dir))
	if check(t, err); !durableLinks[content.ID(data).String()] {
		t.Error("a power cut could take the link")
	}
}
