package names

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/archive/publication"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A drop withdraws only the paths that are published at the time. So if a thief has unpublished a path, and
// the operator then drops it, the published names have no trace of that. An undo must look at the drops too.

// ownPublic is what the keys that are not stolen have done to the published names since the theft began.
type ownPublic struct {
	publication.Wanted
	// publishedBy has the last change that published a path, or any path of a public name.
	publishedBy map[string]uint64
	// last is the state that the last of their edits left, in change lastSeq.
	last    publication.State
	lastSeq uint64
}

// public returns the newest published names with the paths that the thief withdrew. names are the archive's own after the undo.
func (u *undoing) public(ctx context.Context, names View) publication.State {
	public := u.newest().public
	stolenIn := u.firstStolenPublic()
	if stolenIn == 0 {
		return public
	}
	own, err := u.readOwnPublic(ctx)
	u.trusted, u.trustedIsCut = u.withoutLaterDrops(ctx, own, names), own.lastSeq > stolenIn
	if err == nil {
		public, err = u.restorePublic(ctx, own, names)
	}
	if err != nil {
		u.skip(u.later[len(u.later)-1].seq, fmt.Errorf("its published names: %w", err))
		public = u.trusted
	}
	for _, name := range slices.Sorted(maps.Keys(public.Published())) {
		if own.Folders[name] != public.Folders[name] {
			u.Published.Add(name)
		}
	}
	return public
}

// firstStolenPublic returns the first change in which a stolen key has edited the published names, or 0.
func (u *undoing) firstStolenPublic() uint64 {
	before := u.base
	for _, h := range u.later {
		if h.stolen && h.public.Head() != before.public.Head() {
			return h.seq
		}
		before = h.head
	}
	return 0
}

func (u *undoing) restorePublic(ctx context.Context, own ownPublic, names View) (publication.State, error) {
	newest := u.newest().public
	if err := u.packs(ctx, lacked(u.archive, newest.Items())); err != nil {
		return newest, err
	}
	own.Earlier = u.readable(ctx, own.Earlier)
	return newest.Restore(publicStore{u.archive}, own.Wanted, func(name, path string, f nametree.PublicFile) bool {
		may := u.mayPublish(own, names, name, path, f.ID)
		u.republished = u.republished || may
		return may
	})
}

// readable returns a state with a log that the folder can read, if there is one. Packs are dropped once later ones have their bytes.
func (u *undoing) readable(ctx context.Context, s publication.State) publication.State {
	if u.packs(ctx, lacked(u.archive, s.Packs)) != nil {
		s.Packs = u.newest().public.Packs
		_ = u.packs(ctx, lacked(u.archive, s.Packs)) // the read reports what is missing
	}
	return s
}

// readOwnPublic reads all the edits of other keys, and returns the first error.
func (u *undoing) readOwnPublic(ctx context.Context) (own ownPublic, err error) {
	before := u.base.public
	own = ownPublic{Wanted: publication.WantedIn(before), publishedBy: map[string]uint64{}, last: before}
	for _, h := range u.later {
		if !h.stolen && h.public.Head() != before.Head() {
			own.last, own.lastSeq = h.public, h.seq
			unread := own.Follow(publicStore{u.archive}, u.readable(ctx, before), u.readable(ctx, h.public), func(name, path string) {
				own.publishedBy[name], own.publishedBy[path] = h.seq, h.seq
			})
			err = cmp.Or(err, unread)
		}
		before = h.public
	}
	return own, err
}

// withoutLaterDrops returns the last published names that another key left, without what such keys have dropped since.
func (u *undoing) withoutLaterDrops(ctx context.Context, own ownPublic, names View) publication.State {
	if len(u.drops.paths)+len(u.drops.items) == 0 {
		return own.last
	}
	store, last := publicStore{u.archive}, u.readable(ctx, own.last)
	left, unread := last.Withdraw(store, publication.Drop{
		Concerns: func(string) bool { return true },
		Goes: func(imported string, id mesh.ItemID) (bool, error) {
			return u.isDropped(names, imported, id, own.lastSeq), nil
		},
	})
	if unread != nil {
		left, _ = last.AfterLoss(store, false) // if this fails too, so does the undo's own write to the cache
	}
	if left.Root == last.Root {
		return own.last
	}
	return left
}

// isDropped reports whether a drop by another key after a change would have withdrawn a published path.
// A link, or a private file, goes with any name of its item.
func (u *undoing) isDropped(names View, imported string, id mesh.ItemID, after uint64) bool {
	if u.drops.hasPath(imported, after) {
		return true
	} else if u.drops.items[id] <= after {
		return false
	}
	versions, _ := names.Versions(imported) // a path that cannot be read has no version
	return !slices.ContainsFunc(versions, func(f File) bool { return f.ID == id && !f.Dropped })
}

// mayPublish reports whether a path that the thief withdrew is to be public again.
func (u *undoing) mayPublish(own ownPublic, names View, name, path string, id mesh.ItemID) bool {
	imported, since := strings.TrimSuffix(own.Folders[name], "/")+path[len(name):], own.publishedBy[path]
	if !isStored(u.archive, id) || u.isDropped(names, imported, id, since) {
		return false
	} else if own.publishedBy[name] <= since {
		return true
	}
	// Another key has published the folder without the path. That was the thief's doing only if the folder still has the file.
	versions, _ := names.Versions(imported)
	if f, found := Standing(versions); found && f.ID == id {
		return true
	}
	u.doubt(path, "another key published its folder without it after the thief had withdrawn it, so it is not public")
	return false
}
