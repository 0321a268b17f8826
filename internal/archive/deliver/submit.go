package deliver

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// deliverSingly sends again, one at a time, to the auditors whose uploads may have
// starved each other. It stops at a quorum, since the others fetch from those.
func (s *survey) deliverSingly(ctx context.Context, a *archive.Archive, upTo uint64) {
	// If nobody even took an upload, the auditors are down and the line was not full.
	if !slices.ContainsFunc(s.errs, func(err error) bool { return errors.As(err, new(sendError)) && transfer.Starved(err) }) {
		return
	}
	for i, target := range s.targets {
		if ctx.Err() == nil && !s.quorum(s.rosters[0]) && transfer.Starved(s.errs[i]) {
			s.errs[i] = NewCourier(a, target.URL).deliver(ctx, upTo)
		}
	}
}

// deliveryGrace is the least time that delivery goes on once a quorum has a change.
const deliveryGrace = transfer.AskTimeout

var ErrStraggler = errors.New("it was still busy long after a quorum had finished")

// Delivery says which auditors hold the newest change.
type Delivery struct {
	Change   uint64            `json:"change"`
	Accepted int               `json:"accepted"`
	Failed   []archive.Problem `json:"failed"`
	// Enough reports whether so many hold it that a verdict can adopt it, and no rival can take its place.
	Enough bool `json:"enough"`
}

// Submit sends each auditor the changes that it lacks. It is safe to repeat.
//
// Changes after the founding go out only if a quorum answers, and is on this
// folder's chain or will come over to it. Otherwise a folder restored from a backup
// could hand a rival change to some auditors while those that have the real one are down.
// While the founding word is owed, that holds for all changes, so that no mesh starts unknown to the folder.
func Submit(ctx context.Context, a *archive.Archive) (*Delivery, error) {
	if a.Genesis == nil {
		return nil, errors.New("the mesh is not founded yet")
	}
	if err := a.FinishNoted(); err != nil {
		return nil, err
	}
	if err := checkMayDeliver(ctx, a); err != nil {
		return nil, err
	}
	s, err := newSurvey(ctx, a, a.Version.Charter().Roster)
	if err != nil {
		return nil, err
	}
	upTo := a.Store.Head().Seq
	if !s.canAdopt(ctx, a, s.rosters[0]) {
		if upTo = a.Genesis.Catalog.Seq; OwesFoundingWord(a) {
			upTo = 0
		}
	}
	if err := s.offerFirst(ctx, a, upTo); err != nil {
		return nil, err
	}
	s.deliver(ctx, a, upTo)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	d := s.tally(a.Store.Head().Seq)
	if err := reviewFoundingWord(ctx, a, upTo > 0 && !d.Enough); err != nil {
		return nil, err
	}
	return d, nil
}

// deliver sends to all auditors. Once a quorum has the changes, the others get as long
// again as that took, since any may stall on purpose, and they fetch from each other anyway.
func (s *survey) deliver(ctx context.Context, a *archive.Archive, upTo uint64) {
	began, places := time.Now(), new(SendingPlaces)
	grace := func() time.Duration { return max(deliveryGrace, time.Since(began)) }
	s.ask(ctx, grace, func(ctx context.Context, url string) error {
		c := NewCourier(a, url)
		c.places = places
		err := c.deliver(ctx, upTo)
		if err != nil && ctx.Err() != nil {
			return ErrStraggler
		}
		return err
	})
	s.deliverSingly(ctx, a, upTo)
}

func (s *survey) tally(seq uint64) *Delivery {
	holds := s.auditors(func(err error) bool { return err == nil })
	d, accepted := &Delivery{Change: seq, Enough: s.enough(holds)}, map[mesh.AuditorID]bool{}
	for i, target := range s.targets {
		if holds[target.URL] {
			accepted[target.ID] = true // an auditor that is moving may hold it twice
		} else if slices.Contains(s.rosters[0], target) {
			d.Failed = append(d.Failed, archive.Problem{What: target.Name, Why: s.errs[i].Error()})
		}
	}
	d.Accepted = len(accepted)
	return d
}

// enough reports whether those at some URLs are a quorum of the newest roster, and of the one in
// office or the next. An earlier roster's quorum alone is none once the newest has taken over.
func (s *survey) enough(urls map[string]bool) bool {
	// One that has moved with its key fills its seat in the earlier rosters from where it is now.
	present := slices.DeleteFunc(slices.Concat(s.rosters...), func(a mesh.Auditor) bool { return !urls[a.URL] })
	hasQuorum := func(r mesh.Roster) bool {
		count := 0
		for _, seat := range r {
			if slices.ContainsFunc(present, func(a mesh.Auditor) bool { return a.ID == seat.ID && a.Keys == seat.Keys }) {
				count++
			}
		}
		return count >= r.Quorum()
	}
	return s.quorum(s.rosters[0]) && slices.ContainsFunc(s.rosters[max(len(s.rosters)-2, 0):], hasQuorum)
}
