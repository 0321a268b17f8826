package names

import (
	"cmp"
	"errors"
	slashed "path"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/nametree"
)

var errNotFree = errors.New("the path is taken")

// IsFreeFor reports whether no finished version with other content has a path, and no folder the name of a file or the reverse.
func (v View) IsFreeFor(f File) (bool, error) {
	otherKind := f.Path + "/"
	if f.IsFolder() {
		otherKind = f.Path[:len(f.Path)-1]
	}
	same, errSame := v.Versions(f.Path)
	others, err := v.Versions(otherKind)
	differs := func(old File) bool { return !old.SameContent(f) }
	return len(finished(others)) == 0 && !slices.ContainsFunc(finished(same), differs), cmp.Or(errSame, err)
}

// FileAbove returns the path of a file or link that has the name of a folder above an absolute path, or nothing.
func (v View) FileAbove(path string) (string, error) {
	for above := slashed.Dir(path); above != "/"; above = slashed.Dir(above) {
		if versions, err := v.Versions(above); err != nil || len(finished(versions)) > 0 {
			return above, err
		}
	}
	return "", nil
}

// redoDeposit repeats an import under a lasting name on names that another folder has added to. It reports
// false, and changes nothing, if the draft is of another kind of import or one of its paths has been taken.
func (e *Edit) redoDeposit(h *head, before, after nametree.Tree) (bool, error) {
	ours := e.View()
	each := func(visit func(f File, now []File) error) error {
		return diffVersions(before, after, func(path string, was, is []File) error {
			now, err := ours.Versions(path)
			i := slices.IndexFunc(is, func(f File) bool { return f.Revision == h.revision })
			if err != nil || i < 0 || len(was) > 0 && len(now) == 0 {
				return cmp.Or(err, errNotFree)
			}
			return visit(is[i], now)
		})
	}
	root := h.draft.names[0]
	private, err := ours.PrivateFolderOf(root)
	if err != nil || private != "" || before.Root == after.Root {
		return false, err
	}
	if above, err := ours.FileAbove(root); above != "" || err != nil {
		return false, err
	}
	drops := e.next.dropsUnknownTo(h)
	err = each(func(f File, now []File) error {
		free, err := ours.IsFreeFor(f)
		dropped := e.takenDown[f.ID] || slices.ContainsFunc(now, func(f File) bool { return f.Dropped }) ||
			slices.ContainsFunc(drops, func(s scope) bool { return Within(f.Path, s.root) })
		if err == nil && (!free || dropped || f.Source == "" || f.Unfinished || f.IsRegular() && isWithdrawn(e.archive, f.ID)) {
			return errNotFree
		}
		return err
	})
	if errors.Is(err, errNotFree) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, e.Update(func(put func(string, []File) error) error {
		return each(func(f File, now []File) error {
			if standing, found := Standing(now); found && (f.IsFolder() || standing.Deposited != "" && isStored(e.archive, f.ID)) {
				return nil
			}
			f.Revision, f.Added = e.Revision(), false
			return put(f.Path, MergeVersions(append(now, f)))
		})
	})
}
