package provider

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

func TestOpeningDownloadsAndSmallReadsLeaveRoomOnTheDisk(t *testing.T) {
	folder, err := OpenFolder(t.TempDir())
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
