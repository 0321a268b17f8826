package names

import (
	"context"
	"iter"
)

// byPath groups the entries that read visits into the versions of each path.
func byPath(read func(visit func(File) error) error, visit func(versions []File) error) error {
	var versions []File
	err := read(func(f File) (err error) {
		if len(versions) > 0 && versions[0].Path != f.Path {
			err, versions = visit(versions), nil
		}
		versions = append(versions, f)
		return err
	})
	if err != nil || len(versions) == 0 {
		return err
	}
	return visit(versions)
}

// PairPaths joins two sources that go by rising path. Either of a pair is nil if its source lacks the path.
// If a source fails, it stops there, so that no path seems to be missing.
func PairPaths(left, right func(visit func([]File) error) error, visit func(l, r []File) error) error {
	var rightErr error
	next, stop := iter.Pull(func(yield func([]File) bool) {
		rightErr = right(func(versions []File) error {
			if !yield(versions) {
				return context.Canceled
			}
			return nil
		})
	})
	defer stop()
	r, more := next()
	onlyRight := func(before func(path string) bool) error {
		for ; more && before(r[0].Path); r, more = next() {
			if err := visit(nil, r); err != nil {
				return err
			}
		}
		return rightErr
	}
	err := left(func(l []File) error {
		if err := onlyRight(func(path string) bool { return path < l[0].Path }); err != nil {
			return err
		}
		var same []File
		if more && r[0].Path == l[0].Path {
			same = r
			r, more = next()
		}
		return visit(l, same)
	})
	if err != nil {
		return err
	}
	return onlyRight(func(string) bool { return true })
}
