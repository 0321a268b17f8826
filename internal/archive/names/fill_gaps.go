package names

import (
	"cmp"
	"context"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/nametree"
)

// fillGaps takes lost names from a head, if the cache has all of it, as a backup may.
func (e *Edit) fillGaps(ctx context.Context, h *head) error {
	gaps, err := openGaps(e.View().history, 0)
	if len(gaps) == 0 || err != nil || !isComplete(e.archive, h) || isOtherChain(e.archive, h.chain) {
		return err
	}
	log, closeLog := openPaths(e.archive, h)
	defer closeLog()
	for _, g := range gaps {
		hasItToo, err := log.At(h.history).Get(g.key())
		switch {
		case hasItToo != nil || err != nil:
		case g.lost == string(h.item.ID[:]): // its names come when it is taken in, or with its other gaps
			e.takeCopies(h)
			err = cmp.Or(e.takeGaps(log.At(h.history)), e.closeGap(g, log.At(h.paths), h.revision))
		default:
			err = e.fill(ctx, g, h, log)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// lastBefore returns the snapshot that had a gap's names, or else the last before the gap that both histories have.
func (e *Edit) lastBefore(g gap, history nametree.Tree) (last Snapshot, err error) {
	err = eachSnapshot(history, "", func(s Snapshot) error {
		shared, err := e.includes(s.key)
		if s.key == g.lost || last.key != g.lost && shared && s.Number < g.opened {
			last = s
		}
		return err
	})
	return last, err
}

// fill merges the names that a head's log has for a gap, but for those that were dropped since.
// If they are older than the lost snapshot, the gap stays open.
func (e *Edit) fill(ctx context.Context, g gap, h *head, log nametree.Tree) error {
	source, err := e.lastBefore(g, log.At(h.history))
	if err != nil || source.Number == 0 {
		return err
	}
	drops, imports, err := e.editsSince(g, source)
	if err != nil {
		return err
	}
	paths, isOlder := log.At(source.paths), source.key != g.lost
	var unread []stretch
	err = e.replay(ctx, true, func(visit func(string, []File, []File) error) (err error) {
		ours := e.paths()
		unread, err = g.scanVersions(paths, func(versions []File) error {
			first := versions[0]
			if _, dropped := drops.last(first); dropped {
				return nil
			}
			at, imported := imports.last(first)
			if imported || isOlder { // the drop of an item leaves no scope
				versions = slices.DeleteFunc(versions, func(f File) bool { return f.IsRegular() && f.Size > 0 && Holders(e.archive, f.ID) == 0 })
			}
			if imported {
				found, err := versionsAt(ours, first.Path)
				if err != nil {
					return err
				}
				versions = beforeImport(versions, found, at.clock)
			}
			return visit(first.Path, nil, versions)
		})
		return err
	})
	if err != nil || len(unread) > 0 || isOlder {
		return err
	}
	return e.closeGap(g, paths, h.revision)
}

// editsSince returns the drops that came after a snapshot, and the imports that began with a gap in their names.
// A scope that an earlier release took in from another history counts as an import, which loses nothing.
func (e *Edit) editsSince(g gap, source Snapshot) (drops, imports scopes, err error) {
	all, errScopes := e.View().scopes()
	isDrop, err := e.View().drops()
	drops, imports = scopes{}, scopes{}
	for _, s := range all {
		if isDrop[s.snapshot()] && s.number() > source.Number {
			drops[s.root] = append(drops[s.root], s)
		}
	}
	for _, s := range g.scopesSince(all) {
		if !isDrop[s.snapshot()] {
			imports[s.root] = append(imports[s.root], s)
		}
	}
	return drops, imports, cmp.Or(err, errScopes)
}

// beforeImport returns a path's lost versions as an import would have left them, given those that it has left.
func beforeImport(lost, found []File, at int64) []File {
	lost = slices.DeleteFunc(lost, func(f File) bool { return slices.ContainsFunc(found, f.SameContent) })
	if !exists(finished(found)) {
		return markDeleted(lost, at)
	}
	for i := range lost {
		lost[i].Earlier = !lost[i].Dropped
	}
	return lost
}

// closeGap records that a gap is filled. A backup takes no name away, so the gap stays if it has a name
// from an earlier root, which the lost snapshot had dropped.
func (e *Edit) closeGap(g gap, lost nametree.Tree, revision uint64) error {
	whole := true
	_, err := g.scanVersions(e.paths(), func(versions []File) error {
		had, err := versionsAt(lost, versions[0].Path)
		wasDropped := func(f File) bool { return f.Revision <= revision && !slices.ContainsFunc(had, f.SameContent) }
		whole = whole && !slices.ContainsFunc(Current(versions), wasDropped)
		return err
	})
	if g.filled = e.next.number; whole {
		e.taken = append(e.taken, g.key())
	}
	return err
}
