package files

import (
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
	return inode{f.Device, number, f.ID, f.ModTime().UnixNano(), f.Mode, f.ACL, f.Attributes}
}

// linkedFiles has the device of each file that some import found with several names. Earlier releases
// recorded no device for a file with one name, so each is there also with its mount point in place of that.
type linkedFiles map[linkedFile]uint64

type linkedFile struct {
	inode
	mount string
}

func linkedFileOf(f names.File) linkedFile {
	if f.Device != 0 {
		f.Mount = ""
	}
	return linkedFile{inodeOf(f), f.Mount}
}

func findLinked(ctx context.Context, v names.View, folder string) (linkedFiles, error) {
	linked := linkedFiles{}
	return linked, v.Tree(folder, func(f names.File) error {
		if device := f.Device; f.Linked {
			linked[linkedFileOf(f)] = device
			f.Device = 0
			linked[linkedFileOf(f)] = device
		}
		return ctx.Err()
	})
}

// mark sets Linked if a file got further names after its import.
func (linked linkedFiles) mark(f *names.File) {
	if device, found := linked[linkedFileOf(*f)]; found && !f.Linked {
		f.Linked, f.Device = true, device
	}
}
