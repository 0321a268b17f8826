package provider

import (
	"io"
	"maps"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// The daemon verifies downloads to learn of damage, which takes a third of their
// cost. Readers verify all anyway, and bytes that were right a moment ago, in a file
// that has not changed, have little to teach. So those are sent as they are.
const (
	// soundFor is how long damage that changes no file's stamp can go unnoticed.
	soundFor = 10 * time.Minute
	// soundPart is the unit in which items are found sound, and maxSound how many are remembered.
	soundPart = 1 << 20
	maxSound  = 1 << 16
	// settledAfter is the coarsest tick of a file system's clock. A file that is
	// younger could change again and keep its stamp.
	settledAfter = 2 * time.Second
)

// fileStamp changes when a file is written or replaced.
type fileStamp struct {
	inode   uint64
	changed int64 // Unix nanoseconds
}

// stampedData is an item's Data, in a store that can tell when it changes.
type stampedData struct {
	io.ReaderAt
	stamp fileStamp
}

// soundParts remembers what downloads have lately verified. It is safe for concurrent use.
type soundParts struct {
	mu    sync.Mutex
	since time.Time // all are forgotten together
	parts map[partName]struct{}
}

type partName struct {
	item  mesh.ItemID
	stamp fileStamp
	index uint64
}

// writeSlice is item.WriteCheckedSlice, unless all of a download has lately been verified.
func (s *soundParts) writeSlice(w io.Writer, item content.Item, id mesh.ItemID, r content.Range) error {
	data, stamped := item.Data.(stampedData)
	if !stamped || time.Since(time.Unix(0, data.stamp.changed)) < settledAfter {
		return item.WriteCheckedSlice(w, id, r)
	}
	whole, unknown, end := map[partName]struct{}{}, false, r.Offset+r.Length
	s.mu.Lock()
	if time.Since(s.since) >= soundFor || len(s.parts) >= maxSound {
		s.since, s.parts = time.Now(), map[partName]struct{}{}
	}
	parts := s.parts // if they are forgotten meanwhile, so are these
	for start := r.Offset / soundPart * soundPart; start < end; start += soundPart {
		name := partName{id, data.stamp, start / soundPart}
		if _, sound := parts[name]; !sound {
			if unknown = true; start >= r.Offset && min(start+soundPart, item.Size) <= end {
				whole[name] = struct{}{}
			}
		}
	}
	s.mu.Unlock()
	if !unknown {
		return item.WriteSlice(w, r)
	}
	err := item.WriteCheckedSlice(w, id, r)
	if err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		maps.Copy(parts, whole)
	}
	return err
}
