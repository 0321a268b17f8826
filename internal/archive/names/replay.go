package names

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/nametree"
)

// A folder can have names that the snapshot which it continues lacks:
//
//   - a manifest of an earlier release
//   - a head that was never signed, or whose change recover has set aside as a rival
//   - a listed head, if the names were edited while that one could not be read
//
// Each is taken in once, by replaying what it changed since the last snapshot that both have.

// takeInOthers replays all such names that the cache has.
func (e *Edit) takeInOthers(ctx context.Context) error {
	s := e.from
	if err := e.joinChain(); err != nil {
		return err
	}
	// Listed heads go first, since only their drops are replayed.
	for _, listed := range []bool{true, false} {
		for _, h := range s.heads {
			if h == s.current || s.lists(h) != listed {
				continue
			}
			if err := e.mendLog(ctx, h); err != nil {
				return err
			}
			included, err := e.includes(h.key())
			switch {
			case err != nil:
			case included:
				e.changed = e.changed || listed && !s.accountsFor(h.item.ID)
				e.replace(h)
				err = e.fillGaps(ctx, h)
			case isComplete(e.archive, h):
				if err = e.fillGaps(ctx, h); err == nil {
					err = e.takeIn(ctx, h)
				}
			case len(s.unread) == 0: // so the mesh does not have the rest of it
				_, err = e.salvage(ctx, h)
			}
			if err != nil {
				return err
			}
		}
	}
	return e.convert(ctx)
}

func (e *Edit) includes(key string) (bool, error) {
	if slices.Contains(e.taken, key) {
		return true, nil
	}
	return e.from.includes(key)
}

// joinChain renumbers the names that an archive has brought from another chain, by starting again.
func (e *Edit) joinChain() error {
	h := &e.next
	if !isOtherChain(e.archive, e.from.current.chain) {
		return nil
	}
	all := func(visit func([]File) error) error { return e.View().PathsUnder("/", visit) }
	err := e.amend(all, func(f *File) error { f.inherit(); return nil })
	h.revision, h.copies.revision, h.public.revision, h.converted = leastRevision(e.archive), 0, 0, h.paths
	if slices.ContainsFunc(h.public.Items(), func(p nametree.Pack) bool { return Holders(e.archive, p.ID) == 0 }) {
		return cmp.Or(err, e.publishNothing(nil)) // the old archive's inventory lacks them
	}
	return err
}

// A changeSource visits, by rising path, the versions that a path had and has.
type changeSource func(visit func(path string, was, is []File) error) error

