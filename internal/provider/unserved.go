package provider

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

// A range that the daemon cannot serve may be a bad block, or lie on a disk that is only away.
// The daemon does not guess which. It reports the range to auditors, who read it and mark
// the copy unavailable. That is true in both cases, and leads to a repair if it lasts.

// reportsAtOnce bounds the reports in one round. Auditors vote on about as many in an epoch.
const reportsAtOnce = 16

// noteUnserved remembers a range that a read could not get from the store.
func (s *suspects) noteUnserved(id mesh.ItemID, r content.Range) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, known := s.unserved[id]; known || len(s.unserved) < maxMissed {
		s.unserved[id] = r
	}
}

func (s *suspects) unservedRanges() map[mesh.ItemID]content.Range {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.unserved)
}

func (s *suspects) clearUnserved(id mesh.ItemID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.unserved, id)
}

// retryUnserved reads a noted range again, and returns where and why it still fails.
// It forgets a range that is served now, or whose copy is proved lost.
func (s *Server) retryUnserved(ctx context.Context, id mesh.ItemID, r content.Range) (offset uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, stallLimit)
	defer cancel()
	return storage.OrGiveUp(ctx, func() (uint64, error) {
		if err := s.hungUnder(ctx, id); err != nil {
			return r.Offset, err
		}
		failed, err := s.firstFailure(ctx, id, r)
		if err = s.noteTrouble(ctx, id, failed, err); err == nil || fault.IsLoss(err) {
			s.suspects.clearUnserved(id)
			return 0, nil
		}
		s.suspects.noteUnserved(id, failed)
		return failed.Offset, fmt.Errorf("cannot read item %v at byte %d: %w", id, failed.Offset, err)
	})
}

// firstFailure reads r, and returns the first group of it that also fails by itself.
// A long read alone would not tell, since the system may fail sound blocks with a bad one.
func (s *Server) firstFailure(ctx context.Context, id mesh.ItemID, r content.Range) (content.Range, error) {
	item, release, err := s.config.Store.Open(ctx, id, r)
	if err != nil {
		return r, err
	}
	var right byteCounter
	if r.Within(item.Size) {
		err = item.Copy(&right, id, r)
	}
	release()
	if err == nil {
		return r, nil
	}
	start, end := r.Offset+uint64(right), r.Offset+max(r.Length, 1)
	for at := start - start%content.GroupSize; at < min(end, start+folderstore.DownloadBlock) && ctx.Err() == nil; at += content.GroupSize {
		group := content.Range{Offset: at, Length: 1}
		if _, err := storage.Look(ctx, s.config.Store.Open, id, group); err != nil && ctx.Err() == nil {
			return group, err
		}
	}
	return content.Range{Offset: start, Length: end - start}, err
}

type byteCounter uint64

func (c *byteCounter) Write(p []byte) (int, error) {
	*c += byteCounter(len(p))
	return len(p), nil
}

// reportUnserved tells auditors of some ranges that the daemon still cannot serve.
func (a *admitter) reportUnserved(ctx context.Context, dueBy mesh.Epoch) (err error) {
	began, reported := time.Now(), 0
	if began.Before(a.nextReport) {
		return nil
	}
	for id, r := range a.server.suspects.unservedRanges() {
		if reported == reportsAtOnce || time.Since(began) > a.pause() || err != nil {
			break
		}
		if p, placed := a.placed[id]; !placed || p.Due > dueBy {
			continue
		}
		if offset, unserved := a.server.retryUnserved(ctx, id, r); unserved != nil {
			a.log.Warn("asking the auditors to check a copy", "error", unserved)
			err = a.verdicts.Report(ctx, id, offset)
			a.nextReport = time.Now().Add(admitSlots * a.schedule.SlotLength())
			reported++
		}
	}
	return err
}

// reportLost tells auditors of some lost copies that the daemon may not admit.
func (a *admitter) reportLost(ctx context.Context, lost []mesh.ItemID) (err error) {
	for _, id := range lost[:min(len(lost), reportsAtOnce)] {
		damage, _ := a.server.suspects.damage(id)
		err = errors.Join(err, a.verdicts.Report(ctx, id, damage.Offset))
	}
	return err
}
