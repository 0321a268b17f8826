package files

import (
	"cmp"
	"context"
	"strings"

	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// An inode is what the names of one imported file have in common, even if different imports found them.
// That leaves out the time of its last change of status, which moves with each new name.
type inode struct {
	device          uint64
	number          string
	id              mesh.ItemID
	modified        int64
	mode            uint32
	acl, attributes string
}

func inodeOf(f names.File) inode {
	number := f.Stamp[strings.LastIndexByte(f.Stamp, '-')+1:] // see stamp.Of
	return inode{f.Line().Device, number, f.ID, f.ModTime().UnixNano(), f.Mode, f.ACL, f.Attributes}
}

// linkedFiles has one device for each file that some import found with several names, under each way to know that file.
type linkedFiles map[linkedFile]uint64

type linkedFile struct {
	inode
	mount                 string
	byMount, mountsDevice bool
}

// byMount knows a file by its mount point, and not by its device.
func byMount(f names.File, mountsDevice bool) linkedFile {
	f.Device = 0
	return linkedFile{inode: inodeOf(f), mount: f.Mount, byMount: true, mountsDevice: mountsDevice}
}

// device looks a file up. The mount point stands for the number of its own device, which can change at
// a reboot. It also stands for any if none was recorded, as earlier releases did for a file with one name.
func (linked linkedFiles) device(f names.File) (device uint64, found bool) {
	if f.IsOnMountsDevice() || f.Device == 0 && !f.Linked {
		device, found = linked[byMount(f, f.IsOnMountsDevice())]
	}
	if !found {
		device, found = linked[linkedFile{inode: inodeOf(f)}]
	}
	return device, found
}

func findLinked(ctx context.Context, v names.View, folder string) (linkedFiles, error) {
	linked := linkedFiles{}
	return linked, v.Tree(folder, func(f names.File) error {
		if f.Linked {
			known, _ := linked.device(f)
			for _, way := range []linkedFile{{inode: inodeOf(f)}, byMount(f, false), byMount(f, f.IsOnMountsDevice())} {
				linked[way] = cmp.Or(known, f.Device)
			}
		}
		return ctx.Err()
	})
}

// mark gives all names of a file one device, and sets Linked if it got further names after its import.
func (linked linkedFiles) mark(f *names.File) {
	if device, found := linked.device(*f); found {
		f.Linked, f.Device = true, device
	}
}
