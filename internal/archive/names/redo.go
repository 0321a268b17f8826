package names

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	slashed "path"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// A draft is displaced if the catalog's history has gone on without it. It is then made again on the newest snapshot.
// That is exact if the paths which it speaks for are as it found them. Otherwise another folder has overtaken it:
// which of the two saw the later state cannot be known, so the other's stands, and the user is told.

// An ownEdit is the edit that the running command has just made. That command answers for it.
type ownEdit struct {
	stamp     [16]byte
	command   string
	overtaken bool
}

func (own *ownEdit) is(h *head) bool { return own != nil && own.stamp == h.newest().stamp }

// answersFor reports whether a draft is the edit's, or is from an earlier run of its command.
// A repeated command may find all its work in such a draft, and then has none of its own.
func (own *ownEdit) answersFor(h *head) bool {
	return own.is(h) || own != nil && own.command == h.newest().Command
}

// discard deletes the edit's draft, unless the catalog has it after all.
func (own *ownEdit) discard(a *archive.Archive) error {
	return withKnown(a, func(s *state) (err error) {
		for _, h := range s.drafts {
			if own.is(h) && !s.signed().includes(h.newest()) {
				err = errors.Join(err, h.remove(a))
			}
		}
		return err
	})
}

// redoDisplaced makes each displaced draft again, and returns the state after that.
// One whose paths cannot be read stays as it is, until they can.
func (s *state) redoDisplaced(ctx context.Context, own *ownEdit) (*state, error) {
	a := s.archive
	s, err := s.withoutUnfitDrafts(ctx, own)
	if err == nil {
		s, err = s.withTakenBack()
	}
	if err != nil {
		return nil, err
	}
	if a.Fetcher != nil && len(s.displaced()) > 0 && len(lacked(a, s.base.packs())) > 0 {
		_ = Fetch(ctx, a, a.Fetcher) // a draft that needs a missing pack says so below
		now, err := loadOpened(a)
		if err != nil {
			return nil, err
		}
		s = now
	}
	for _, h := range s.displaced() {
		if s.current.includes(h.newest()) { // a crash has left it twice
			continue
		}
		var overtaken bool
		err := s.withEdit(func(e *Edit) (err error) {
			overtaken, err = e.redo(ctx, h, own.is(h))
			return err
		})
		switch {
		case errors.Is(err, nametree.ErrDamaged):
			a.Warn(fmt.Sprintf("%q waits to be signed again: %v", h.newest().Command, err))
			overtaken = true
		case err != nil:
			return nil, err
		default:
			if err := h.remove(a); err != nil {
				return nil, err
			}
		}
		if overtaken && own.answersFor(h) {
			own.overtaken = true
		}
		if s, err = load(a); err != nil {
			return nil, err
		}
	}
	return s, nil
}

// redo makes a draft's edit again, and saves that. Unless it is the running command's, the user may have seen its number, and is told if it was overtaken.
func (e *Edit) redo(ctx context.Context, h *head, isOwn bool) (overtaken bool, err error) {
	was, d := h.newest(), e.next.draft
	e.snapshot.stamp, e.snapshot.Time, e.snapshot.formerly = was.stamp, was.Time, was.formerly
	e.snapshot.Reason = was.Reason
	if !isOwn && was.Number != e.snapshot.Number {
		e.snapshot.formerly = append(slices.Clip(was.formerly), was.Number)
	}
	d.order, d.kind, d.names = h.draft.order, h.draft.kind, h.draft.names
	for _, p := range slices.Concat(was.packs, h.public.Items()) { // they may have been listed, for providers to hold first
		if !slices.Contains(e.from.current.packs(), p) {
			e.next.replaces = append(e.next.replaces, p.ID)
		}
	}
	command := was.Command
	switch d.kind {
	case kindImport, kindInterrupted:
		if overtaken, err = e.redoImport(ctx, h); overtaken && d.kind == kindImport {
			command += overtakenMark
		}
		if m, private := h.marks()[d.names[0]]; private && !overtaken {
			e.mark(d.names[0], m)
		}
		e.markAs(h)
		overtaken = overtaken && d.kind == kindImport
	case kindDrop:
		overtaken, err = e.redoDrop(h)
	case kindCopies:
		e.setCopies(d.names[0], h.copies[d.names[0]])
	case kindCode:
		e.setCode(d.names[0], h.codes[d.names[0]])
	default:
		overtaken = true
	}
	if err == nil && overtaken && !isOwn {
		err = e.archive.NoteOvertaken(was.Command)
	}
	if err != nil {
		return false, err
	}
	return overtaken, e.save(command)
}

// overtakenMark ends the command of a snapshot that has only the additions of an import.
const overtakenMark = " (overtaken)"

// redoImport repeats what an import changed. If it was overtaken, it replaces and deletes nothing, and only
// keeps what it read beside the other folder's versions, as an interrupted import does.
func (e *Edit) redoImport(ctx context.Context, h *head) (overtaken bool, err error) {
	before, after := h.trees(e.archive)
	was, root := h.newest(), h.draft.names[0]
	takenBefore := h.takenDown()
	same, err := sameAround(root, before, e.paths())
	if err == nil && same {
		err = diffVersions(before, after, func(_ string, _, is []File) error {
			same = same && !slices.ContainsFunc(is, func(f File) bool {
				return e.takenDown[f.ID] && !takenBefore[f.ID] && !slices.Contains(was.broughtBack, f.ID) || f.Revision == h.revision && isWithdrawn(e.archive, f.ID)
			})
			return ctx.Err()
		})
	}
	if err != nil {
		return false, err
	} else if !same {
		if done, err := e.redoDeposit(h, before, after); done || err != nil {
			return false, err
		}
		return true, e.keepAdditions(ctx, h, before, after)
	}
	e.changed, e.snapshot.broughtBack = len(was.scopes) > 0, was.broughtBack
	for _, s := range was.scopes {
		s.number = e.snapshot.Number
		e.snapshot.scopes = append(e.snapshot.scopes, s)
	}
	ours := e.paths()
	return false, e.Update(func(put func(string, []File) error) error {
		return diffVersions(before, after, func(path string, _, is []File) error {
			now, err := versionsAt(ours, path)
			for i, f := range is {
				is[i].Added = false // it may speak of a change that was set aside
				if f.Revision == h.revision {
					is[i].Revision = e.Revision()
				} else if j := slices.IndexFunc(now, f.SameContent); j >= 0 {
					is[i].Revision = now[j].Revision
				}
			}
			return cmp.Or(err, ctx.Err(), put(path, is))
		})
	})
}

