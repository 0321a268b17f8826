package agree

import "slices"

// An auditor that has lost state may have cast votes that only liars still have, and that
// they can complete a quorum with later. Every quorum has more honest others than a quorum of
// others leaves out. So whatever a quorum of others show, one of them speaks for that quorum:
//
//   - It entered a round only after a quorum had finished the one before. So it has
//     prevoted in no round that the others' positions had not opened.
//   - It precommitted only after a quorum had prevoted. So it has precommitted in no round
//     in which none of them had.
//   - Once they have all finished such a round, one of them is locked on any value that the
//     round can ever decide, and shows its backing.

// A witness is what one peer has shown since this start.
type witness struct {
	heard         bool
	first, latest position
}

// A recollection is what peers have shown this auditor of the past.
type recollection struct {
	witnesses []witness // by seat
	signed    uint32    // the latest round with a vote of ours

	abstaining bool
	// reach is a position that a quorum of others had not passed when they were first heard.
	// Any quorum will do, so further witnesses undo a liar's boast.
	reach    position
	relocked bool // our lock is as late as any that we forgot and that matters
}

// opened returns the latest round that an auditor at p lets others enter.
func (p position) opened() uint32 {
	if p.step == precommitted {
		return p.round + 1
	}
	return p.round
}

// mutes reports whether a vote in a round could go against one that was forgotten.
func (r *recollection) mutes(round uint32) bool {
	return r.abstaining && (!r.relocked || round <= r.reach.opened())
}

// unsettled reports whether an auditor at p may yet precommit beside a forgotten precommit of ours.
func (r *recollection) unsettled(p position) bool {
	if r.reach.step == waiting {
		return p.opened() < r.reach.round
	}
	return p.compare(position{r.reach.round, precommitted}) < 0
}

// Abstain is for an auditor that has lost state and has Recalled a quorum of others. It passes
// the round that they are in. It votes again only in rounds that it cannot have voted in, and
// only once it has Recalled enough to take the lock that it may have had: see Awaits.
func (in *Instance) Abstain() {
	claims := make([]position, len(in.peers))
	for seat, w := range in.recalled.witnesses {
		claims[seat] = w.latest
	}
	round := max(in.at.round, in.recalled.signed, in.credible(claims).opened())
	if b := in.backing; b != nil {
		round = max(round, b.round)
	}
	if round > in.at.round {
		in.enter(round)
	}
	in.pass(precommitted, nil)
	in.recalled.abstaining = true
	in.weighWitnesses()
}

// Awaits reports whether an auditor that abstains may vote sooner if it Recalls a seat's Show anew.
func (in *Instance) Awaits(seat int) bool {
	r := &in.recalled
	if seat == in.cfg.Seat || in.decision != nil || !r.mutes(in.at.round+1) {
		return false
	}
	return !r.witnesses[seat].heard || in.running && !r.relocked && r.unsettled(r.witnesses[seat].latest)
}

// hearWitness notes the position in a Show.
func (in *Instance) hearWitness(seat int, at position) {
	w := &in.recalled.witnesses[seat]
	if w.latest = at; !w.heard {
		w.heard, w.first = true, at
	}
	in.weighWitnesses()
}

// weighWitnesses locks on the latest backing, once a quorum of others have settled.
func (in *Instance) weighWitnesses() {
	r := &in.recalled
	if !r.abstaining {
		return
	}
	var firsts []position
	for _, w := range r.witnesses {
		if w.heard {
			firsts = append(firsts, w.first)
		}
	}
	if len(firsts) < in.quorum {
		return
	}
	slices.SortFunc(firsts, position.compare)
	r.reach = firsts[in.quorum-1]
	settled := 0
	for _, w := range r.witnesses {
		if w.heard && !r.unsettled(w.latest) {
			settled++
		}
	}
	if r.relocked || settled < in.quorum {
		return
	}
	if r.relocked = true; in.backing != nil {
		in.lock, in.unsaved = &lock{in.backing.round, in.backing.value}, true
	}
}
