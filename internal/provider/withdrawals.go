package provider

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/withdrawn"
)

// This file joins package withdrawn to the daemon.

// In Config.Notes, withdrawnNote holds a withdrawn.State, and unlistedNote an unlistedState.
const (
	withdrawnNote = "withdrawn.json"
	unlistedNote  = "unlisted-shards.json"
)

// unlistedState is what a daemon remembers of withdrawn.Uploads.
type unlistedState struct {
	// SearchedFor is the mesh for which findUnlisted has last gone through the store, if any.
	SearchedFor *mesh.Hash                       `json:"searched_for,omitempty"`
	Shards      map[mesh.ItemID]withdrawn.Upload `json:"shards"`
}

var errWithdrawn = fault.Refuse(http.StatusUnavailableForLegalReasons, "the archive has withdrawn these bytes")

// FollowWithdrawals takes in a verdict, and deletes withdrawn items from the jobs' cache. It is for one goroutine.
func (s *Server) FollowWithdrawals(ctx context.Context, v withdrawn.Verdict) error {
	mayStore := func(id mesh.ItemID) bool {
		_, release, err := s.config.Store.Open(ctx, id, content.Range{})
		if err == nil {
			release()
		}
		return !fault.IsMissing(err) || s.identify(ctx) != nil
	}
	err := s.withdrawn.Follow(ctx, v, mayStore)
	state := s.withdrawn.State()
	if len(state.Items)+len(state.Shards) > 0 {
		if s.fetched != nil {
			s.fetched.RemoveWhere(s.withdrawn.Has)
		}
		state.Mesh = s.config.Authority.meshID
		err = errors.Join(err, s.writeNote(withdrawnNote, state))
	}
	err = errors.Join(err, s.findUnlisted(ctx, v))
	changed, errUploads := s.unlisted.Follow(ctx, v, state.Latest, mayStore)
	if changed {
		errUploads = s.saveUnlisted()
	}
	return errors.Join(err, errUploads)
}

// findUnlisted notes, once for each mesh, the shards in the store that a verdict does not place here.
func (s *Server) findUnlisted(ctx context.Context, v withdrawn.Verdict) error {
	meshID := s.config.Authority.meshID
	if last := s.searchedFor.Load(); last != nil && *last == meshID {
		return nil
	}
	var stored []mesh.ItemID
	for first := range 256 {
		ids, err := s.config.Store.Fan(ctx, byte(first))
		if err != nil {
			return err
		}
		stored = append(stored, ids...)
	}
	if err := s.Identify(ctx); err != nil { // otherwise a bare mount point may have been listed
		return err
	}
	placed, err := v.Placed(ctx, stored)
	if err != nil {
		return err
	}
	found := slices.DeleteFunc(stored, func(id mesh.ItemID) bool {
		return placed[id] || !s.mayBeShard(ctx, id, s.config.Store.OwnSize(ctx, id))
	})
	if ctx.Err() != nil {
		return ctx.Err()
	}
	s.unlisted.AddFound(found, v)
	s.searchedFor.Store(&meshID)
	return s.saveUnlisted()
}

// mayBeShard reports whether a stored item begins as a shard does, or has the size of one and cannot be read.
func (s *Server) mayBeShard(ctx context.Context, id mesh.ItemID, size uint64) bool {
	if !stripe.MayBeShardSize(size) {
		return false
	}
	var start bytes.Buffer
	want := content.Range{Length: stripe.HeaderSize}
	item, release, err := s.config.Store.Open(ctx, id, want)
	if err == nil {
		err = item.Copy(&start, id, want)
		release()
	}
	return err != nil || stripe.IsShardStart(start.Bytes())
}

// noteArrival takes in a copy that has just been stored.
func (s *Server) noteArrival(ctx context.Context, id mesh.ItemID, size uint64) {
	s.withdrawn.Arrived(id)
	if !s.mayBeShard(ctx, id, size) {
		return
	}
	s.unlisted.Add(id, time.Now())
	if err := s.saveUnlisted(); err != nil {
		s.config.Log.Warn("cannot note a new shard, so after a restart a takedown may miss it", "error", err)
	}
}

func (s *Server) saveUnlisted() error {
	s.savingUnlisted.Lock()
	defer s.savingUnlisted.Unlock()
	return s.writeNote(unlistedNote, unlistedState{s.searchedFor.Load(), s.unlisted.State()})
}

// refusesUnlisted reports whether a takedown has closed a shard to a request. One of the archive's keys may still read
// it with a permit: if its change lost a race, the shard may be all that is left of its other items.
func (s *Server) refusesUnlisted(w http.ResponseWriter, r *http.Request, id mesh.ItemID) bool {
	if !s.unlisted.IsClosed(id) {
		return false
	}
	w.Header()["Cache-Control"] = noCaching
	header := r.Header.Get(upload.Header)
	p, err := upload.DecodePermit(header)
	return err != nil || s.config.Authority == nil || s.checkPermit(header, id, 0) != nil || !s.config.Authority.charter.Load().Next.MaySign(p.Key)
}

// IsWithdrawn reports whether the daemon refuses downloads of an item or shard, because of a takedown.
func (s *Server) IsWithdrawn(id mesh.ItemID) bool { return s.withdrawn.Refuses(id, false) }

// recallWithdrawals keeps a restart from serving withdrawn bytes, even with another genesis or none.
func (s *Server) recallWithdrawals() {
	var unlisted unlistedState
	if err := s.readNote(unlistedNote, &unlisted); err != nil {
		s.config.Log.Warn("cannot recall which shards were never listed, so a takedown may miss them", "error", err)
	} else {
		s.unlisted.Resume(unlisted.Shards)
		s.searchedFor.Store(unlisted.SearchedFor)
	}
	var saved withdrawn.State
	if err := s.readNote(withdrawnNote, &saved); err != nil {
		s.config.Log.Warn("cannot recall what the archive has withdrawn, and will ask the auditors again", "error", err)
	} else if a := s.config.Authority; a != nil && a.meshID == saved.Mesh {
		s.withdrawn.Resume(saved)
	} else if len(saved.Items)+len(saved.Shards) > 0 {
		s.withdrawn.Resume(saved.ForAnotherMesh())
	}
}
