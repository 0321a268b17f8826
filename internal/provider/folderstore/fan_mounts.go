package folderstore

import (
	"cmp"
	"context"
	"path/filepath"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// One of the 256 folders in v1/items may be the mount point of a disk, which has no identity. The daemon notes each
// that it has seen mounted, and takes neither the empty folder that it leaves nor another disk in its place for a loss.

// mountsDir has a file for each such fan, with the stamp that it had when it last proved itself.
const mountsDir = "v1/state/mounts"

func (f *Folder) mountNote(fan string) string { return f.path(mountsDir + "/" + filepath.Base(fan)) }

// noteMounts records which of some fans have their disks mounted now.
func (f *Folder) noteMounts(ctx context.Context, fans []string) {
	for _, fan := range fans {
		now := f.mountedStamp(ctx, fan)
		if now == "" {
			continue
		}
		if noted, _ := osfile.ReadFile(f.mountNote(fan)); string(noted) != now && f.checkMounted(ctx, fan) == nil &&
			f.CheckOwn() == nil && cmp.Or(makeFolder(f.StateDir()), makeFolder(f.path(mountsDir))) == nil {
			_ = durable.Ensure(f.mountNote(fan), []byte(now)) // the next look tries again
		}
	}
}

// mountedStamp returns the stamp of the disk that is mounted at a fan, or "" if none answers there.
func (f *Folder) mountedStamp(ctx context.Context, fan string) (now string) {
	if !f.disks.isMountPoint(ctx, fan) || f.disks.do(ctx, fan, func() (err error) { now, err = f.stamp(fan); return err }) != nil {
		return ""
	}
	return now
}

// checkMounted returns an AbsentDiskError if a fan has been a mount point, and now has neither that disk nor any item that belongs there.
func (f *Folder) checkMounted(ctx context.Context, fan string) error {
	var noted []byte
	note := f.mountNote(fan)
	if err := f.disks.do(ctx, note, func() (err error) { noted, err = osfile.ReadFile(note); return err }); isGone(err) {
		return nil
	} else if err != nil {
		return fault.Unavailable("cannot tell whether %s is a mount point: %v", fan, err)
	}
	f.disks.refresh()
	now := f.mountedStamp(ctx, fan)
	alike := now != "" && now == string(noted)
	if alike && now != noStamp {
		return nil
	}
	return f.disks.do(ctx, fan, func() error {
		ids, _ := itemsIn(fan, -1)
		belongs := func(id mesh.ItemID) bool { return filepath.Dir(f.path(content.ItemPath(id))) == fan }
		if slices.ContainsFunc(ids, belongs) || alike && len(ids) == 0 {
			return nil
		}
		return AbsentDiskError{fan}
	})
}
