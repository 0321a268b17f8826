package names

import (
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/archive"
)

// Interrupted ends the command of the draft that an interrupted import leaves.
const Interrupted = " (interrupted)"

// SaveInterrupted is SaveDraft for an import that did not finish. Of all that the edit has changed it keeps
// only the versions that were read, as Unfinished. So the last finished import stays whole, and the next resumes.
func (e *Edit) SaveInterrupted(root string, began int64) error {
	walked := e.paths()
	e.next.paths = e.from.current.paths
	before := e.paths()
	err := e.Update(func(put func(string, []File) error) error {
		return diffVersions(before, walked, func(path string, was, is []File) error {
			i := slices.IndexFunc(is, func(f File) bool { return f.Revision == e.Revision() })
			if i < 0 {
				return nil
			}
			read := is[i]
			known := func(f File) bool {
				return f.Deleted == 0 && f.SameContent(read) && (!f.IsRegular() || f.VouchesFor(read))
			}
			if slices.ContainsFunc(finished(was), known) {
				return nil
			}
			read.Unfinished, read.Imported = true, began
			return put(path, MergeVersions(append(was, read)))
		})
	})
	if err == nil {
		err = e.SettleClashes(root, func(string) {})
	}
	if err != nil {
		return err
	}
	return e.SaveDraft("import " + root + Interrupted)
}

// HasInterruptedImport reports whether Settle would list the files of an import that was interrupted.
func HasInterruptedImport(a *archive.Archive) (found bool, err error) {
	err = with(a, func(s *state) error {
		for _, h := range s.heads {
			if !h.draft {
				continue
			}
			log, closeLog := openPaths(a, h)
			err := eachSnapshot(log.At(h.history), h.key(), func(draft Snapshot) error {
				signed, err := s.paths.At(s.signed.history).Get(draft.key)
				found = found || signed == nil && strings.HasSuffix(draft.Command, Interrupted)
				return err
			})
			closeLog()
			if err != nil {
				return err
			}
		}
		return nil
	})
	return found, err
}
