package agenda

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// maxSuspicions bounds those that wait between slots.
	maxSuspicions = 4096
	// firstFilers is how many auditors file at once when all find something new.
	firstFilers = 16
	// leastOpen is how many undecided claims an auditor may always have.
	leastOpen = 4
	// openPercent of an epoch is how long a claim takes to be decided, where silences outlast slots.
	openPercent = 150
)

// subject is what claims have in common if one of them standing is enough.
type subject struct {
	kind     batch.ClaimKind
	provider mesh.ProviderID
	item     mesh.ItemID
}

func subjectOf(c *batch.Claim) subject { return subject{c.Kind, c.Provider, c.Item} }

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

// adopt suspects the losses that the auditor has confirmed, if their claims go last and so may never
// have their votes. A provider that refuses a few auditors can put an honest accuser there.
func (a *Agenda) adopt(epoch mesh.Epoch) {
	for _, e := range a.entries {
		for i := range docket.Members(e.undecided() & e.losses & e.confirmed &^ e.adopted) {
			if c := e.claim(i); (a.doubts(e.Author, epoch) || a.screenedOut(c)) && a.claimed[subjectOf(c.Claim)] == nil {
				e.adopted |= c.bit
				a.Suspect(*c.Claim, epoch)
			}
		}
	}
}

// Forget drops the suspicion that a copy is lost, if it has not been raised, and reports whether there was one.
func (a *Agenda) Forget(t batch.Target) bool {
	s := subject{batch.Lost, t.Provider, t.Item}
	defer delete(a.suspicions, s)
	return a.suspicions[s] != nil
}

