package folderstore

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

func TestOpeningDownloadsAndSmallReadsLeaveRoomOnTheDisk(t *testing.T) {
	folder, err := Open(t.TempDir())
	check(t, err)
	for _, length := range []uint64{5 << 10, content.GroupSize, 1 << 20} {
		bubble.Test(t, func(t *testing.T) {
			folder.disks = newDisks(systemMounts)
			hardDisk := make(fifoDisk, 1)
			seek := func(string) error { _, err := hardDisk.ReadAt(nil, 0); return err }
			read := func(ctx context.Context, r content.Range) error {
				on, err := folder.openOnItsDisk(ctx, mesh.ItemID{}, r, content.ItemPath(mesh.ItemID{}), seek)
				if err == nil {
					_, err = queuedFile{ctx, on.laneFor(r), hardDisk}.ReadAt(make([]byte, content.GroupSize), 0)
				}
				return err
			}
			ctx, stop := context.WithCancel(t.Context())
			defer func() { stop(); time.Sleep(time.Second) }()
			for range 500 {
				go func() {
					for read(ctx, content.Range{Length: length}) == nil {
					}
				}()
			}
			synctest.Wait()
			for range 20 {
				began := time.Now()
				if check(t, read(ctx, content.Range{Length: batch.MaxChunks * batch.ChunkBytes})); time.Since(began) > 250*time.Millisecond {
					t.Fatalf("the longest of challenges took %v beside 500 reads of %d bytes", time.Since(began), length)
				}
			}
		})
	}
}

func TestAHungDiskIsNoticedAndTakesFewThreads(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		disk, back := newDisk("/"), make(chan struct{})
		var inDisk, refused atomic.Int32
		var readers sync.WaitGroup
		for i := range 1000 {
			readers.Go(func() {
				lane := disk.laneFor(content.Range{Length: uint64(i) * 32})
				if err := lane.do(context.Background(), func() error { inDisk.Add(1); <-back; return nil }); errors.Is(err, fault.ErrUnavailable) {
					refused.Add(1)
				}
			})
		}
		time.Sleep(hungAfter / 2)
		check(t, disk.hung())
		time.Sleep(storage.StallLimit)
		wantError(t, disk.hung(), "has not answered")
		if want := int32(smallAtOnce + downloadAtOnce); inDisk.Load() != want || refused.Load() != 1000-want {
			t.Errorf("%d readers are in the disk, and %d were refused", inDisk.Load(), refused.Load())
		}
		close(back)
		readers.Wait()
		check(t, disk.hung())
	})
}

// fifoDisk serves one read at a time, as a hard disk does.
type fifoDisk chan struct{}

func (d fifoDisk) ReadAt(p []byte, _ int64) (int, error) {
	d <- struct{}{}
	time.Sleep(8*time.Millisecond + time.Duration(len(p))*time.Second/150e6)
	<-d
	return len(p), nil
}

func TestDownloadsLeaveRoomOnTheDisk(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		disks, disk, hardDisk := newDisks(systemMounts), newDisk("/"), make(fifoDisk, 1)
		ctx, stop := context.WithCancel(t.Context())
		defer func() { stop(); time.Sleep(time.Second) }()
		for range 500 {
			go func() {
				file, release := disks.readAhead(queuedFile{ctx, disk.downloads, hardDisk}, 1<<30)
				defer release()
				_, _ = io.CopyBuffer(struct{ io.Writer }{io.Discard}, io.NewSectionReader(file, 0, 1<<30), make([]byte, content.GroupSize))
			}()
		}
		synctest.Wait()
		for range 20 {
			began := time.Now()
			_, err := queuedFile{ctx, disk.small, hardDisk}.ReadAt(make([]byte, content.GroupSize), 0)
			if check(t, err); time.Since(began) > 50*time.Millisecond {
				t.Fatalf("a small read took %v beside 500 downloads", time.Since(began))
			}
		}
	})
}

// A flakyBlock fails the first reads that cover one byte, each as a whole.
type flakyBlock struct {
	io.ReaderAt
	at       int64
	failures int
}

func (b *flakyBlock) ReadAt(p []byte, offset int64) (int, error) {
	if offset <= b.at && b.at < offset+int64(len(p)) && b.failures > 0 {
		b.failures--
		return 0, fault.Unreadable(syscall.EIO)
	}
	return b.ReaderAt.ReadAt(p, offset)
}

func TestABlockThatFailsOnceIsStillServed(t *testing.T) {
	const size, bad = 1 << 20, 101 * 4096
	id, sound := content.InMemory(make([]byte, size))
	for _, r := range []content.Range{{Length: size}, {Offset: bad, Length: 1}} {
		for failures, served := range map[int]bool{1: true, 100: false} {
			disks, item := newDisks(systemMounts), sound
			disk, err := disks.holding(t.Context(), t.TempDir())
			check(t, err)
			item.Data = queuedFile{t.Context(), disk.laneFor(r), &flakyBlock{sound.Data, bad, failures}}
			release := func() {}
			if storage.IsDownload(r) {
				item.Data, release = disks.readAhead(item.Data, size)
			}
			if err := item.Copy(io.Discard, id, r); (err == nil) != served || fault.IsLoss(err) {
				t.Errorf("reading %+v of a file whose block fails %d times gave %v", r, failures, err)
			}
			release()
		}
	}
}
