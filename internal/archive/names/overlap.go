package names

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
)

// Two histories overlap where each has imported or dropped a path without knowing of the other. The later of the two
// then stands, also in what it found unchanged or absent, which no replay of its changes shows.
//
// The chain alone cannot say which is later, since a folder that is out of date signs after an old change.
// Nor can the clocks, which may be wrong. Where the two disagree, the path is disputed until it is imported again.
type overlap struct {
	archive      *archive.Archive
	ours, theirs scopes
	listed       bool // whether the catalog lists their head; if not, no user was told that the mesh has it

	twoDisks string // the last folder that the two found on different disks
	disputed archive.Listing[string]
}

// findOverlap compares another history with the edit's.
func (e *Edit) findOverlap(history nametree.Tree, listed bool) (*overlap, error) {
	o := &overlap{archive: e.archive, ours: scopes{}, theirs: scopes{}, listed: listed}
	for _, key := range e.taken {
		shared, err := history.Get(key)
		if err == nil && shared == nil {
			err = o.ours.add(e.archive, key, present)
		}
		if err != nil {
			return nil, err
		}
	}
	return o, nametree.Diff(e.paths().At(e.next.history), history, func(key string, ours, theirs []byte) error {
		switch {
		case slices.Contains(e.taken, key):
			return nil
		case theirs == nil:
			return o.ours.add(e.archive, key, ours)
		}
		return o.theirs.add(e.archive, key, theirs)
	})
}

// settleOverlap decides the paths in which two trees differ, once the changes from base to theirs have been replayed on ours.
func (e *Edit) settleOverlap(ctx context.Context, o *overlap, base, ours, theirs nametree.Tree) error {
	if len(o.ours)+len(o.theirs) == 0 {
		return nil
	}
	replayed, folder := e.paths(), ""
	err := e.Update(func(put func(string, []File) error) error {
		return diffVersions(ours, theirs, func(path string, our, their []File) error {
			was, errWas := versionsAt(base, path)
			merged, err := versionsAt(replayed, path)
			if err := cmp.Or(err, errWas, ctx.Err()); err != nil {
				return err
			}
			versions := o.decide(slices.Clone(merged), finished(was), finished(our), finished(their))
			o.ours.endUnfinished(versions)
			o.theirs.endUnfinished(versions)
			if slices.SortStableFunc(versions, readFirst); slices.Equal(versions, merged) {
				return nil
			}
			folder = commonFolder(folder, path)
			return put(path, versions)
		})
	})
	if err != nil || folder == "" {
		return err
	}
	if o.disputed.Count > 0 {
		e.archive.Warn(fmt.Sprintf("two folders of the archive disagree on %d paths, such as %q, and which is later is not known; import them again", o.disputed.Count, o.disputed.First[0]))
	}
	return e.SettleClashes(folder, func(string) {})
}

// finished returns the current versions that finished imports have left.
func finished(versions []File) []File {
	return slices.DeleteFunc(Current(versions), func(f File) bool { return f.Unfinished })
}

// exists reports whether any of some current versions is not deleted.
func exists(current []File) bool {
	return slices.ContainsFunc(current, func(f File) bool { return f.Deleted == 0 })
}

// decide returns a path's merged versions, given the finished ones that it had and that each side has.
func (o *overlap) decide(merged, was, our, their []File) []File {
	either := slices.Concat(our, their)
	if len(either) == 0 {
		return merged
	}
	path := either[0].Path
	ourMoment, weCover := o.ours.last(either[0])
	theirMoment, theyCover := o.theirs.last(either[0])
	if !weCover || !theyCover {
		// After an earlier join, the two can share versions that their last common snapshot lacks. No replay drops those.
		if theyCover && o.listed && len(their) == 0 && theirMoment.follows(our[0]) || weCover && len(our) == 0 && ourMoment.follows(their[0]) {
			return o.endUnplaced(markDeleted(merged, max(ourMoment.clock, theirMoment.clock)))
		}
		return merged
	}
	if either[0].IsFolder() && exists(our) && exists(their) && our[0].Stamp != their[0].Stamp && !o.isOnTwoDisks(path) {
		o.twoDisks = path
	}
	last, other, lastMoment, otherMoment := our, their, ourMoment, theirMoment
	theirsIsLast := theirMoment.change > ourMoment.change || theirMoment.change == ourMoment.change && o.listed
	if theirsIsLast {
		last, other, lastMoment, otherMoment = their, our, theirMoment, ourMoment
	}
	switch certain := lastMoment.clock >= otherMoment.clock && !o.isOnTwoDisks(path); {
	case certain && (exists(last) || !o.listed && !theirsIsLast): // what only an unsent import found is never listed
		return makeCurrent(merged, last)
	case certain && len(last) > 0:
		return markDeleted(merged, last[0].Deleted)
	case certain:
		return o.endUnplaced(markDeleted(merged, lastMoment.clock))
	case !o.listed && !theirsIsLast && slices.Equal(our, was), !exists(either):
		return merged
	case !exists(last), exists(other) && slices.EqualFunc(last, other, File.SameContent):
		last, other = other, last
	}
	if !exists(other) || !slices.EqualFunc(last, other, File.SameContent) {
		o.disputed.Add(path)
		for i := range last {
			last[i].Disputed = true
		}
	}
	return makeCurrent(merged, last)
}

func (o *overlap) isOnTwoDisks(path string) bool {
	return o.twoDisks != "" && strings.HasPrefix(path, o.twoDisks)
}

// endUnfinished makes earlier versions of what an interrupted import read before the path was imported or dropped.
func (all scopes) endUnfinished(versions []File) {
	for i, f := range versions {
		if m, covered := all.last(f); f.Unfinished && f.Deleted == 0 && covered && f.Imported < m.clock {
			versions[i].Earlier = true
		}
	}
}

// endUnplaced makes earlier versions of the deleted files that no provider holds. Their path
// may have been dropped and still exist, and place uploads a current version from there.
func (o *overlap) endUnplaced(versions []File) []File {
	for i, f := range versions {
		if f.Deleted != 0 && f.IsRegular() && Holders(o.archive, f.ID) == 0 {
			versions[i].Earlier = true
		}
	}
	return versions
}

// markDeleted marks the finished versions as deleted at a time, unless they have a mark.
func markDeleted(versions []File, at int64) []File {
	for i, f := range versions {
		if f.IsCurrent() && !f.Unfinished {
			versions[i].Deleted, versions[i].Disputed = cmp.Or(f.Deleted, at), false
		}
	}
	return versions
}

// makeCurrent returns versions in which those that are chosen are the only finished ones.
func makeCurrent(versions, chosen []File) []File {
	for i, f := range versions {
		versions[i].Earlier = f.Earlier || f.IsCurrent() && !f.Unfinished
	}
	for _, f := range chosen {
		i := slices.IndexFunc(versions, func(v File) bool { return v.SameContent(f) && !v.Unfinished })
		if i < 0 && f.Deleted != 0 {
			continue
		} else if i < 0 { // the other side has dropped it, so it must not count as imported since
			f.Revision, f.Disputed = 1, true
			versions = append(versions, f)
			continue
		}
		f.Revision, f.Inherited, f.Inventoried = versions[i].Revision, versions[i].Inherited, versions[i].Inventoried
		versions[i] = f
	}
	return versions
}
