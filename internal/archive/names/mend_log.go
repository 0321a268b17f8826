package names

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/nametree"
)

// mendLog puts back the nodes and records of older snapshots that were given up with a pack, if another
// head in the cache has them, as a backup's may. That head's packs are deleted once the edit is signed.
func (e *Edit) mendLog(ctx context.Context, h *head) error {
	theirs, closeLog := openPaths(e.archive, h)
	defer closeLog()
	from, differs, err := e.firstDifference(h, theirs)
	if !differs || err != nil {
		return err
	}
	mender := nametree.Mender{Read: e.log.read, Other: theirs.Read, From: from, Found: func(stored []byte, offset uint64) {
		e.log.patches, e.changed = append(e.log.patches, patch{offset, stored}), true
	}}
	end, numbers := min(h.packs.Size(), e.log.start), map[uint64]bool{}
	err = eachSnapshot(e.View().history, "", func(s Snapshot) error {
		if numbers[s.Number] = true; s.paths.End() > end {
			return nil
		}
		return cmp.Or(ctx.Err(), mender.Mend(s.paths))
	})
	if err != nil || !isComplete(e.archive, h) {
		return err
	}
	for _, s := range e.regained {
		numbers[s.Number] = true
	}
	return e.regain(ctx, theirs.At(h.history), func(s Snapshot) bool { return s.Number < e.next.number && !numbers[s.Number] })
}

// regain copies to the edit's log those snapshots of another history whose records were lost. Only a loss skips a number.
// Each copy shares the nodes of the one before.
func (e *Edit) regain(ctx context.Context, history nametree.Tree, isLost func(Snapshot) bool) error {
	original, copied := history.At(nametree.Ref{}), e.paths().At(nametree.Ref{})
	return eachSnapshot(history, "", func(s Snapshot) error {
		if !isLost(s) {
			return nil
		}
		paths := history.At(s.paths)
		switch err := nametree.Diff(original, paths, func(string, []byte, []byte) error { return ctx.Err() }); {
		case errors.Is(err, nametree.ErrDamaged): // that log has lost a part too
			return nil
		case err != nil:
			return err
		}
		root, err := copied.Edit(e.log.append, func(put func(string, []byte) error) error {
			return nametree.Diff(original, paths, func(path string, _, record []byte) error { return put(path, record) })
		})
		original, copied.Root, s.paths = paths, root, root
		e.regained, e.changed = append(e.regained, s), true
		return err
	})
}

// firstDifference returns the offset of the first readable pack of a head whose bytes are not those of the edit's log.
func (e *Edit) firstDifference(h *head, theirs nametree.Tree) (offset uint64, differs bool, err error) {
	for _, p := range h.packs {
		if offset < e.log.start && !slices.Contains(e.log.packs, p) {
			size := min(p.Size, e.log.start-offset)
			our, their := make([]byte, size), make([]byte, size)
			switch err := cmp.Or(e.log.read(our, offset), theirs.Read(their, offset)); {
			case errors.Is(err, nametree.ErrDamaged):
			case err != nil || !bytes.Equal(our, their):
				return offset, true, err
			}
		}
		offset += p.Size
	}
	return 0, false, nil
}
