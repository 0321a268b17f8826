package provider

import (
	"context"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/provider/bucketstore"
	"github.com/auditmesh/auditmesh/internal/provider/inspected"
	"github.com/auditmesh/auditmesh/internal/provider/scrub"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// Overview is what the daemon knows of itself without asking the mesh. A limit of 0 means none.
type Overview struct {
	// NotReady is what /readyz would say is wrong, or nil.
	NotReady error
	// Downloads counts the bytes sent in this calendar month.
	Downloads, MonthlyDownloads uint64
	DownloadRate, ReceiveRate   uint64
	// Received counts the bytes of new copies since the daemon started.
	Received uint64
	// Unserved counts the copies that it should serve and does not, and UnservedIDs names some.
	Unserved    Unserved
	UnservedIDs UnservedIDs
	// Scrub is nil if the daemon does not scrub.
	Scrub *scrub.Progress
	// Inspections has the latest of the archive's orders, newest first.
	Inspections []inspected.Test
	// Warning is nil unless the archive says that a penalty is near.
	Warning *inspection.Warning
}

// Overview returns in time even if the store hangs.
func (s *Server) Overview(ctx context.Context) Overview {
	stated := s.stated.Load()
	o := Overview{
		NotReady: s.health(ctx), Downloads: s.traffic.used(time.Now()), MonthlyDownloads: s.config.MonthlyDownloads,
		DownloadRate: s.config.DownloadRate, ReceiveRate: s.config.ReceiveRate, Unserved: stated.Unserved, UnservedIDs: stated.first,
		Inspections: s.Inspections(), Warning: s.InspectionWarning(),
	}
	if s.scrubber != nil {
		o.Scrub = new(s.scrubber.Progress())
	}
	s.uploads.mu.Lock()
	defer s.uploads.mu.Unlock()
	o.Received = s.uploads.added
	return o
}

// Space is in bytes.
type Space struct {
	// Used counts the store's own copies and tree files, released ones included.
	Used uint64
	// Capacity is 0 if only the archive knows it.
	Capacity uint64
	// Free is what the local disk has left, and MinFree what new copies must leave of that.
	Free, MinFree uint64
	// Refused is the size of the last copy that was offered, if the disk had no room for it.
	Refused uint64
}

// DiskFull reports whether the disk has no room for a copy, or still none for the one that it last refused.
func (s Space) DiskFull() bool { return s.Free < s.MinFree+max(s.Refused, 1) }

// Space measures the store, unless it has been measured lately.
func (s *Server) Space(ctx context.Context) (Space, error) {
	u := &s.uploads
	_, remote := s.config.Store.(*bucketstore.Bucket) // listing one costs money
	u.mu.Lock()
	stale := time.Since(u.countedAt) > countFor || !remote && time.Now().After(u.recountAt)
	u.mu.Unlock()
	if stale {
		if err := u.count(ctx, s.config.Store); err != nil {
			return Space{}, err
		}
	}
	free, err := durable.FreeBytes(s.config.Store.Scratch())
	space := Space{Capacity: s.capacityFor(0), Free: free, MinFree: s.config.MinFree}
	u.mu.Lock()
	defer u.mu.Unlock()
	space.Used, space.Refused = u.used, u.refused
	return space, err
}
