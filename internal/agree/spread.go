package agree

import (
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// No round waits for a value to be fetched. When offers differ, auditors first
// spread a few of them, by the rules of Bracha's reliable broadcast
// ("Asynchronous Byzantine agreement protocols", 1987):
//
//   - Each fetches the best proposals, and says which values it holds.
//   - A value is available to an auditor once a quorum say that they hold it, or
//     more than f that it is available. It is then valid, and can be fetched from
//     any quorum, so the auditor may vote for it without holding it.
//   - A value is common once a quorum say that it is available. Two trips later
//     it is common to every honest auditor.
//
// Proposers suggest a common value, and voters heed only those. An
// auditor with a common value says that it holds nothing new. So a liar that wins
// a later round can only pick among values that were fixed before.

const (
	// maxSought is how many proposals an auditor fetches for one round.
	maxSought = 15
	// builtAtOnce is how many of the best do not wait for their turn, if they need no fetch.
	builtAtOnce = 3
	// keptSought is how many of those it may go on fetching in the next.
	keptSought = 4
	// maxHeld adds its offer.
	maxHeld = maxSought + 1
	// maxAvailable allows for every value that most honest auditors can hold, and a backing's.
	maxAvailable = 2*maxHeld + 1
	// uncommonAfter is in units of patience, of which two trips take a half.
	uncommonAfter = 4
)

// A holding is all that its sender says about values, so only the newest matters.
type holding struct{ held, available []mesh.Hash }

// support counts the seats, ours too, that list a value in their holding.
type support struct{ held, available int }

// spread is an auditor's knowledge of who has which value. None of it is stored.
type spread struct {
	support    map[mesh.Hash]support
	sought     []*candidate
	contenders []contender
	seekAt     time.Duration // when fetching began for this round's proposals

	common      []mesh.Hash
	commonAt    []time.Duration // when each became so
	commonRound uint32          // the round in which the first did

	spreading bool // round 0 is in trouble, or over
	changed   bool // our holding has news
	repeatAt  time.Duration
}

func (in *Instance) ownHolding() *holding { return &in.peers[in.cfg.Seat].holding }

// setHolding replaces what a seat says, and draws the conclusions.
func (in *Instance) setHolding(seat int, h holding) {
	p := &in.peers[seat]
	in.countHolding(p.holding, -1)
	in.countHolding(h, +1)
	p.holding = h
	for _, value := range slices.Concat(h.held, h.available) {
		if s := in.support[value]; s.held >= in.quorum || s.available > in.faulty {
			in.makeAvailable(value)
		}
		in.noteIfCommon(value)
		in.noteIfContender(value)
	}
}

func (in *Instance) countHolding(h holding, delta int) {
	add := func(value mesh.Hash, held, available int) {
		s := in.support[value]
		if s = (support{s.held + held, s.available + available}); s == (support{}) {
			delete(in.support, value)
		} else {
			in.support[value] = s
		}
	}
	for _, value := range h.held {
		add(value, delta, 0)
	}
	for _, value := range h.available {
		add(value, 0, delta)
	}
}

func (in *Instance) makeAvailable(value mesh.Hash) {
	if own := in.ownHolding(); !slices.Contains(own.available, value) && len(own.available) < maxAvailable {
		own.available, in.changed = append(own.available, value), true
		in.countHolding(holding{available: []mesh.Hash{value}}, +1)
		in.noteIfCommon(value)
	}
}

func (in *Instance) noteIfCommon(value mesh.Hash) {
	if in.support[value].available >= in.quorum && !slices.Contains(in.common, value) && len(in.common) < maxAvailable {
		if in.common, in.commonAt = append(in.common, value), append(in.commonAt, in.now); len(in.common) == 1 {
			in.commonRound = in.draw.round
		}
	}
}

// forgetUncommon drops the values that a quorum no longer says are available, though every
// honest auditor has had time to. Those that said so have restarted, and would not vote for them.
func (in *Instance) forgetUncommon() {
	for i := len(in.common) - 1; i >= 0; i-- {
		if in.support[in.common[i]].available < in.quorum && in.now-in.commonAt[i] > uncommonAfter*in.patience {
			in.common, in.commonAt = slices.Delete(in.common, i, i+1), slices.Delete(in.commonAt, i, i+1)
		}
	}
}

// available reports whether a value is known to be valid, and to be held by more
// than f auditors or by an honest one in every quorum. A quorum of prevotes shows that too.
func (in *Instance) available(value mesh.Hash) bool {
	return in.backing != nil && in.backing.value == value || slices.Contains(in.ownHolding().available, value) || slices.Contains(in.common, value)
}

// spreadValues fetches proposals until some value is common. A healthy round 0
// is over before it begins.
func (in *Instance) spreadValues() {
	if !in.spreading {
		in.spreading = in.at.round > 0 || in.backing == nil &&
			(in.cur.reached[prevoted] >= in.quorum || in.failed(prevoted) || in.due(in.cur.enteredAt+2*in.patience))
	}
	if !in.spreading || len(in.common) > 0 {
		return
	}
	in.seekMore()
	var held []mesh.Hash
	if in.ifHeld(in.offer) != nil {
		held = append(held, *in.offer)
	}
	for _, c := range in.sought {
		if !in.cfg.Holds(c.value) {
			in.wantProposed(c)
		} else if !slices.Contains(held, c.value) {
			held = append(held, c.value)
		}
	}
	if own := in.ownHolding(); !slices.Equal(held, own.held) {
		in.changed = true
		in.setHolding(in.cfg.Seat, holding{held, own.available})
	}
}

// seekMore seeks the best proposer's value, and after two steps one more value in each step.
// It does so even if it holds the best, which its proposer may show to nobody else.
func (in *Instance) seekMore() {
	place := 0
	for i, c := range in.draw.candidates {
		if i > 0 && c.from == in.draw.candidates[i-1].from {
			continue // an honest seat's second proposal needs no spreading
		}
		if includes(in.draw.candidates[:i], c.value) {
			continue
		}
		in.seekAt = min(in.seekAt, in.now)
		place++
		free := place <= builtAtOnce && in.diverse() && in.build(c.value)
		if len(in.sought) == maxSought || place > 1 && !free && !in.due(in.seekAt+time.Duration(place)*in.cfg.Timing.Step) {
			return
		}
		if !includes(in.sought, c.value) {
			in.sought = append(in.sought, c)
		}
	}
}

func includes(candidates []*candidate, value mesh.Hash) bool {
	return slices.ContainsFunc(candidates, func(c *candidate) bool { return c.value == value })
}

// wantProposed asks a proposer for its value, and its holders too once one of them must be honest.
func (in *Instance) wantProposed(c *candidate) {
	widely := in.support[c.value].held > in.faulty
	if widely && !c.widely {
		c.widely = true
		c.fetch.next = min(c.fetch.next, in.now+in.cfg.Timing.Step)
	}
	in.wantFrom(&c.fetch, c.value, func(seat int) bool { return seat == c.from || widely && in.claimsToHold(seat, c.value) })
	if !widely {
		c.fetch.unanswered = 0
	}
}

func (in *Instance) claimsToHold(seat int, value mesh.Hash) bool {
	return slices.Contains(in.peers[seat].holding.held, value)
}

// spreadAfresh makes room for a new round's proposals, if none of the last became
// common. The most widely held stay, so that a slow fetch is not wasted.
func (in *Instance) spreadAfresh() {
	if in.seekAt = never; len(in.common) > 0 {
		return
	}
	slices.SortStableFunc(in.sought, func(a, b *candidate) int { return in.support[b.value].held - in.support[a.value].held })
	in.sought = in.sought[:min(len(in.sought), keptSought)]
	if own := in.ownHolding(); len(own.available) == maxAvailable {
		in.setHolding(in.cfg.Seat, holding{held: own.held})
	}
}

// transmitHolding sends our holding when it has changed, and again after a silence.
func (in *Instance) transmitHolding() {
	if in.spreading && in.decision == nil && (in.changed || in.due(in.repeatAt)) {
		in.send(Everyone, in.ownHolding())
		in.changed, in.repeatAt = false, in.now+in.resendGap()
		in.due(in.repeatAt)
	}
}
