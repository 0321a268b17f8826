package names

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
)

// When a head that lacks a pack is given up, its log goes on with a stand-in of the same size in that pack's
// place. So no offset moves, and its snapshots lose only the nodes that were in that pack.

// takeReadable takes in what can be read of a listed head that lacks some pack, and counts the gaps in it.
// As when whole heads are joined, the longer history stays.
func (e *Edit) takeReadable(ctx context.Context, h *head) (gaps int, err error) {
	e.replace(h)
	if included, err := e.includes(h.key()); included || err != nil {
		return 0, err
	}
	e.next.number = max(e.next.number, h.number+1)
	log, closeLog := openPaths(e.archive, h)
	defer closeLog()
	ours, errOurs := countSnapshots([]nametree.Tree{e.from.paths.At(e.from.current.history)})
	theirs, errTheirs := countSnapshots(e.historiesOf(h, log))
	if err := cmp.Or(errOurs, errTheirs, e.noteLostGaps(h, log)); err != nil {
		return 0, err
	}
	if theirs <= ours || e.log.size > 0 { // the second means that the edit has taken in another head
		return e.salvage(ctx, h)
	}
	if gaps, err = e.continueLog(ctx, h); err != nil {
		return 0, err
	}
	if included, err := e.includes(h.key()); err != nil {
		return 0, err
	} else if !included {
		e.taken = append(e.taken, h.key())
	}
	return gaps, e.takeInOthers(ctx)
}

func countSnapshots(histories []nametree.Tree) (count int, err error) {
	_, err = scanReadable(histories, "", afterAllKeys, func(_ string, record []byte) error {
		if !bytes.Equal(record, present) {
			count++
		}
		return nil
	})
	return count, err
}

// historiesOf returns a head's history after its fallbacks, among which is the folder's own if the head includes that.
func (e *Edit) historiesOf(h *head, log nametree.Tree) []nametree.Tree {
	earlier, _ := h.earlierRoots()
	trees := withEarlier(log, earlier, h.history)
	if signed := e.from.signed; slices.Contains(h.replaces, signed.item.ID) {
		return withOwn(trees, e.from.paths.At(signed.history))
	}
	return trees
}

// withOwn adds a tree of the folder to the fallbacks of the last of some trees, in the order of their age.
func withOwn(trees []nametree.Tree, own nametree.Tree) []nametree.Tree {
	i := len(trees) - 1
	for i > 0 && trees[i-1].Root.Offset > own.Root.Offset {
		i--
	}
	return slices.Insert(trees, i, own)
}

// continueLog makes the edit start from what is readable of a head, and not from the folder's current one.
func (e *Edit) continueLog(ctx context.Context, h *head) (gaps int, err error) {
	a, own, mended := e.archive, e.from, *h
	if mended.packs, err = e.withStandIns(h.packs); err != nil {
		return 0, err
	}
	theirs, closeLog := openPaths(a, &mended)
	_, earlier := h.earlierRoots()
	paths, history := withOwn(withEarlier(theirs, earlier, h.paths), own.paths), e.historiesOf(h, theirs)

	from := *own
	from.signed, from.current, from.close = &mended, &mended, func() { own.close(); closeLog() }
	from.heads = slices.DeleteFunc(slices.Clone(own.heads), func(other *head) bool { return other == h })
	e.from, e.log = &from, &tail{packs: mended.packs, before: theirs.Read, start: mended.packs.Size(), file: e.log.file}

	var errs [3]error
	var lostPaths, lostHistory []stretch
	mended.paths, lostPaths, errs[0] = e.copyReadable(ctx, paths)
	mended.history, lostHistory, errs[1] = e.copyReadable(ctx, history)
	mended.converted, _, errs[2] = e.copyReadable(ctx, withOwn(withEarlier(theirs, nil, h.converted), own.paths.At(own.current.converted)))
	e.noteGaps(h.key(), lostPaths)
	n := &e.next
	n.paths, n.history, n.converted, n.fallbacks = mended.paths, mended.history, mended.converted, h.fallbacks
	n.revision, from.paths = max(n.revision, h.revision+1), e.paths()
	if err := cmp.Or(errs[:]...); err != nil {
		return 0, err
	}
	return len(lostPaths) + len(lostHistory), diffVersions(from.paths.At(nametree.Ref{}), from.paths, func(_ string, _, is []File) error { return e.noteSalvaged(h, is) })
}

// copyReadable writes as a new tree what scanReadable gives.
func (e *Edit) copyReadable(ctx context.Context, trees []nametree.Tree) (root nametree.Ref, unread []stretch, err error) {
	root, err = nametree.Tree{}.Edit(e.log.append, func(put func(string, []byte) error) (err error) {
		unread, err = scanReadable(trees, "", afterAllKeys, func(key string, record []byte) error { return cmp.Or(ctx.Err(), put(key, record)) })
		return err
	})
	return root, unread, err
}

// withStandIns returns some packs, with a new one in place of each that the cache lacks. That has what is left
// of a damaged copy, or else the same stretch of the folder's own log, which may share its start with theirs.
// Each node is authenticated, so wrong bytes cannot be read as names.
func (e *Edit) withStandIns(packs nametree.Packs) (_ nametree.Packs, err error) {
	a, ownSize := e.archive, e.from.current.packs.Size()
	packs = slices.Clone(packs)
	for i, p := range packs {
		if isCached(a, p) {
			continue
		}
		data := bytes.Repeat(p.ID[:], int(p.Size)/len(p.ID)+1)[:p.Size] // so that no two stand-ins are one item
		if offset := packs[:i].Size(); offset < ownSize {
			err = e.from.paths.Read(data[:min(p.Size, ownSize-offset)], offset)
		}
		damaged, errDamaged := os.ReadFile(cachePath(a, p.ID) + damagedSuffix)
		if err := cmp.Or(err, archive.IgnoreAbsent(errDamaged)); err != nil {
			return nil, err
		}
		copy(data, damaged)
		if packs[i], err = cacheNewItem(a, data); err != nil {
			return nil, err
		}
	}
	return packs, nil
}

// readAroundGaps calls use with the view of an older snapshot, which passes over the names that are lost. It then fails if it met any.
func readAroundGaps(v View, use func(View) error) error {
	var first atomic.Pointer[nametree.NodeError]
	v.paths.Damaged = func(gap *nametree.NodeError) { first.CompareAndSwap(nil, gap) }
	err := use(v)
	gap := first.Load()
	if gap == nil {
		return err
	}
	lacks := "all its names"
	if gap.Last != "" {
		lacks = fmt.Sprintf("some names, such as %q", gap.Last)
	}
	return errors.Join(err, fmt.Errorf("the snapshot lacks %s: %w; %w, unless their part was given up", lacks, gap, errRecoverAdvice))
}