// takeIn replays a complete head.
func (e *Edit) takeIn(ctx context.Context, h *head) error {
	theirs, closeLog := openPaths(e.archive, h)
	defer closeLog()
	base, listed := theirs.At(nametree.Ref{}), e.from.lists(h)
	foreign := isOtherChain(e.archive, h.chain)
	renumber := renumbering(foreign)
	var lacked []string
	err := eachSnapshot(theirs.At(h.history), "", func(s Snapshot) error {
		included, err := e.includes(s.key)
		if included {
			base.Root = s.paths
		} else {
			lacked = append(lacked, s.key)
			if listed && s.isDrop() {
				lacked = append(lacked, dropPrefix+s.key)
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	base, closeBase, err := e.readableBase(base, theirs)
	if err != nil {
		return err
	}
	defer closeBase()
	overlap, err := e.findOverlap(theirs.At(h.history), listed)
	if err := cmp.Or(err, e.takeGaps(theirs.At(h.history)), e.takeKeys(dropPrefix, theirs.At(h.history))); err != nil {
		return err
	}
	changes := changeSource(func(visit func(string, []File, []File) error) error {
		return diffVersions(base, theirs, func(path string, was, is []File) error { return visit(path, renumber(was), renumber(is)) })
	})
	if base.Root == (nametree.Ref{}) {
		changes = e.sinceConversion(listed, func(visit func([]File) error) error {
			return View{paths: theirs}.PathsUnder("/", func(versions []File) error { return visit(renumber(versions)) })
		})
	}
	if listed {
		e.takeCopies(h)
	}
	if listed && h.public.revision > e.next.public.revision {
		e.next.public = h.public
	}
	e.taken = slices.Concat(e.taken, lacked, overlap.theirs.keys())
	e.replace(h)
	if shared, rival := overlap.theirs.lastShared(); rival && !listed && !foreign {
		changes = changes.notAfter(shared)
	}
	ours := e.paths()
	if err := e.replay(ctx, listed || foreign, changes); err != nil {
		return err
	}
	return e.settleOverlap(ctx, overlap, base, ours, theirs)
}

// readableBase returns the last snapshot that another history shares with ours, so that it can be compared with their paths.
// Their log may have given up part of it. That part then comes from our log, or else is left out, so that its names count as new.
func (e *Edit) readableBase(base, theirs nametree.Tree) (_ nametree.Tree, closeBase func(), err error) {
	if base.Root != (nametree.Ref{}) {
		err = nametree.Diff(base, theirs, func(string, []byte, []byte) error { return nil })
	}
	if !errors.Is(err, nametree.ErrDamaged) {
		return base, func() {}, err
	}
	scratch, err := newTail(e.archive, nil, nil)
	if err != nil {
		return base, nil, err
	}
	root, err := nametree.Tree{}.Edit(scratch.append, func(put func(string, []byte) error) error {
		_, err := scanReadable([]nametree.Tree{e.from.paths.At(base.Root), base}, "", afterAllKeys, put)
		return err
	})
	if err != nil {
		return base, nil, errors.Join(err, scratch.file.Close())
	}
	return nametree.Tree{Root: root, Read: scratch.read, Cache: new(nametree.Cache)}, func() { scratch.file.Close() }, nil
}

// notAfter gives the versions that a rival imported the revision of the last change that its chain shares with ours.
// The numbers of its own changes order nothing here, and would put it after later imports and drops.
func (changes changeSource) notAfter(shared uint64) changeSource {
	return func(visit func(string, []File, []File) error) error {
		return changes(func(path string, was, is []File) error {
			limit := max(1, shared*revisionsPerChange)
			for _, f := range was {
				limit = max(limit, f.Revision+1)
			}
			for i, f := range is {
				if f.Revision > limit {
					is[i].Revision, is[i].Inherited = limit, f.Revision
				}
			}
			return visit(path, was, is)
		})
	}
}

// renumbering returns a function that gives versions revisions of this chain, if they are from another.
func renumbering(foreign bool) func([]File) []File {
	return func(versions []File) []File {
		for i := 0; foreign && i < len(versions); i++ {
			versions[i].inherit()
		}
		return versions
	}
}

// replay applies changes that were made to another copy of the names. Where both copies have
// changed a path, the later revision is current, and the other stays as an earlier version.
// Drops are replayed only if a catalog lists that copy. The drop of a rival must be repeated, so that its items go too.
func (e *Edit) replay(ctx context.Context, listed bool, changes changeSource) error {
	before, folder := e.paths(), ""
	var count, bytes uint64
	err := e.Update(func(put func(string, []File) error) error {
		return changes(func(path string, was, is []File) error {
			ours, err := versionsAt(before, path)
			if err := cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
			versions := replayed(ours, was, is, listed)
			if slices.Equal(versions, ours) {
				return nil
			}
			for _, f := range versions {
				e.next.revision = max(e.next.revision, f.Revision)
				bytes += f.Size
			}
			folder = commonFolder(folder, path)
			count++
			e.archive.Progress(count, bytes)
			return put(path, versions)
		})
	})
	if err != nil || folder == "" {
		return err
	}
	return e.SettleClashes(folder, func(string) {})
}

// replayed returns our versions of a path, after the change from was to is.
func replayed(ours, was, is []File, listed bool) []File {
	news := slices.DeleteFunc(slices.Clone(is), func(f File) bool { return slices.Contains(was, f) })
	kept := slices.DeleteFunc(slices.Clone(ours), func(f File) bool {
		notImportedSince := func(old File) bool { return old.SameContent(f) && old.Revision == f.Revision }
		return listed && slices.ContainsFunc(was, notImportedSince) && !slices.ContainsFunc(is, f.SameContent)
	})
	// A version that we have dropped comes back only if it was imported again, and not for a new mark.
	news = slices.DeleteFunc(news, func(f File) bool {
		onlyMarked := func(old File) bool { return old.SameContent(f) && newestFirst(old, f) == 0 }
		return slices.ContainsFunc(was, onlyMarked) && !slices.ContainsFunc(ours, f.SameContent)
	})
	if len(news) == 0 || len(kept) == 0 {
		return append(kept, news...)
	}
	return mergeWith(kept, news, listed)
}

// mergeWith is MergeVersions for two lists. Versions from before revisions can tie, and those that the mesh has then win.
func mergeWith(ours, theirs []File, listed bool) []File {
	if listed {
		ours, theirs = theirs, ours
	}
	return MergeVersions(slices.Concat(ours, theirs))
}
