package provider

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// A path or a bucket's name may lead to a bare mount point, or to another store. So a
// store carries a random identity, and the daemon notes it on another disk. It confirms
// no upload, and calls no copy missing or damaged, unless the two agree.

const (
	// identityNote, in Config.Notes, holds the ID of the daemon's store. usedNote says
	// only that the store has held items, and is for one that has no identity.
	identityNote = "identity.json"
	usedNote     = "used"
	// markEvery is how often the daemon tries to give an identity to a store that it cannot write.
	markEvery = time.Minute
)

// ownStore is what the daemon knows of its store.
type ownStore struct {
	id       atomic.Pointer[string]    // nil until it has seen an identity
	wasUsed  atomic.Bool               // whether it has seen items in a store with none
	missedAt atomic.Pointer[time.Time] // when it first found no store, though the mesh audits one
	// awaitedSince is when the daemon started, for as long as its store has not been there since.
	awaitedSince atomic.Pointer[time.Time]
	marking      rate.Sometimes
	changing     sync.Mutex // held while the identity or its note is written
}

// predates reports whether the daemon's store had items before another was begun.
func (o *ownStore) predates(other storage.Identity) bool {
	missed := o.missedAt.Load()
	return other.BeganEmpty && (o.wasUsed.Load() || missed != nil && other.Made.After(*missed))
}

// mayBeMounting reports whether the store has been absent since the daemon started, for under two
// epochs. After a power cut that is a late return, which scoring spares only if it is silent.
func (s *Server) mayBeMounting() bool {
	since, epoch := s.own.awaitedSince.Load(), time.Hour
	if a := s.config.Authority; a != nil && a.genesis != nil {
		epoch = a.genesis.Schedule.EpochLength()
	}
	return since != nil && time.Since(*since) < 2*epoch
}

// NotedStore returns the ID of the store that a daemon with these Config.Notes has served, or nil if there is none.
// With an error the ID is empty, so that no store matches.
func NotedStore(notes string) (*string, error) {
	if !hasNote(notes, identityNote) {
		return nil, nil
	}
	id := new(string)
	return id, readNote(notes, identityNote, id)
}

func hasNote(notes, name string) bool {
	_, err := os.Stat(filepath.Join(notes, name))
	return notes != "" && err == nil
}

func (s *Server) recallStore() {
	s.own.marking.Interval = markEvery
	s.own.awaitedSince.Store(new(time.Now()))
	s.own.wasUsed.Store(hasNote(s.config.Notes, usedNote))
	id, err := NotedStore(s.config.Notes)
	if err != nil {
		s.config.Log.Warn("cannot recall which store is this daemon's", "error", err)
	}
	if id != nil {
		s.expect(*id)
	}
}

// expect sets which store is the daemon's own.
func (s *Server) expect(id string) {
	if folder, ok := s.config.Store.(*folderstore.Folder); ok {
		folder.Expect(id)
	}
	s.own.id.Store(&id)
}

// giveStoreID tells the archive which store this is, so that one store under two addresses counts once.
func (s *Server) giveStoreID(w http.ResponseWriter, r *http.Request) {
	w.Header()["Cache-Control"] = noCaching
	id, err := s.storeID(r.Context())
	switch {
	case fault.IsMissing(err):
		http.Error(w, "the store has no ID yet", http.StatusNotFound)
	case err != nil || id == "":
		http.Error(w, "the store's ID cannot be read", http.StatusServiceUnavailable)
	default:
		w.Header().Set("Content-Type", "application/json")
		_, _ = w.Write(storage.IdentityWithID(id).Encode())
	}
}

// storeID reads the store only if the daemon has not yet seen its identity.
func (s *Server) storeID(ctx context.Context) (string, error) {
	if known := s.own.id.Load(); known != nil {
		return *known, nil
	}
	found, err := s.config.Store.Identity(ctx)
	return found.ID, err
}

// noteUsers records Config.Users in a folder that has proved to be the daemon's own.
func (s *Server) noteUsers() (err error) {
	if folder, ok := s.config.Store.(*folderstore.Folder); ok && s.own.id.Load() != nil {
		for _, user := range s.config.Users {
			err = errors.Join(err, folder.Note(user))
		}
	}
	return err
}

// watchUsers returns an error once a folder that can be pruned has no record of this daemon, and takes
// none. That may come about after the start, as when its disk is mounted late. It returns nil when ctx ends.
func (s *Server) watchUsers(ctx context.Context, folder *folderstore.Folder) error {
	for more := true; more; more = wait.For(ctx, markEvery) {
		_, err := storage.OrGiveUp(ctx, func() (any, error) { return nil, folder.EnterIfPruned(s.config.Users...) })
		if errors.Is(err, folderstore.ErrUnrecorded) {
			return err
		}
	}
	return nil
}

