package provider

import (
	"context"
	"errors"
	"net/http"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/withdrawn"
)

// This file joins package withdrawn to the daemon.

// withdrawnNote, in Config.Notes, holds a withdrawn.State.
const withdrawnNote = "withdrawn.json"

var errWithdrawn = fault.Refuse(http.StatusUnavailableForLegalReasons, "the archive has withdrawn these bytes")

// FollowWithdrawals takes in a verdict, and deletes withdrawn items from the jobs' cache. It is for one goroutine.
func (s *Server) FollowWithdrawals(ctx context.Context, v withdrawn.Verdict) error {
	err := s.withdrawn.Follow(ctx, v, func(id mesh.ItemID) bool {
		_, release, err := s.config.Store.Open(ctx, id, content.Range{})
		if err == nil {
			release()
		}
		return !fault.IsMissing(err) || s.identify(ctx) != nil
	})
	state := s.withdrawn.State()
	if len(state.Items)+len(state.Shards) == 0 {
		return err
	}
	if s.fetched != nil {
		s.fetched.RemoveWhere(s.withdrawn.Has)
	}
	state.Mesh = s.config.Authority.meshID
	return errors.Join(err, s.writeNote(withdrawnNote, state))
}

// IsWithdrawn reports whether the daemon refuses downloads of an item or shard, because of a takedown.
func (s *Server) IsWithdrawn(id mesh.ItemID) bool { return s.withdrawn.Refuses(id, false) }

// recallWithdrawals keeps a restart from serving withdrawn bytes, even with another genesis or none.
func (s *Server) recallWithdrawals() {
	var saved withdrawn.State
	if err := s.readNote(withdrawnNote, &saved); err != nil {
		s.config.Log.Warn("cannot recall what the archive has withdrawn, and will ask the auditors again", "error", err)
	} else if a := s.config.Authority; a != nil && a.meshID == saved.Mesh {
		s.withdrawn.Resume(saved)
	} else if len(saved.Items)+len(saved.Shards) > 0 {
		s.withdrawn.Resume(saved.ForAnotherMesh())
	}
}
