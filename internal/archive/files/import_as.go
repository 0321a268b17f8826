package files

import (
	"fmt"
	slashed "path"
	"slices"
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

func hasFinished(versions []names.File, is func(names.File) bool) bool {
	return slices.ContainsFunc(versions, func(f names.File) bool { return f.IsCurrent() && !f.Unfinished && is(f) })
}

func anything(names.File) bool { return true }

// checkAbove fails if a file or link has the name of a folder above the lasting name.
func (im *importer) checkAbove() error {
	for above := slashed.Dir(im.name); above != "/"; above = slashed.Dir(above) {
		if versions, err := im.before.Versions(above); err != nil {
			return err
		} else if hasFinished(versions, anything) {
			return fmt.Errorf("%q cannot be a name, since the archive has a file or link at %q", im.name, above)
		}
	}
	return nil
}

// mayAdd reports whether an entry that was found is to be recorded. It notes one that would take the place of another.
func (im *importer) mayAdd(e *entry) (bool, error) {
	f := e.found
	if im.takenFolder != "" && strings.HasPrefix(f.Path, im.takenFolder) {
		return false, nil
	}
	otherKind := f.Path + "/"
	if f.IsFolder() {
		otherKind = slashed.Clean(f.Path)
	}
	others, err := im.before.Versions(otherKind)
	if err != nil {
		return false, err
	}
	if hasFinished(others, anything) || hasFinished(e.old, func(old names.File) bool { return !old.SameContent(*f) }) {
		if f.IsFolder() {
			im.takenFolder = f.Path
		}
		im.note(&im.report.Taken, f.Source, fmt.Sprintf("--as only adds, and the archive has something else at %q", slashed.Clean(f.Path)))
		return false, nil
	}
	// A folder keeps the properties that it first had.
	return !f.IsFolder() || !hasFinished(e.old, func(old names.File) bool { return old.Deleted == 0 }), nil
}
