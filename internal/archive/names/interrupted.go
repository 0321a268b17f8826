package names

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
)

// Interrupted ends the command of the draft that an interrupted import leaves.
const Interrupted = " (interrupted)"

// SaveUnsigned keeps the edit as the draft of an interrupted import.
func (e *Edit) SaveUnsigned(root string) error {
	e.next.draft.kind, e.next.draft.names = kindInterrupted, []string{root}
	return e.save("import " + root + Interrupted)
}

// KeepOnlyRead takes back all that an import has changed, and adds the versions that it has read as Unfinished.
// So the last finished import stays whole, and the next resumes.
func (e *Edit) KeepOnlyRead(root string, began int64) error {
	walked, before := e.paths(), e.paths().At(e.from.paths.Root)
	e.snapshot.paths = before.Root
	err := e.Update(func(put func(string, []File) error) error {
		return diffVersions(before, walked, func(_ string, was, is []File) error {
			i := slices.IndexFunc(is, func(f File) bool { return f.Revision == e.Revision() })
			if i < 0 {
				return nil
			}
			is[i].Imported = began
			return putUnfinished(was, is[i], put)
		})
	})
	if err != nil {
		return err
	}
	return e.SettleClashes(root, func(string) {})
}

// putUnfinished puts a version that was read beside those of its path, unless a finished one says as much.
func putUnfinished(versions []File, read File, put func(string, []File) error) error {
	known := func(f File) bool {
		return f.IsCurrent() && !f.Unfinished && f.Deleted == 0 && f.SameContent(read) && (!f.IsRegular() || f.VouchesFor(read) && f.SearchVersion >= read.SearchVersion)
	}
	if slices.ContainsFunc(versions, known) {
		return nil
	}
	read.Unfinished = true
	return put(read.Path, MergeVersions(append(versions, read)))
}

// HasInterruptedImport reports whether Settle would list the files of an import that was interrupted, and that no later edit has gone on from.
func HasInterruptedImport(a *archive.Archive) (found bool, err error) {
	err = withKnown(a, func(s *state) error {
		found = s.hasInterruptedImport()
		return nil
	})
	return found, err
}

func (s *state) hasInterruptedImport() bool {
	return slices.ContainsFunc(slices.Concat(s.unsigned, s.displaced()), func(h *head) bool {
		return h.draft.kind == kindInterrupted && h.draft.seenIn.Seq == 0
	})
}
