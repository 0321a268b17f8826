package deliver

import (
	"context"
	"errors"
	"sync"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// canAdopt reports whether a quorum of r is on the folder's chain, or will come over to it.
// The holder of a rival will, if more than f seats hold the folder's change in its place: once
// they name a later one, auditors favour it. It may take a later one, since theirs may not be due.
func (s *survey) canAdopt(ctx context.Context, a *archive.Archive, r mesh.Roster) bool {
	if s.quorum(r) {
		return true
	}
	ours := s.auditors(func(err error) bool { return err == nil })
	rivals := s.auditors(func(err error) bool { return errors.Is(err, catalog.ErrConflict) })
	if seated(r, ours)+seated(r, rivals) < r.Quorum() {
		return false
	}
	shared, asking := make([]uint64, len(r)), sync.WaitGroup{}
	answered := make([]bool, len(r))
	for i, auditor := range r {
		if ours[auditor.URL] || rivals[auditor.URL] {
			asking.Go(func() {
				seq, err := NewCourier(a, auditor.URL).newestShared(ctx)
				shared[i], answered[i] = seq, err == nil
			})
		}
	}
	asking.Wait()
	count := 0
	for i, auditor := range r {
		holders := 0
		for j, other := range r {
			if ours[other.URL] && shared[j] > shared[i] {
				holders++
			}
		}
		if answered[i] && (ours[auditor.URL] || holders > r.Faulty()) {
			count++
		}
	}
	return count >= r.Quorum()
}

// newestShared is newestHeld for an auditor that may go on with rivals.
func (c courier) newestShared(ctx context.Context) (uint64, error) {
	return c.newest(ctx, func(ctx context.Context, seq uint64) (bool, error) {
		has, err := c.Has(ctx, seq)
		if errors.Is(err, catalog.ErrConflict) {
			return false, nil
		}
		return has, err
	})
}
