package docket

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// maxSuspicions bounds those that wait between slots.
	maxSuspicions = 4096
	// firstFilers is how many auditors file at once when all find something new.
	firstFilers = 16
)

// subject is what claims have in common if one of them standing is enough.
type subject struct {
	quota
	item mesh.ItemID
}

func subjectOf(c *batch.Claim) subject { return subject{quotaOf(c), c.Item} }

// suspicion is a claim that the auditor has yet to make.
type suspicion struct {
	claim  batch.Claim
	found  mesh.Epoch
	waited bool // has let a slot pass for another's claim to be rechecked
	ripe   int  // slots in which nothing but the auditor's turn held it back

	// Set by each Raise.
	echoes int // 0: nobody else claims it; 1: someone does, unchecked; 2: and it is confirmed here
	rank   int
}

// Suspect notes something that the auditor saw itself, for Raise.
func (a *Agenda) Suspect(c batch.Claim, epoch mesh.Epoch) {
	if s := subjectOf(&c); a.suspicions[s] == nil {
		a.suspicions[s] = &suspicion{claim: c, found: epoch}
	}
}

// Suspects reports whether the auditor has an unraised suspicion of a provider's jobs.
func (a *Agenda) Suspects(p mesh.ProviderID) bool {
	return a.suspicions[subject{quota: quota{batch.WrongJob, p}}] != nil
}

// Occasion is a batch that the auditor is about to sign.
type Occasion struct {
	batch.Origin
	Auditors, Slots int
	Draw            int // at random below Auditors
}

// Raise returns the claims for a batch, within the caps.
//
// Lower ranks go first, so that the caller can keep providers that have lost
// everything from crowding out the rest; a negative rank holds a provider's
// lost copies back. What another has claimed is held back too, since hundreds
// may hit one loss, but only until a verdict shows that it came to nothing.
func (a *Agenda) Raise(plan *challenge.Plan, at Occasion, rank func(mesh.ProviderID) int) (claims []batch.Claim) {
	queue, earlier := a.queue(at.Epoch, at.Author, rank), a.filings(at.Epoch, at.Author)
	used := make(map[quota]int, len(queue))
	for _, s := range queue {
		used[quotaOf(&s.claim)] = 0
	}
	countUsed(used, earlier)
	var ready []*suspicion
	jobClaimed := false
	for _, s := range queue {
		q, isJob := quotaOf(&s.claim), s.claim.Kind == batch.WrongJob
		waits := s.rank < 0 || s.echoes == 1 && !s.waited || s.echoes == 2 && s.found+1 > a.settled
		s.waited = s.waited || s.echoes > 0
		if !waits && used[q] < allowance(plan, q.provider) && (!isJob || !jobClaimed) {
			ready, jobClaimed = append(ready, s), jobClaimed || isJob
			used[q]++
			s.ripe++
		}
	}
	if at.hasTurn(len(earlier)) && (jobClaimed || at.drawn(ready)) {
		for _, s := range ready[:min(len(ready), batch.MaxClaims)] {
			claims = append(claims, s.claim)
			delete(a.suspicions, subjectOf(&s.claim))
		}
	}
	for _, s := range queue[min(len(queue), maxSuspicions):] {
		delete(a.suspicions, subjectOf(&s.claim))
	}
	return claims
}

// slotsLeft returns how many slots of the epoch follow this one.
func (o Occasion) slotsLeft() int { return o.Slots - 1 - int(o.Slot) }

// hasTurn reports whether the auditor may file again. Its last turn is kept for
// the last slot that can be voted on in the epoch, so a claim that has to wait
// is still in time for the same verdict.
func (o Occasion) hasTurn(filed int) bool {
	left := turns(o.Auditors) - filed
	return left > 1 || left == 1 && o.slotsLeft() <= 1
}

// drawn reports whether the auditor is among those that file now. The larger
// the mesh, the more auditors hit the same loss, and the few that go first
// spare the rest their claims. The chance doubles with each slot of waiting,
// and nothing waits once that would leave under two slots for the votes.
func (o Occasion) drawn(ready []*suspicion) bool {
	waited := 0
	for _, s := range ready {
		waited = max(waited, s.ripe-1)
	}
	batches := (len(ready) + batch.MaxClaims - 1) / batch.MaxClaims
	return o.slotsLeft() <= 2 || o.Draw>>waited < firstFilers*batches
}

// queue drops the suspicions that are moot or stale, and orders the others.
func (a *Agenda) queue(epoch mesh.Epoch, self mesh.AuditorID, rank func(mesh.ProviderID) int) []*suspicion {
	maps.DeleteFunc(a.suspicions, func(_ subject, s *suspicion) bool {
		return a.moot(&s.claim, epoch) || epoch >= s.found+Lifetime || !timely(&s.claim, epoch)
	})
	if len(a.suspicions) == 0 {
		return nil
	}
	queue := slices.Collect(maps.Values(a.suspicions))
	for _, s := range queue {
		s.echoes, s.rank = 0, 0
		if s.claim.Kind == batch.Lost {
			s.rank = rank(s.claim.Provider)
		}
	}
	for _, e := range a.entries {
		for i := range members(e.Open &^ e.refuted) {
			if s := a.suspicions[subjectOf(&e.Claims[i])]; s != nil {
				s.echoes = max(s.echoes, 1+int(e.confirmed>>i&1))
			}
		}
	}
	slices.SortFunc(queue, func(s, t *suspicion) int {
		return cmp.Or(s.echoes-t.echoes, cmp.Compare(uint(s.rank), uint(t.rank)), cmp.Compare(s.found, t.found),
			s.scatter(self)-t.scatter(self), bytes.Compare(s.claim.Item[:], t.claim.Item[:]),
			cmp.Compare(s.claim.Provider, t.claim.Provider), cmp.Compare(s.claim.Kind, t.claim.Kind))
	})
	return queue
}

// scatter orders items differently for each auditor, so that those with the
// same backlog do not all raise the same part of it.
func (s *suspicion) scatter(self mesh.AuditorID) int {
	return int(s.claim.Item[self%32] + byte(self/32)*29)
}
