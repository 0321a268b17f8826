package names

import (
	"errors"
	"fmt"
	slashed "path"
	"slices"
	"strings"
)

// Tree visits the newest entries at and under an absolute path, as an import of that
// path would find them. So a link inside it hides what was imported through the
// link, and if the path itself is such a link, it gives way to that. A file hides nothing.
// An unfinished version is there only if no finished one is in its way.
func (v View) Tree(path string, visit func(File) error) error {
	var seen leaves
	var itself *File
	err := v.PathsUnder(path, func(versions []File) error {
		f, isCurrent := seenFrom(path, versions)
		if f.Unfinished && !f.IsFolder() {
			if folder, err := v.Versions(f.Path + "/"); err != nil || len(finished(folder)) > 0 {
				return err
			}
		}
		hides := func(leaf File) bool { return f.isBesideFinished(leaf) || leaf.Link != "" && !leaf.isBesideFinished(f) }
		switch {
		case !isCurrent:
		case f.Path == path && f.Link != "":
			itself = new(f)
		case !slices.ContainsFunc(seen.above(f), hides):
			itself = nil
			return visit(f)
		}
		return nil
	})
	if err != nil || itself == nil {
		return err
	}
	return visit(*itself)
}

// seenFrom returns the version that an import of root finds. That follows a link only if it is root itself.
func seenFrom(root string, versions []File) (seen File, isCurrent bool) {
	for _, f := range versions {
		if f.IsCurrent() && (!isCurrent || f.Link != "" && f.Path != root && f.Unfinished == seen.Unfinished) {
			seen, isCurrent = f, true
		}
	}
	return seen, isCurrent
}

// LackedBy returns a function that takes each entry of a folder's Tree in turn, and reports whether the last finished
// import lacked it. For a folder that has itself been deleted, that is the last import before then.
func LackedBy(folder string) func(File) bool {
	var folderDeleted int64
	var existing outermost // of the folders that are not deleted, though one above them may be
	var whole outermost    // of the folders that an import has finished
	return func(f File) bool {
		if slashed.Clean(f.Path) == folder {
			folderDeleted = f.Deleted
		}
		inWhole := whole.has(f, !f.Unfinished)
		if f.Unfinished && inWhole {
			return true
		}
		inExisting := existing.has(f, f.Deleted == 0)
		// An earlier release kept the marks of an interrupted import, so part of a folder can have a later mark than the folder.
		return f.Deleted != 0 && (folderDeleted == 0 || f.Deleted < folderDeleted || inExisting)
	}
}

// outermost follows entries by rising path, and keeps the outermost folder of some kind around them.
type outermost string

// has reports whether f is in such a folder, and then takes f in.
func (o *outermost) has(f File, ofKind bool) bool {
	inside := *o != "" && strings.HasPrefix(f.Path, string(*o))
	if !inside && ofKind && f.IsFolder() {
		*o = outermost(f.Path)
	}
	return inside
}

var (
	errUnfinished = errors.New("its only import was interrupted or overtaken, so files may be missing; import it again")
	errDisputed   = errors.New("two folders of the archive disagree on it, so this may not be its newest state; import it again")
)

// Doubts returns a function that takes in turn the entries of a Tree that are not LackedBy it. It returns
// why an entry may not be as the last import found it. An unfinished folder stands for all that is in it.
func Doubts() func(File) error {
	var unfinished outermost
	return func(f File) error {
		if inside := unfinished.has(f, f.Unfinished); f.Unfinished && !inside {
			return errUnfinished
		} else if f.Disputed {
			return errDisputed
		}
		return nil
	}
}

// publishable visits the files and links that restore gives for a folder, less those behind a link in it. It fails if any entry is in doubt.
func (v View) publishable(folder string, visit func(File) error) error {
	if err := v.CheckWhole(folder); err != nil {
		return fmt.Errorf("%q cannot be published: %w", folder, err)
	}
	lacked, doubt := LackedBy(folder), Doubts()
	return v.Tree(folder, func(f File) error {
		if lacked(f) || f.Through > len(folder) || f.Private {
			return nil
		} else if err := doubt(f); err != nil {
			return fmt.Errorf("%q cannot be published: %w", f.Path, err)
		} else if f.IsFolder() || f.Path == folder {
			return nil
		}
		return visit(f)
	})
}
