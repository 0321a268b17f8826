package provider

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/provider/scrub"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

// This file joins package scrub to the daemon. What a scrub finds takes the
// same way as what a client's read finds: noteTrouble notes it, and CheckCopies tells the auditors.

// scrubNote, in Config.Notes, holds the scrub.State.
const scrubNote = "scrub.json"

// newScrubber returns a scrubber that goes on where the last run stopped, and adds its metrics.
func (s *Server) newScrubber() *scrub.Scrubber {
	var state scrub.State
	if err := s.readNote(scrubNote, &state); err != nil {
		s.config.Log.Warn("cannot recall how far the scrub was, so it begins again", "error", err)
		state = scrub.State{}
	}
	read := s.metrics.add.NewCounter(prometheus.CounterOpts{Name: "scrub_bytes_total", Help: "Bytes that the scrub has found right."})
	scrubber := scrub.New(scrub.Config{Store: scrubbedStore{s, read}, Every: s.config.ScrubEvery, Save: s.saveScrub, Log: s.config.Log}, state)
	s.metrics.gauge("scrub_progress", "The part of the scrub's pass that is done, from 0 to 1.",
		func() float64 { return scrubber.Progress().Share })
	s.metrics.gauge("scrub_behind_seconds", "How far the scrub is behind its schedule.",
		func() float64 { return max(time.Since(scrubber.Progress().Due).Seconds(), 0) })
	s.metrics.gauge("scrub_damaged_copies", "Copies that this pass of the scrub has found damaged.",
		func() float64 { return float64(scrubber.Progress().Damaged) })
	s.metrics.gauge("scrub_unread_copies", "Copies that the scrub could not read.",
		func() float64 { return float64(scrubber.Progress().Unread) })
	return scrubber
}

func (s *Server) saveScrub(state *scrub.State) {
	s.saveDamage() // first, so that no crash leaves the scrub past damage that the daemon has forgotten
	if err := s.writeNote(scrubNote, state); err != nil && s.logRate.Allow() {
		s.config.Log.Warn("cannot save how far the scrub is", "error", err)
	}
}

// scrubbedStore is the daemon's scrub.Store. Its calls return in time even if a disk hangs.
type scrubbedStore struct {
	server *Server
	read   prometheus.Counter
}

func (c scrubbedStore) List(ctx context.Context, first byte) ([]mesh.ItemID, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	return storage.OrGiveUp(ctx, func() ([]mesh.ItemID, error) {
		ids, err := c.server.config.Store.Fan(ctx, first)
		if unproved := c.server.identify(ctx); !errors.Is(unproved, storage.ErrNewStore) {
			err = errors.Join(err, unproved)
		}
		return ids, err
	})
}

func (c scrubbedStore) Verify(ctx context.Context, id mesh.ItemID, offset uint64) (length uint64, more bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	size, err := storage.OrGiveUp(ctx, func() (uint64, error) { return c.server.verifyStep(ctx, id, offset) })
	switch {
	case fault.IsMissing(err):
		return 0, false, nil // it may have been pruned; CheckCopies knows whether it should be here
	case fault.IsLoss(err):
		return 0, false, fmt.Errorf("%w: %w", scrub.ErrLost, err)
	case err != nil:
		return 0, false, err
	}
	length = scrubRange(size, offset).Length
	c.read.Add(float64(length))
	return length, offset+length < size, nil
}

// scrubRange returns what one step reads of a copy. Of one that has shrunk below the offset, that is its end.
func scrubRange(size, offset uint64) content.Range {
	offset = min(offset, max(size, 1)-1)
	return content.Range{Offset: offset, Length: min(proofBytes, size-offset)}
}

// verifyStep checks one step of a copy, and returns the copy's size.
func (s *Server) verifyStep(ctx context.Context, id mesh.ItemID, offset uint64) (size uint64, err error) {
	if err := s.hungUnder(ctx, id); err != nil {
		return 0, err
	}
	data, err := s.config.Store.Describe(ctx, id)
	r := scrubRange(data.Size, offset)
	if folder, ok := s.config.Store.(*folderstore.Folder); ok && err == nil {
		folder.Uncache(ctx, id, r)       // so that the disk is read, and not memory
		defer folder.Uncache(ctx, id, r) // so that the scrub does not crowd out the tree files that challenges need
	}
	if err == nil {
		_, err = storage.Look(ctx, s.config.Store.Open, id, r)
	}
	return data.Size, s.noteTrouble(ctx, id, r, err)
}
