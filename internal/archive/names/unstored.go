package names

import (
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/publication"
)

// An edit is signed first, and stored afterwards. The catalog shows whether that is still owed: its
// pointers differ from the signed head, or it lists the items which that head replaces.

// Unstored reports whether the signed snapshot has still to take the place of the one before in the mesh.
func Unstored(a *archive.Archive) (bool, error) {
	idle, err := nothingToRetire(a)
	return !idle && err == nil, err
}

// ReadersSee returns the imported folder behind each public name that the catalog points readers at, and reports
// whether those are the newest published names. If they are older, it knows them only while it has their head.
func ReadersSee(a *archive.Archive) (folders map[string]string, newest bool, err error) {
	err = with(a, func(s *state) error {
		newest = len(s.unread) > 0 // the folder is the one that is behind
		for _, h := range append([]*head{s.current}, s.heads...) {
			if seen, err := h.public.IsListedBy(a.Version); seen || err != nil {
				folders, newest = h.public.Published(), h == s.current
				return err
			}
		}
		return nil
	})
	return folders, newest, err
}

// pointsAt reports whether the catalog points readers at some published names.
func (s *state) pointsAt(public publicNames) (bool, error) {
	seen, err := publication.Seen(s.archive.Version)
	return seen == public.Head(), err
}

// repeatsUnpublish reports whether a name has been taken away by the last edit, or by one that readers do not see yet.
func (e *Edit) repeatsUnpublish(name string) (bool, error) {
	seen, _, err := ReadersSee(e.archive)
	if _, found := seen[name]; found || err != nil || e.from.signed.number == 0 {
		return found, err
	}
	last, err := e.from.snapshot(e.from.signed.number)
	return last.Command == "unpublish "+name, err
}
