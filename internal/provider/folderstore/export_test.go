package folderstore

import (
	"context"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// These are for the tests that run a daemon, which imports this package.

const SmallAtOnce = smallAtOnce

var (
	Check, WantError = check, wantError
	MountPoints      = mountPoints
	SomeNames        = someNames
)

// SyncFoldersWith replaces the call that syncs a folder of links, until the test ends.
func SyncFoldersWith(t *testing.T, sync func(dir string) error) {
	syncDir = sync
	t.Cleanup(func() { syncDir = durable.SyncDir })
}

func (f *Folder) UseMounts(list func() (mounts, error)) { f.disks = newDisks(list) }

func (f *Folder) MustWait() bool { return f.mustWait.Load() }

func (f *Folder) KeepsPageOver(id mesh.ItemID, chunk uint64) bool {
	return f.trees.pages.get(pageOver(id, chunk)) != nil
}

func (f *Folder) DiskHolding(ctx context.Context, path string) (*disk, error) {
	return f.disks.holding(ctx, path)
}

func (d *disk) Name() string { return d.name }

func (d *disk) DoSmall(ctx context.Context, call func() error) error { return d.small.do(ctx, call) }

// AgeSmallCalls makes the small calls that are running seem to have begun that much earlier.
func (d *disk) AgeSmallCalls(by time.Duration) {
	for i := range d.small.began {
		d.small.began[i].Add(-int64(by))
	}
}
