package names

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// An Edit makes the next snapshot. Its user holds the names' lock.
type Edit struct {
	archive *archive.Archive
	from    *state
	// next is the new head, whose history gets snapshot when the edit is saved.
	next     head
	snapshot Snapshot
	log      *tail
	// changed reports a change that is not to the paths.
	changed   bool
	takenDown map[mesh.ItemID]bool
	changes   changes
}

// withEdit calls use with an Edit of the current head.
func (s *state) withEdit(use func(*Edit) error) error {
	a, last := s.archive, s.current.newest()
	e := &Edit{archive: a, from: s, next: *s.current, takenDown: s.current.takenDown(), changes: changes{upTo: last.paths}}
	e.snapshot = Snapshot{Number: last.Number + 1, Time: a.Now(), Reason: a.Reason, paths: last.paths, maker: makerIn(a)}
	_, _ = rand.Read(e.snapshot.stamp[:]) // it never fails
	e.next.revision++
	e.next.chain, e.next.replaces = cmp.Or(chainOf(a), e.next.chain), slices.Clone(e.next.replaces)
	e.next.draft = &draft{decidedBy: a.Version.Ref(), topBefore: s.current.top}
	for _, h := range s.drafts {
		e.next.draft.order = h.draft.order + 1
	}
	var err error
	if e.log, err = newTail(a, s.current.log(), s.paths.Read); err != nil {
		return err
	}
	defer e.log.file.Close()
	return withAdvice(use(e))
}

// Change takes the names' lock, and calls edit to make the next snapshot. Only Commit or SaveUnsigned keeps that.
//
// The edit starts from all the names that the folder has, signed or not. Nothing is signed before its Commit,
// so no change lists a file that the edit takes away, and an edit that is refused lists none.
func Change(ctx context.Context, a *archive.Archive, edit func(*Edit) error) error {
	lock, err := a.LockNames()
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := a.Ready(); err != nil {
		return err
	}
	s, err := prepare(ctx, a, nil)
	if err != nil {
		return err
	}
	return s.withEdit(edit)
}

func (e *Edit) paths() nametree.Tree {
	return nametree.Tree{Root: e.snapshot.paths, Read: e.log.read, Cache: e.from.paths.Cache}
}

// View reads the names as the edit has left them so far.
func (e *Edit) View() View {
	return View{paths: e.paths(), history: e.next.snapshots, pending: new(e.snapshot), number: e.snapshot.Number}
}

// Revision returns the File.Revision of what the edit changes.
func (e *Edit) Revision() uint64 { return e.next.revision }

// Update gives new versions to the paths that fill puts, which must rise. With none, a path is removed.
func (e *Edit) Update(fill func(put func(path string, versions []File) error) error) error {
	var stretches []nametree.Stretch
	root, err := e.paths().Edit(e.log.append, func(put func(string, []byte) error) error {
		return fill(func(path string, versions []File) error {
			stretches = cover(stretches, path)
			return put(path, encodeVersions(versions))
		})
	})
	if err != nil {
		return err
	}
	if e.changes.upTo == e.snapshot.paths {
		e.changes = changes{append(e.changes.stretches, stretches...), root}
	}
	e.snapshot.paths = root
	return nil
}

// amend calls change for each version that each visits, and stores those that it alters.
func (e *Edit) amend(each func(visit func([]File) error) error, change func(*File) error) error {
	return e.Update(func(put func(string, []File) error) error {
		return each(func(versions []File) error {
			altered := false
			for i, was := range versions {
				if err := change(&versions[i]); err != nil {
					return err
				}
				altered = altered || versions[i] != was
			}
			if !altered {
				return nil
			}
			return put(versions[0].Path, versions)
		})
	})
}

