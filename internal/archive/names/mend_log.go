package names

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/nametree"
)

// mendLog puts back the nodes of older snapshots that were given up with a pack, if another head
// in the cache has them, as a backup's may. That head's packs are deleted once the edit is signed.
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
	end := min(h.packs.Size(), e.log.start)
	return eachSnapshot(e.View().history, "", func(s Snapshot) error {
		if s.paths.End() > end {
			return nil
		}
		return cmp.Or(ctx.Err(), mender.Mend(s.paths))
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