// keepAdditions adds as Unfinished the versions that a draft has read, but for those that a drop has taken away since.
func (e *Edit) keepAdditions(ctx context.Context, h *head, before, after nametree.Tree) error {
	drops := e.next.dropsUnknownTo(h)
	ours := e.paths()
	err := e.Update(func(put func(string, []File) error) error {
		return diffVersions(before, after, func(path string, was, is []File) error {
			now, err := versionsAt(ours, path)
			i := slices.IndexFunc(is, func(f File) bool { return f.Revision == h.revision })
			if err := cmp.Or(err, ctx.Err()); err != nil || i < 0 || e.takenDown[is[i].ID] || isWithdrawn(e.archive, is[i].ID) {
				return err
			}
			lostName := len(was) > 0 && len(now) == 0 || slices.ContainsFunc(now, func(f File) bool { return f.Dropped && !slices.Contains(was, f) })
			if lostName || slices.ContainsFunc(drops, func(s scope) bool { return Within(path, s.root) }) {
				return nil
			}
			read := is[i]
			read.Revision, read.Added = e.Revision(), false
			return putUnfinished(now, read, put)
		})
	})
	if err != nil {
		return err
	}
	return e.SettleClashes(h.draft.names[0], func(string) {})
}

// dropsUnknownTo returns the scopes of the drops that another history lacks.
func (h *head) dropsUnknownTo(other *head) (drops []scope) {
	for i, s := range h.snapshots {
		shared := i < len(other.snapshots) && other.snapshots[i].ID == s.ID
		if !shared && !other.includes(s) {
			drops = append(drops, slices.DeleteFunc(slices.Clone(s.scopes), func(s scope) bool { return s.kind != scopeDrop })...)
		}
	}
	return drops
}

// redoDrop tests a drop afresh. One by path is overtaken if another folder has changed those paths, since the user has not seen what is there now.
func (e *Edit) redoDrop(h *head) (overtaken bool, err error) {
	before, _ := h.trees(e.archive)
	for _, name := range h.draft.names {
		if slashed.IsAbs(name) {
			if same, err := sameAround(name, before, e.paths()); !same || err != nil {
				return true, err
			}
		}
	}
	d := newDrop(h.draft.recursive)
	d.again = true
	return false, d.apply(e, h.draft.names)
}

// sameAround reports whether two trees have the same versions at and under a path, and no other file or link in the place of a folder above it.
func sameAround(path string, x, y nametree.Tree) (bool, error) {
	errDiffers := errors.New("they differ")
	around := func(tree nametree.Tree) func(func([]File) error) error {
		return func(visit func([]File) error) error { return View{paths: tree}.pathsAround(path, visit) }
	}
	err := PairPaths(around(x), around(y), func(left, right []File) error {
		if !slices.EqualFunc(left, right, File.sameRecord) {
			return errDiffers
		}
		return nil
	})
	if errors.Is(err, errDiffers) {
		return false, nil
	}
	return err == nil, err
}

// sameRecord leaves out the fields that change when an edit is made again.
func (f File) sameRecord(other File) bool {
	other.Revision, other.Added = f.Revision, f.Added
	return f == other
}

// EditStands reports whether the history has this process's last edit of the names, and no other folder has overtaken that.
func EditStands(a *archive.Archive) (stands bool, err error) {
	overtaken, err := a.Overtaken()
	if err != nil || slices.ContainsFunc(overtaken, func(e archive.Entry) bool { return e.Command == a.Edit }) {
		return false, err
	}
	err = with(a, func(s *state) error {
		stands = s.current.includes(Snapshot{stamp: a.EditStamp})
		return nil
	})
	return stands && a.EditStamp != [16]byte{}, err
}

// ForgetDrafts deletes every draft and every head but the catalog's, so that nothing from after a change that
// the folder goes back to is signed again. The caller holds the names' lock.
func ForgetDrafts(a *archive.Archive) error {
	return forget(a, func(*head) bool { return true })
}

// ForgetDraftsOf is ForgetDrafts that spares the drafts which other keys have made.
func ForgetDraftsOf(a *archive.Archive, stolen []keys.SignKey) error {
	return forget(a, func(h *head) bool {
		key := h.newest().maker.key
		return h.draft == nil || slices.Contains(stolen, key) || !a.Version.Charter().MaySign(key)
	})
}

func forget(a *archive.Archive, selects func(*head) bool) error {
	listed, _, err := listedHead(a.Version)
	for _, suffix := range []string{draftSuffix, headSuffix} {
		heads, errHeads := loadHeads(a, suffix)
		for _, h := range heads {
			if h.newest().ID != listed && selects(h) {
				err = cmp.Or(err, h.remove(a))
			}
		}
		err = cmp.Or(err, errHeads)
	}
	return err
}
