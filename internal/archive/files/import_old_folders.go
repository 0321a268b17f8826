package files

import (
	"os"
	slashed "path"
	"strings"

	"github.com/auditmesh/auditmesh/internal/archive/names"
)

// A manifest of version 2 does not say whether a folder was imported through a link. But an import follows no link
// under its root, so a folder that was first found together with the one above it was no link then.

// noteOldFolder takes an entry that the walk did not find.
func (im *importer) noteOldFolder(old names.File) {
	if old.IsFolder() && old.IsCurrent() && old.Revision == 0 && old.Imported != 0 {
		if _, notLink := os.Readlink(slashed.Clean(old.Path)); notLink == nil {
			im.nowLinks = append(im.nowLinks, old)
		}
	}
}

// settleOldFolders lets links displace such folders. A folder stays if the link leads to any
// of its files, since it may then have been moved, and imported through the link.
func (im *importer) settleOldFolders() error {
	for _, folder := range im.nowLinks {
		path, wasNoLink, isLink := slashed.Clean(folder.Path), false, false
		above := strings.TrimSuffix(slashed.Dir(path), "/") + "/"
		err := im.edit.View().At([]string{above, path}, func(f names.File) error {
			wasNoLink = wasNoLink || f.IsFolder() && f.Imported == folder.Imported
			isLink = isLink || f.Link != "" && f.IsCurrent()
			return nil
		})
		if wasNoLink = wasNoLink && isLink; err != nil {
			return err
		}
		err = im.before.Under(path, func(f names.File) error {
			if wasNoLink && f.IsRegular() && f.IsCurrent() {
				info, absent := os.Lstat(f.Path)
				wasNoLink = absent != nil || uint64(info.Size()) != f.Size || info.ModTime().Unix() != f.ModTime().Unix()
			}
			return nil
		})
		if err == nil && wasNoLink {
			err = im.edit.NoteNoLink(path)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
