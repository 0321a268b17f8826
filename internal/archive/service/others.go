package service

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/recovery"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Other folders may sign all day, as depositors do. The service catches up with them and goes on, since it
// decides every change anew at signing. It stands by only for one that does a service's work.

// errOvertaken means that another folder has signed, and that this one has caught up and has not done its work.
var errOvertaken = fmt.Errorf("another folder has signed: %w", deliver.ErrStale)

// following returns open with a guard that catches up before each change, so that no finished upload is wasted.
func (s *Service) following(ctx context.Context, open func() (*archive.Archive, error)) func() (*archive.Archive, error) {
	return func() (*archive.Archive, error) {
		a, err := open()
		if err != nil {
			return nil, err
		}
		follow := recovery.Following(ctx, a)
		a.Guard = func(roster mesh.Roster) error {
			yields, err := s.noteOthers(a, func() error { return follow(roster) })
			if err == nil && yields {
				return errOvertaken
			}
			return err
		}
		return a, nil
	}
}

// catchUp fetches the changes that other folders have signed. It reports whether the service now stands by for them.
func (s *Service) catchUp(ctx context.Context, a *archive.Archive) (yields bool, err error) {
	before := a.Store.Head()
	if err = a.Exclude(); err == nil {
		yields, err = s.noteOthers(a, func() error {
			_, err := recovery.CatchUpHolding(ctx, a, s.Servers)
			return err
		})
	}
	if err = errors.Join(err, a.Close()); err == nil && a.Store.Head() == before { // auditors are split, until the mesh favours one chain
		err = deliver.ErrStale
	}
	return yields, err
}

// noteOthers calls fetch, and looks at the changes that the folder gains by it. The caller holds the folder, so none is its own.
func (s *Service) noteOthers(a *archive.Archive, fetch func() error) (yields bool, err error) {
	before := a.Version
	errKept := before.KeepItems()
	if err := fetch(); err != nil || a.Version.Ref() == before.Ref() {
		return false, err
	}
	setAside := a.Store.Expect(before.Ref()) != nil
	if setAside {
		s.Log.Error("this folder had signed changes that no quorum took; they are in catalog/rivals, and a command that failed to deliver one must be run again", "up_to", before.Ref().Seq)
	}
	shared, err := a.Store.LastShared(before.Ref())
	if err != nil {
		return false, err
	}
	did, err := whatOthersDid(a.Store, before, shared.Seq)
	if did == deposited && err == nil {
		return false, nil
	}
	s.metrics.catchUps.Inc()
	if yields = did == repaired || setAside || errors.Join(errKept, err) != nil; yields {
		s.StandBy()
	}
	s.Log.Warn("another folder has signed with the archive's key; caught up", "after", shared.Seq, "change", a.Store.Head().Seq, "standing_by", yields)
	return yields, nil
}

// What other folders' changes amount to.
const (
	deposited = iota // their keys cannot run a service
	operated
	repaired // they edit providers, or the holders of an item that had some
)

// whatOthersDid reads the changes after a number. before is the version that this folder had without them.
func whatOthersDid(store *catalog.Store, before *catalog.Version, after uint64) (did int, err error) {
	for seq := after + 1; seq <= store.Head().Seq && did < repaired; seq++ {
		h, err := store.Header(seq)
		if err != nil {
			return did, err
		}
		if key, working := before.Charter().WorkingKey(h.Signer); working && !key.Rights.Has(mesh.MayRelease) && !key.Rights.Has(mesh.MayDrop) {
			continue
		}
		did = operated
		var unread error
		err = store.Replay(seq, catalog.Visitor{Provider: func(catalog.Provider) { did = repaired }}, func(it catalog.Item, dropped bool) {
			if did == repaired || dropped || unread != nil {
				return
			}
			var was catalog.Item
			if was, _, unread = before.Item(it.ID); len(was.Holders) > 0 && !slices.Equal(was.Holders, it.Holders) {
				did = repaired
			}
		})
		if err := errors.Join(err, unread); err != nil {
			return did, err
		}
	}
	return did, nil
}