// Raise returns the claims for the batch of a slot, within the caps. Draw is a
// random number below the size of the roster.
//
// Lower ranks go first, so that the caller can keep providers that have lost
// everything from crowding out the rest; a negative rank holds a provider's
// lost copies back, and so does its being swamped. What another has claimed is
// held back too, since hundreds may hit one loss, but only until a verdict shows
// that it came to nothing.
func (a *Agenda) Raise(at Occasion, draw int, rank func(mesh.ProviderID) int) (claims []batch.Claim) {
	queue, account := a.queue(at.Plan.Catalog.Charter(), at.Epoch, at.Author, rank), a.account(at.Epoch, at.Author, at.Auditors)
	a.own = at.Author
	used, room := map[subject]int{}, a.roomToClaim(at)
	var ready []*suspicion
	jobClaimed := false
	for _, s := range queue {
		c := &s.claim
		quota, isJob := subject{kind: c.Kind, provider: c.Provider}, c.Kind.OfJob()
		waits := s.rank < 0 || s.echoes == 1 && (!s.waited || a.queued(s)) ||
			s.echoes == 2 && s.found+1 > a.settled || c.Kind == batch.Lost && a.Losses(c.Provider) > 0 && a.Swamped(at.Plan, c.Provider)
		if first := a.Losses(c.Provider)+a.Backlog(c.Provider) == 0; c.Kind == batch.Lost && !first && len(ready) >= room {
			waits = true
		}
		s.waited = s.waited || s.echoes > 0
		if !waits && used[quota] < account.Left(at.Plan, c) && (!isJob || !jobClaimed) {
			ready, jobClaimed = append(ready, s), jobClaimed || isJob
			used[quota]++
			s.ripe++
		}
	}
	if at.hasTurn(account.Turns()) && (jobClaimed || at.drawn(ready, draw)) {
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

// SpareClaims returns how many more losses the auditor may claim at each provider in the epoch,
// beside those that it suspects. Half of its cap is kept for what its challenges meet.
func (a *Agenda) SpareClaims(at Occasion) func(mesh.ProviderID) int {
	account, unused := a.account(at.Epoch, at.Author, at.Auditors), docket.NewAccount(at.Auditors)
	waiting := map[mesh.ProviderID]int{}
	for s := range a.suspicions {
		if s.kind == batch.Lost && a.claimed[s] == nil {
			waiting[s.provider]++
		}
	}
	return func(p mesh.ProviderID) int {
		c := &batch.Claim{Kind: batch.Lost, Provider: p}
		return account.Left(at.Plan, c) - waiting[p] - unused.Left(at.Plan, c)/2
	}
}

// Expired returns, once, the auditor's own suspicions and claims of loss that have run
// out of time with nothing against them. Nobody else may know of those copies.
func (a *Agenda) Expired() (claims []batch.Claim) {
	claims, a.expired = a.expired, nil
	slices.SortFunc(claims, func(c, d batch.Claim) int {
		return cmp.Or(bytes.Compare(c.Item[:], d.Item[:]), cmp.Compare(c.Provider, d.Provider), cmp.Compare(c.Chunk, d.Chunk))
	})
	return claims
}

func (a *Agenda) expire(c *batch.Claim) {
	if c.Kind == batch.Lost {
		a.expired = append(a.expired, *c)
	}
}

// noteExpired takes the filings that the latest verdict carries, before the others are dropped.
func (a *Agenda) noteExpired(carried []*entry) {
	for _, e := range a.entries {
		if e.Author == a.own && e.Epoch <= a.settled && !slices.Contains(carried, e) {
			for i := range docket.Members(e.Open &^ (e.refuted | e.falls)) {
				a.expire(&e.Claims[i])
			}
		}
	}
}

// queued reports whether Raise should hold s back because another auditor has claimed the same
// copy, at a provider with known losses, where that claim may have to wait for its recheck.
// A claim from a later epoch than s holds it back only until the verdict of the epoch of s.
func (a *Agenda) queued(s *suspicion) bool {
	first := a.claimed[subjectOf(&s.claim)]
	return first != nil && !s.claim.Kind.OfJob() && a.Losses(s.claim.Provider) > 0 && (first.Epoch <= s.found || a.settled < s.found)
}

// roomToClaim returns how many more claims the auditor's share of the rechecks can
// decide before they expire. More would be rechecked only in part.
// What other accusers leave is not counted on, except for a provider's first loss.
// With long slots claims are decided soon enough, and a limit only delays them.
func (a *Agenda) roomToClaim(at Occasion) int {
	if at.SilentSlots == 0 {
		return maxSuspicions
	}
	room := max(leastOpen, at.Reads*at.Slots*openPercent/100/RecheckReads/at.Auditors)
	for _, e := range a.entries {
		if e.Author != at.Author {
			continue
		}
		for i := range docket.Members(e.undecided()) {
			if c := &e.Claims[i]; a.claimed[subjectOf(c)] == e && !a.moot(c, e.Epoch, at.Epoch) {
				room--
			}
		}
	}
	return room
}

// hasTurn reports whether the auditor may file again. Its last turn is kept for
// the last slot that can be voted on in the epoch, so a claim that has to wait
// is still in time for the same verdict.
func (o Occasion) hasTurn(left int) bool { return left > 1 || left == 1 && o.slotsLeft() <= 1 }

// drawn reports whether the auditor is among those that file now. The larger
// the mesh, the more auditors hit the same loss, and the few that go first
// spare the rest their claims. The chance doubles with each slot of waiting,
// and nothing waits once that would leave too few slots for the votes.
func (o Occasion) drawn(ready []*suspicion, draw int) bool {
	waited := 0
	for _, s := range ready {
		waited = max(waited, s.ripe-1)
	}
	batches := (len(ready) + batch.MaxClaims - 1) / batch.MaxClaims
	return o.slotsLeft() <= lastSlots || draw>>waited < firstFilers*batches
}

// queue drops the suspicions that are moot or stale, and orders the others.
func (a *Agenda) queue(c *mesh.Charter, epoch mesh.Epoch, self mesh.AuditorID, rank func(mesh.ProviderID) int) []*suspicion {
	maps.DeleteFunc(a.suspicions, func(_ subject, s *suspicion) bool {
		stale := epoch >= s.found+docket.Lifetime
		if stale {
			a.expire(&s.claim)
		}
		return stale || a.moot(&s.claim, s.found, epoch) || !a.state.Timely(&s.claim, epoch, c)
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
		if a.doubts(e.Author, epoch) { // its claims may wait for long
			continue
		}
		for i := range docket.Members(e.Open &^ (e.refuted | e.falls)) {
			if s := a.suspicions[subjectOf(&e.Claims[i])]; s != nil && (e.Author == self || a.reliable(e.claim(i)) && !a.screenedOut(e.claim(i))) {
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
