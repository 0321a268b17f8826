package archive

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// deliveryGrace is the least time that delivery goes on once a quorum has a change.
const deliveryGrace = askTimeout

var errStraggler = errors.New("it was still busy long after a quorum had finished")

// Delivery says which auditors hold the newest change.
type Delivery struct {
	Change   uint64    `json:"change"`
	Accepted int       `json:"accepted"`
	Failed   []Problem `json:"failed"`
	// Enough reports whether a quorum of the roster in office, or of the next, holds it, so that a verdict can adopt it.
	Enough bool `json:"enough"`
}

// Submit sends each auditor the changes that it lacks. It is safe to repeat.
//
// Changes after the founding go out only if a quorum answers, and is on this
// folder's chain or will come over to it. Otherwise a folder restored from a backup
// could hand a rival change to some auditors while those that have the real one are down.
func (a *Archive) Submit(ctx context.Context) (*Delivery, error) {
	if a.Genesis == nil {
		return nil, errors.New("the mesh is not founded yet")
	}
	if err := a.finishNoted(); err != nil {
		return nil, err
	}
	s, err := a.survey(ctx, a.Version.Charter().Roster)
	if err != nil {
		return nil, err
	}
	upTo := a.Store.Head().Seq
	if !s.canAdopt(ctx, a, s.rosters[0]) {
		upTo = a.Genesis.Catalog.Seq
	}
	if s.deliver(ctx, a, upTo); ctx.Err() != nil {
		return nil, ctx.Err()
	}
	_ = a.forgetAdoptedRaise(ctx) // a note that stays costs only two more changes for each command
	return s.tally(a.Store.Head().Seq), nil
}

// deliver sends to all auditors. Once a quorum has the changes, the others get as long
// again as that took, since any may stall on purpose, and they fetch from each other anyway.
func (s *survey) deliver(ctx context.Context, a *Archive, upTo uint64) {
	began, places := time.Now(), new(sendingPlaces)
	grace := func() time.Duration { return max(deliveryGrace, time.Since(began)) }
	s.ask(ctx, grace, func(ctx context.Context, url string) error {
		c := a.courier(url)
		c.places = places
		err := c.deliver(ctx, upTo)
		if err != nil && ctx.Err() != nil {
			return errStraggler
		}
		return err
	})
	s.deliverSingly(ctx, a, upTo)
}

func (s *survey) tally(seq uint64) *Delivery {
	holds := s.auditors(func(err error) bool { return err == nil })
	d, accepted := &Delivery{Change: seq, Enough: slices.ContainsFunc(s.rosters[max(len(s.rosters)-2, 0):], s.quorum)}, map[mesh.AuditorID]bool{}
	for i, target := range s.targets {
		if holds[target.URL] {
			accepted[target.ID] = true // an auditor that is moving may hold it twice
		} else if slices.Contains(s.rosters[0], target) {
			d.Failed = append(d.Failed, Problem{target.Name, s.errs[i].Error()})
		}
	}
	d.Accepted = len(accepted)
	return d
}
