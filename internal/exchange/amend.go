package exchange

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A seal names one change, so seals that name different ones of a chain can adopt
// none, though a quorum has the oldest of them. Their signers then *amend* them: each
// signs the same listing again, with the newest change that a quorum reaches by number.
//
// Either version may go into a proposal. Both say the same of batches, which is all
// that promise 2 rests on, and both name a change that the signer can adopt. So an
// amendment need not be saved, and one that is lost only delays the change.

// amendWait is how long a proposal waits for the amendments of others.
const amendWait = Patience

// hearAmendment keeps the first seal that amends the one that a seat has sent.
func (p *Pool) hearAmendment(old *heardSeal, s *Seal) error {
	if old.amended != nil {
		return nil
	}
	if s.Seat != old.Seat || !p.VerifySeal(s) {
		return invalidf("seal: it is not signed by its sender")
	}
	old.amended = s
	p.stir()
	return nil
}

// amends reports whether s is another version of old, with an older change.
func (s *Seal) amends(old *Seal) bool { return s.Digest == old.Digest && s.Adopt.Seq < old.Adopt.Seq }

// withAmendments returns the versions of a quorum of seals that adopt most. It
// reports false if they fall short of what they reach by number, and may yet not.
func (p *Pool) withAmendments(seals []Seal) (best []Seal, settled bool) {
	covered := p.covered(seals)
	if p.adoption(seals).Seq == covered || !slices.ContainsFunc(seals, func(s Seal) bool { return s.Adopt.Seq > covered }) {
		return seals, true
	}
	if !p.started && p.sealed != nil { // it came from the log, and nothing may be signed yet
		return seals, false
	}
	if p.amendedAt == Never {
		p.amendedAt = p.now
		p.amend(covered)
	}
	// The two versions of a seal differ in their change, so no seat counts twice for one.
	versions := slices.Clone(seals)
	for _, s := range seals {
		if amended := p.seals[s.Seat].amended; amended != nil {
			versions = append(versions, *amended)
		}
	}
	target, best := p.vouched(versions, covered), slices.Clone(seals)
	for i, s := range seals {
		if amended := p.seals[s.Seat].amended; amended != nil && amended.Adopt == target && target.Seq > 0 {
			best[i] = *amended
		}
	}
	return best, target.Seq == covered || p.due(p.amendedAt+amendWait)
}

// amend signs our listing again with a change up to limit, if our seal names a later one.
func (p *Pool) amend(limit uint64) {
	if p.sealed == nil || p.sealed.Seal.Adopt.Seq <= limit || p.cfg.Adoptable == nil {
		return
	}
	if change := p.cfg.Adoptable(limit); change.Seq > 0 {
		m := p.sealedWith(change)
		p.seals[p.cfg.Seat].amended = &m.Seal
		p.send(Everyone, m)
	}
}

// sealedWith returns another version of our seal.
func (p *Pool) sealedWith(change mesh.CatalogRef) *Sealed {
	m := *p.sealed
	m.Seal.Adopt = change
	m.Seal.Signature = p.cfg.Secret.Sign(p.SealDigest(&m.Seal))
	return &m
}