// Lacks reports whether the catalog lacks a file's item, or has it with another size. The edit's change
// then lists it, if the edit records the file anew. It also sets f.Added if the catalog lacks the item.
func (e *Edit) Lacks(f *File) (bool, error) {
	it, listed, err := e.archive.Version.Item(f.ID)
	if err == nil && !listed {
		f.Added, f.Inventoried = true, false
	}
	return !listed || it.Size != f.Size, err
}

// WasDropped reports whether a drop has taken away what an import has found: those bytes by
// their ID, or that path with them. versions are those that the path has.
func (e *Edit) WasDropped(found File, versions []File) (bool, error) {
	if slices.ContainsFunc(versions, func(f File) bool { return f.Dropped && f.SameContent(found) }) {
		return !found.IsFolder(), nil
	}
	if !found.IsRegular() || !e.takenDown[found.ID] {
		return false, nil
	}
	_, listed, err := e.archive.Version.Item(found.ID) // an inventory may have listed it since
	return !listed, err
}

// BringBack lets later imports list the bytes of a file that WasDropped.
func (e *Edit) BringBack(f File) {
	if e.takenDown[f.ID] {
		delete(e.takenDown, f.ID)
		e.snapshot.broughtBack = append(e.snapshot.broughtBack, f.ID)
	}
}

func (e *Edit) isEmpty() bool { return e.snapshot.paths == e.from.paths.Root && !e.changed }

// save keeps the edit as a draft, unless it changes nothing. Its head is written last.
func (e *Edit) save(command string) error {
	if e.isEmpty() {
		return nil
	}
	if err := e.finish(command); err != nil {
		return err
	}
	return e.next.save(e.archive)
}

// finish writes the edit's packs to the cache, and completes the new head.
func (e *Edit) finish(command string) (err error) {
	a, h, s := e.archive, &e.next, &e.snapshot
	s.Command = command
	if s.packs, err = e.log.cut(a, e.log.start); err != nil {
		return err
	}
	if s.paths != e.from.paths.Root {
		if h.top, err = e.log.top(s.paths); err != nil {
			return err
		}
		if e.changes.upTo == s.paths {
			changedField.Set(&s.fields, e.changes.stretches)
		}
	}
	h.add(*s)
	needed := h.public.Items()
	for _, p := range e.from.current.public.Items() {
		h.replaces = append(h.replaces, p.ID)
	}
	slices.SortFunc(h.replaces, catalog.CompareIDs)
	h.replaces = slices.DeleteFunc(slices.Compact(h.replaces), func(id mesh.ItemID) bool {
		_, listed, err := a.Version.Item(id)
		return !listed && err == nil || slices.ContainsFunc(needed, func(p nametree.Pack) bool { return p.ID == id })
	})
	return nil
}

// ErrOvertaken means that another folder of the archive has changed the same names first. The edit is safe to make again.
var ErrOvertaken = errors.New("another folder of the archive has changed the same names meanwhile; run the command again")

// Commit saves the edit, and signs it with the drafts before it. It counts the files' items that it lists or corrects.
// If the names have moved meanwhile, the edit is made again on the newest. An edit that is too large for its
// change to carry stays a draft until providers hold its packs; see Unstored.
func (e *Edit) Commit(ctx context.Context, command string) (listed uint64, err error) {
	if err := e.save(command); err != nil {
		return 0, err
	}
	e.archive.Edit, e.archive.EditStamp = command, [16]byte{}
	if !e.isEmpty() {
		e.archive.EditStamp = e.snapshot.stamp
	}
	own := &ownEdit{stamp: e.snapshot.stamp, command: command}
	listed, err = signDrafts(context.WithoutCancel(ctx), e.archive, own) // the work is done, and signing it is brief
	if kind := e.next.draft.kind; err != nil && kind != kindImport {     // the user hears that it failed, so no later command may sign it
		return listed, errors.Join(err, own.discard(e.archive))
	} else if err != nil {
		return listed, err
	} else if own.overtaken {
		return listed, ErrOvertaken
	}
	return listed, e.archive.ClearOvertaken(command) // it has now been repeated
}
