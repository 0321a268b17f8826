package agree

import (
	"fmt"

	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// A record is the state that survives a restart.
type record struct {
	at                 position
	prevote, precommit *vote // ours in at.round, or nil
	lock               *lock
	// backing is the latest quorum of prevotes known, and never older than the
	// lock. It is stored so that a lock can still be justified to others after
	// a power cut of the whole mesh; two locks without it would deadlock.
	backing  *bundle
	decision *bundle
}

func (in *Instance) encodeRecord() []byte {
	var w wire.Writer
	w.Uint(formatVersion)
	w.Uint(uint64(in.cfg.Epoch))
	in.at.write(&w)
	writeBallot(&w, in.prevote)
	writeBallot(&w, in.precommit)
	if w.Bool(in.lock != nil); in.lock != nil {
		w.Uint(uint64(in.lock.round))
		w.Fixed(in.lock.value[:])
	}
	writeOptional(&w, in.strongest())
	return w.Buf
}

// Restore resumes from the last Effects.Save. Call it first, or not at all.
func (in *Instance) Restore(data []byte) error {
	r := wire.NewReader("agreement record", data)
	r.Version(formatVersion)
	if epoch := r.Uint(); epoch != uint64(in.cfg.Epoch) {
		r.Failf("it is for epoch %d, not %d", epoch, in.cfg.Epoch)
	}
	rec := record{at: readPosition(r)}
	rec.prevote, rec.precommit = readBallot(r, rec.at, prevoted), readBallot(r, rec.at, precommitted)
	if r.Bool() {
		rec.lock = &lock{round: readRound(r)}
		r.Fixed(rec.lock.value[:])
	}
	strongest := readOptional(r, len(in.peers))
	if err := r.Close(); err != nil {
		return fmt.Errorf("agree: %w", err)
	}
	in.enter(rec.at.round)
	in.record = rec
	if strongest != nil {
		in.learn(strongest)
	}
	in.openRound()
	in.unsaved = false
	return nil
}

// Show returns what a starting peer needs to Recall: how far this auditor has
// come, the peer's own latest vote, and the decision or backing. It may be
// called before Start, or a power cut of the whole mesh would deadlock.
func (in *Instance) Show(seat int) []byte {
	var last *vote
	if in.checkPeer(seat) == nil {
		last = in.peers[seat].lastVote
	}
	var w wire.Writer
	w.Uint(formatVersion)
	in.at.write(&w)
	if w.Bool(last != nil); last != nil {
		last.write(&w)
		w.Fixed(last.signature[:])
	}
	writeOptional(&w, in.strongest())
	return w.Buf
}

// Recall takes in a peer's Show. It reports whether that proves this auditor to
// have cast a vote that its record lacks. Only signatures prove anything, so a
// liar can hide the past but cannot invent it.
func (in *Instance) Recall(from int, shown []byte) (lost bool, err error) {
	if err := in.checkPeer(from); err != nil {
		return false, err
	}
	r := wire.NewReader("agreement state", shown)
	r.Version(formatVersion)
	at := readPosition(r)
	var own *vote
	if r.Bool() {
		own = &vote{motion: readMotion(r)}
		r.Fixed(own.signature[:])
	}
	b := readOptional(r, len(in.peers))
	if err := r.Close(); err != nil {
		return false, fmt.Errorf("agree: from seat %d: %w", from, err)
	}
	for _, v := range []*vote{own, in.ownVoteIn(b)} {
		if v == nil || in.remembers(v) {
			continue
		}
		if _, err := in.verify(in.cfg.Seat, v); err != nil {
			return lost, fmt.Errorf("%w from seat %d", err, from)
		}
		lost, in.recalled.signed = true, max(in.recalled.signed, v.round)
	}
	if b != nil {
		if err := in.hearBundle(b); err != nil {
			return lost, fmt.Errorf("%w from seat %d", err, from)
		}
	}
	in.hearWitness(from, at)
	return lost, nil
}

func (in *Instance) ownVoteIn(b *bundle) *vote {
	if b == nil {
		return nil
	}
	i, ok := b.find(in.cfg.Seat)
	if !ok {
		return nil
	}
	return &vote{b.motion, b.signers[i].signature}
}

// remembers reports whether the record accounts for a vote of ours.
func (in *Instance) remembers(v *vote) bool {
	if v.round != in.at.round {
		return v.round < in.at.round
	}
	return in.prevote != nil && in.prevote.motion == v.motion || in.precommit != nil && in.precommit.motion == v.motion
}
