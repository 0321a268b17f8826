package folderstore

import (
	"cmp"
	"context"
	"crypto/rand"
	"path/filepath"
	"strings"

	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// One of the 256 folders in v1/items may be the mount point of a disk, which the store's identity does not cover. The daemon notes each
// that it has seen mounted, and takes neither the empty folder that it leaves nor another disk in its place for a loss.

// mountsDir has a file for each such fan, with the stamp that it had when it last proved itself, and its disk's ID.
const mountsDir = "v1/state/mounts"

// diskIDFile, in such a fan, has that random ID. Unlike a stamp, it moves with the files, and any file system can have one.
const diskIDFile = "disk-id"

func (f *Folder) mountNote(fan string) string { return f.path(mountsDir + "/" + filepath.Base(fan)) }

// noteMounts records which of some fans have their disks mounted now.
func (f *Folder) noteMounts(ctx context.Context, fans []string) {
	for _, fan := range fans {
		if now := f.mountedStamp(ctx, fan); now != "" {
			f.noteMount(ctx, fan, now)
		}
	}
}

// noteMount reports no failure, since the next look tries again.
func (f *Folder) noteMount(ctx context.Context, fan, now string) {
	note, _ := osfile.ReadFile(f.mountNote(fan)) // checkMounted fails if it cannot be read
	noted, id, _ := strings.Cut(string(note), " ")
	if noted == now && id != "" || f.checkMounted(ctx, fan) != nil || f.CheckOwn() != nil ||
		cmp.Or(makeFolder(f.StateDir()), makeFolder(f.path(mountsDir))) != nil {
		return
	}
	if id == "" {
		id = f.giveDiskID(ctx, fan, now)
	}
	_ = durable.Ensure(f.mountNote(fan), []byte(now+" "+id))
}

// giveDiskID returns a new ID once it is on the disk that is mounted at a fan with a stamp, or else "".
func (f *Folder) giveDiskID(ctx context.Context, fan, stamp string) string {
	id := rand.Text()
	err := f.disks.do(ctx, fan, func() error { return writeReadable(filepath.Join(fan, diskIDFile), []byte(id)) })
	if f.disks.refresh(); err != nil || f.mountedStamp(ctx, fan) != stamp { // it may have gone to the bare mount point
		return ""
	}
	return id
}

// mountedStamp returns the stamp of the disk that is mounted at a fan, or "" if none answers there.
func (f *Folder) mountedStamp(ctx context.Context, fan string) (now string) {
	if !f.disks.isMountPoint(ctx, fan) || f.disks.do(ctx, fan, func() (err error) { now, err = f.stamp(fan); return err }) != nil {
		return ""
	}
	return now
}

// checkMounted returns an AbsentDiskError if a fan has been a mount point, and now has neither that disk's stamp nor its ID.
func (f *Folder) checkMounted(ctx context.Context, fan string) error {
	var noted []byte
	note := f.mountNote(fan)
	if err := f.disks.do(ctx, note, func() (err error) { noted, err = osfile.ReadFile(note); return err }); isGone(err) {
		return nil
	} else if err != nil {
		return fault.Unavailable("cannot tell whether %s is a mount point: %v", fan, err)
	}
	f.disks.refresh()
	stamp, id, _ := strings.Cut(string(noted), " ")
	if now := f.mountedStamp(ctx, fan); now == stamp && now != "" && now != noStamp {
		return nil
	}
	return f.disks.do(ctx, fan, func() error {
		if found, _ := readStart(filepath.Join(fan, diskIDFile), storage.MaxIdentity); id == "" || string(found) != id {
			return AbsentDiskError{fan}
		}
		return nil
	})
}
