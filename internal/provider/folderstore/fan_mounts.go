package folderstore

import (
	"cmp"
	"context"
	"os"
	"path/filepath"

	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// One of the 256 folders in v1/items may be the mount point of a disk, which has no identity. The daemon
// notes each that it has seen mounted, and does not take the empty folder that it leaves for a loss.

// mountsDir has an empty file for each such fan.
const mountsDir = "v1/state/mounts"

func (f *Folder) mountNote(fan string) string { return f.path(mountsDir + "/" + filepath.Base(fan)) }

// noteMounts records which of some fans are mount points now.
func (f *Folder) noteMounts(ctx context.Context, fans []string) {
	for _, fan := range fans {
		if f.disks.isMountPoint(ctx, fan) && f.CheckOwn() == nil && cmp.Or(makeFolder(f.StateDir()), makeFolder(f.path(mountsDir))) == nil {
			_ = durable.Ensure(f.mountNote(fan), nil) // the next look tries again
		}
	}
}

// checkMounted returns an AbsentDiskError if a fan has been a mount point, and is now a bare folder.
func (f *Folder) checkMounted(ctx context.Context, fan string) error {
	note := f.mountNote(fan)
	if err := f.disks.do(ctx, note, func() error { _, err := os.Lstat(note); return err }); isGone(err) {
		return nil
	} else if err != nil {
		return fault.Unavailable("cannot tell whether %s is a mount point: %v", fan, err)
	}
	if f.disks.refresh(); f.disks.isMountPoint(ctx, fan) {
		return nil
	}
	return f.disks.do(ctx, fan, func() error {
		if ids, _ := itemsIn(fan, -1); len(ids) == 0 {
			return AbsentDiskError{fan}
		}
		return nil
	})
}
