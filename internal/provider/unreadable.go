package provider

import (
	"context"
	"errors"
	"fmt"
	"maps"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

// A range that the store fails to read may be a bad block. Only a read of that range shows whether it still fails.

// errBadRange marks the failure of such a read, in a file that opens.
var errBadRange = errors.New("the store cannot read a range")

// noteUnreadable remembers a range that a read could not get from the store.
func (s *suspects) noteUnreadable(id mesh.ItemID, r content.Range) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, known := s.unreadable[id]; known || len(s.unreadable) < maxMissed {
		s.unreadable[id] = r
	}
}

func (s *suspects) unreadableRanges() map[mesh.ItemID]content.Range {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.unreadable)
}

func (s *suspects) clearUnreadable(id mesh.ItemID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.unreadable, id)
}

func (s *suspects) unreadableRange(id mesh.ItemID) (r content.Range, failed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r, failed = s.unreadable[id]
	return r, failed
}

// retryUnreadable reads a noted range again, and returns why it still fails.
// It forgets a range that is served now, or whose copy is absent or has wrong bytes.
func (s *Server) retryUnreadable(ctx context.Context, id mesh.ItemID, r content.Range) error {
	ctx, cancel := context.WithTimeout(ctx, stallLimit)
	defer cancel()
	_, err := storage.OrGiveUp(ctx, func() (any, error) {
		if err := s.hungUnder(ctx, id); err != nil {
			return nil, err
		}
		failed, err := s.firstFailure(ctx, id, r)
		if err = s.noteTrouble(ctx, id, failed, err); err == nil || fault.IsLoss(err) {
			s.suspects.clearUnreadable(id)
			return nil, nil
		}
		s.suspects.noteUnreadable(id, failed)
		return nil, fmt.Errorf("%w: cannot read item %v at byte %d: %w", errBadRange, id, failed.Offset, err)
	})
	return err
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