// identify returns nil if the store has just proved to be the daemon's own.
func (s *Server) identify(ctx context.Context) error {
	err := s.compareIdentity(ctx)
	if err == nil {
		s.own.awaitedSince.Store(nil)
	}
	return err
}

// compareIdentity compares the store's identity with the one that the daemon knows.
func (s *Server) compareIdentity(ctx context.Context) error {
	known := s.own.id.Load() // before the store is read, since a first upload may be setting both
	found, err := s.config.Store.Identity(ctx)
	if known == nil && errors.Is(err, fault.ErrUnavailable) { // claim may have written only the first of a folder's two files
		s.own.changing.Lock()
		found, err = s.config.Store.Identity(ctx)
		s.own.changing.Unlock()
	}
	switch {
	case fault.IsMissing(err) && known != nil:
		return fault.NoStore(fault.Unavailable("the store has no identity, and had one before: %s", storage.AcceptHint))
	case fault.IsMissing(err):
		return s.identifyByItems(ctx)
	case err != nil:
		return err
	case known != nil && *known == found.ID && !found.Accepted:
		return nil
	}
	return s.adopt(ctx, found)
}

// adopt makes a store the daemon's own, unless it knows of another.
func (s *Server) adopt(ctx context.Context, found storage.Identity) error {
	s.own.changing.Lock()
	defer s.own.changing.Unlock()
	if known := s.own.id.Load(); known == nil || *known != found.ID {
		if !found.Accepted && (known != nil || s.own.predates(found)) {
			return fault.Unavailable("the store is another than the one that was served here before: %s", storage.AcceptHint)
		}
		s.expect(found.ID)
		s.noteStore(identityNote, found.ID)
	}
	if found.Accepted {
		found.Accepted = false
		if err := s.config.Store.Mark(ctx, found, true); err != nil && s.logRate.Allow() {
			s.config.Log.Warn("cannot write the store's identity", "error", err)
		}
	}
	return nil
}

func (s *Server) noteStore(name string, value any) {
	if err := s.writeNote(name, value); err != nil {
		s.config.Log.Warn("cannot note which store this is, so after a restart only the mesh can tell if its disk is missing", "error", err)
	}
}

// identifyByItems is identify for a store with no identity: a new one, or one that an
// earlier release filled. That gains one if its items are there, and if it can be written.
func (s *Server) identifyByItems(ctx context.Context) error {
	used, err := s.config.Store.Used(ctx)
	switch {
	case err != nil:
		return err
	case used:
		s.own.marking.Do(func() {
			if err := s.claim(ctx, false); err != nil && !s.own.wasUsed.Swap(true) {
				s.config.Log.Warn("only its items can show that the store is there", "error", err)
				s.noteStore(usedNote, true)
			}
		})
		return nil
	case s.own.wasUsed.Load():
		return fault.NoStore(fault.Unavailable("the store is empty, and held items before: %s", storage.AcceptHint))
	case s.config.Authority == nil:
		return fault.Unavailable("the store is empty, and takes no uploads: mount its disk, or fill it with `auditmesh provider hash`")
	}
	err = s.config.Authority.expectsNothing()
	if now := time.Now(); errors.Is(err, errAudited) {
		s.own.missedAt.CompareAndSwap(nil, &now)
	}
	return cmp.Or(err, storage.ErrNewStore)
}

func (s *Server) claim(ctx context.Context, mayBeNew bool) error {
	s.own.changing.Lock()
	found, err := storage.Claim(ctx, s.config.Store, mayBeNew)
	s.own.changing.Unlock()
	if err != nil {
		return err
	}
	return s.adopt(ctx, found)
}

// identifyForUpload is identify that begins a new store, unless the sender knows of
// copies here. It is the last witness, for a daemon that has neither notes nor a verdict.
func (s *Server) identifyForUpload(ctx context.Context, holdsCopies bool) error {
	err := s.identify(ctx)
	switch {
	case !errors.Is(err, storage.ErrNewStore):
		return err
	case holdsCopies:
		return fmt.Errorf("%w, and the archive lists copies here: %s", err, storage.AcceptHint)
	}
	return s.claim(ctx, true)
}

// Identify returns nil if the store has just proved to be the daemon's own, or is a new and empty one.
func (s *Server) Identify(ctx context.Context) error {
	if err := s.identify(ctx); !errors.Is(err, storage.ErrNewStore) {
		return err
	}
	return nil
}
