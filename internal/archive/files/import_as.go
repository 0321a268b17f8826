package files

import (
	"fmt"
	slashed "path"
	"strings"

	"github.com/auditmesh/auditmesh/internal/archive/names"
)

// An import under another name only adds. It takes nothing for deleted, and refuses a file whose name has other bytes.
// So a staging folder can be emptied and filled again, and several machines can deposit under one name.

// lastingName checks the value of Importing.As.
func lastingName(as string) (string, error) {
	if !slashed.IsAbs(as) || slashed.Clean(as) == "/" {
		return "", fmt.Errorf("--as takes an absolute path such as /deposits/2027/smith, which need not exist, and not %q", as)
	}
	return slashed.Clean(as), nil
}

// rename gives an entry that was found its lasting name.
func (im *importer) rename(f names.File) names.File {
	if im.how.As != "" {
		f.Source, f.Path, f.Through = f.Path, im.name+f.Path[len(strings.TrimSuffix(im.walk.root, "/")):], 0
	}
	return f
}

// isElsewhere reports whether a walk cannot tell that an entry was deleted, since its path is only a name.
func isElsewhere(old names.File) bool { return old.Source != "" || old.Private }

// checkAbove fails if a file or link has the name of a folder above the lasting name.
func (im *importer) checkAbove() error {
	above, err := im.before.FileAbove(im.name)
	if err == nil && above != "" {
		return fmt.Errorf("%q cannot be a name, since the archive has a file or link at %q", im.name, above)
	}
	return err
}

// mayAdd reports whether an entry that was found is to be recorded. It notes one that would take the place of another.
func (im *importer) mayAdd(e *entry) (bool, error) {
	f := e.found
	if im.takenFolder != "" && strings.HasPrefix(f.Path, im.takenFolder) {
		return false, nil
	}
	before := im.before
	if im.private != nil {
		before = im.private.WithDrops(before)
	}
	if free, err := before.IsFreeFor(*f); err != nil {
		return false, err
	} else if !free {
		if f.IsFolder() {
			im.takenFolder = f.Path
		}
		im.note(&im.report.Taken, f.Source, fmt.Sprintf("--as only adds, and the archive has something else at %q", slashed.Clean(f.Path)))
		return false, nil
	}
	_, known := names.Standing(e.old)
	return !f.IsFolder() || !known, nil // a folder keeps the properties that it first had
}
