package exchange

import (
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

const (
	// maxReissues is how often a seat may raise its seal, or replace one that we cannot use.
	// An honest auditor replaces one only after losing its disk.
	maxReissues = 3
	// maxBackoff caps the wait, in units of Patience, before a signer is asked
	// again about its seal.
	maxBackoff = 3
)

// Seal is an auditor's signed statement of what it held when it stopped
// acknowledging batches.
type Seal struct {
	Seat      int
	Adopt     mesh.CatalogRef // the newest change that the signer can adopt; zero for none
	Digest    mesh.Hash       // the ListingDigest of its batches
	Signature keys.Signature
}

// SealDigest returns what the signer of s signs.
func (sc Scope) SealDigest(s *Seal) mesh.Hash {
	var w wire.Writer
	w.Uint(uint64(sc.Epoch))
	w.Count(s.Seat)
	s.Adopt.Write(&w)
	return mesh.Sum("1/seal", sc.Mesh[:], s.Digest[:], w.Buf)
}

// VerifySeal reports whether s is signed by the auditor at its seat.
func (sc Scope) VerifySeal(s *Seal) bool {
	return s.Seat < sc.Seats() && sc.Charter.Roster[s.Seat].Keys.Sign.Verify(sc.SealDigest(s), s.Signature)
}

// Write appends the seal to w.
func (s *Seal) Write(w *wire.Writer) {
	w.Count(s.Seat)
	s.Adopt.Write(w)
	w.Fixed(s.Digest[:])
	w.Fixed(s.Signature[:])
}

// ReadSeal is the inverse of Seal.Write.
func ReadSeal(r *wire.Reader) Seal {
	s := Seal{Seat: readSeat(r), Adopt: mesh.ReadCatalogRef(r), Digest: readHash(r)}
	r.Fixed(s.Signature[:])
	return s
}

// sealing is a pool's knowledge of seals.
type sealing struct {
	seals     []*heardSeal  // by seat, ours too
	drafts    []*heardSeal  // likewise, without signatures
	drafted   bitset.BitSet // the peers that have sent one
	listings  map[mesh.Hash]*listing
	queries   map[mesh.Hash]*ration // by the digest of a seal or draft
	spelt     spelling              // spell's
	usable    int
	quorumAt  time.Duration // when a quorum was first usable
	readyAt   time.Duration // and when first fit to propose
	amendedAt time.Duration // and when first found to need amending

	sealed   *Sealed // our own
	sealedAt time.Duration
}

// heardSeal is a verified seal that came from its signer.
type heardSeal struct {
	Seal
	amended   *Seal          // the same with an older change, if the signer has sent one
	positions *bitset.BitSet // as claimed, until the listing is known
	// usable says that we hold each batch it names, or proof that the batch's
	// author forked. That never becomes false again.
	usable   bool
	guessed  bool // we have tried our own batches and the draft against the digest
	listed   bool
	reissues int
	asks     int
	askAt    time.Duration
}

// names reports whether s, which may be nil, has the given digest.
func (s *heardSeal) names(digest mesh.Hash) bool { return s != nil && s.Digest == digest }

// Seal stops acknowledgements and signs for all that the pool holds. It does
// nothing if there is a seal already.
func (p *Pool) Seal(now time.Duration, adopt mesh.CatalogRef) {
	if p.now = now; p.sealed != nil {
		return
	}
	l := p.heldListing()
	s := Seal{Seat: p.cfg.Seat, Adopt: adopt, Digest: l.digest}
	s.Signature = p.cfg.Secret.Sign(p.SealDigest(&s))
	p.adoptSeal(&Sealed{s, NewInventory(l.positions, p.Seats(), p.Slots)}, l)
	p.sealedAt = now
	p.save(p.sealed)
	p.send(Everyone, p.sealed)
}

func (p *Pool) restoreSeal(m *Sealed) error {
	p.closed = true
	l := p.rebuild(m.Seal.Digest, m.Positions.Expand(p.Seats(), p.Slots), nil)
	if l == nil || m.Seal.Seat != p.cfg.Seat {
		return invalidf("log: it lacks batches that our seal names")
	}
	p.adoptSeal(m, l)
	p.sealedAt = -Patience
	return nil
}

func (p *Pool) adoptSeal(m *Sealed, l *listing) {
	p.closed, p.sealed = true, m
	if p.listings[l.digest] == nil {
		p.listings[l.digest] = l
	}
	if p.seals[p.cfg.Seat] == nil {
		p.usable++
	}
	p.seals[p.cfg.Seat] = &heardSeal{Seal: m.Seal, usable: true}
	p.stir()
}

// SealOf returns the seal that a seat sent us, or our own, or nil.
func (p *Pool) SealOf(seat int) *Seal {
	if s := p.seals[seat]; s != nil {
		return &s.Seal
	}
	return nil
}

// HasUsableSeal reports whether a seat has sealed, and the pool holds each batch that it names or proof of its author's fork.
func (p *Pool) HasUsableSeal(seat int) bool { return p.seals[seat] != nil && p.seals[seat].usable }

// QuorumHasSealed reports whether a quorum of seals is usable.
func (p *Pool) QuorumHasSealed() bool { return p.usable >= p.quorum }

// repeatSeal sends our seal to a peer that lacks it, unless it is still on its way.
func (p *Pool) repeatSeal(to int) {
	if p.started && p.sealed != nil && p.now >= p.sealedAt+Patience && p.afford(to, 0) {
		p.send(to, p.sealed)
	}
}

func (p *Pool) hearSealed(from int, m *Sealed) error {
	s := &heardSeal{Seal: m.Seal}
	old := p.seals[from]
	if old != nil {
		if m.Seal.amends(&old.Seal) {
			return p.hearAmendment(old, &m.Seal)
		}
		if old.amends(&m.Seal) {
			return p.hearRaise(old, &m.Seal)
		}
		if old.usable || old.Seal == m.Seal || old.reissues == maxReissues {
			return nil
		}
		s.reissues = old.reissues + 1
	}
	if m.Seal.Seat != from || !p.VerifySeal(&m.Seal) {
		return invalidf("seal: it is not signed by its sender")
	}
	s.positions = m.Positions.Expand(p.Seats(), p.Slots)
	if p.seals[from] = s; p.queries[s.Digest] == nil {
		p.queries[s.Digest] = &ration{}
	}
	if old != nil {
		p.dropListing(old.Digest)
	}
	p.offer(from, s.positions, 0)
	p.stir()
	return nil
}

// examineSeals works towards a quorum of usable seals, and then proposes.
func (p *Pool) examineSeals() {
	// A proposal made in ignorance of a fork may name bodies that only we have,
	// and that every voter would have to fetch from us.
	wanted := p.ours == nil || p.forkCount > len(p.ours.Forks) && p.due(p.proposedAt+Patience)
	if !wanted && !p.echoing {
		return
	}
	for seat, s := range p.seals {
		if s == nil || s.usable {
			continue
		}
		if p.examine(seat, s) {
			s.usable = true
			p.usable++
		}
		if s.listed {
			p.forgetDraft(seat)
		}
	}
	if p.usable < p.quorum {
		return
	}
	usable := p.usableSeals()
	if wanted {
		p.propose(usable)
	}
	if p.echoing {
		p.echo(usable)
	}
}

func (p *Pool) usableSeals() []Seal {
	usable := make([]Seal, 0, p.usable)
	for _, s := range p.seals {
		if s != nil && s.usable {
			usable = append(usable, s.Seal)
		}
	}
	return usable
}

// examine reports whether a seal or draft is usable, and if not asks for what it lacks.
func (p *Pool) examine(seat int, s *heardSeal) bool {
	l := p.listings[s.Digest]
	if l == nil && !s.guessed && p.settled.IsSuperSet(s.positions) {
		s.guessed = true
		var drafted []Version
		if draft := p.draftOf(seat); draft != nil {
			drafted = draft.others
		}
		if l = p.rebuild(s.Digest, s.positions, drafted); l != nil {
			p.listings[s.Digest] = l
		}
	}
	if l == nil {
		// While batches are on their way, the digest may yet match.
		if r := p.queries[s.Digest]; p.settled.IsSuperSet(s.positions) && p.mayAsk(s) && p.allows(r) {
			r.asked++
			p.askedAt[s.Digest] = p.now
			p.query(seat, s.Digest)
			p.backOff(s)
		}
		return false
	}
	if !s.listed {
		s.listed, s.asks, s.askAt = true, 0, 0
		p.offer(seat, l.positions, 0)
	}
	if len(p.conflicts(l, 1)) == 0 {
		return p.settled.IsSuperSet(l.positions)
	}
	if !p.mayAsk(s) {
		return false
	}
	if positions := p.rationProofs(p.conflicts(l, p.Seats())); positions != nil {
		p.send(seat, &Want{Headers: positions})
		p.backOff(s)
	}
	return false
}

// conflicts returns positions, one an author, where a listing names another
// version than ours and no fork is proved. An honest signer can supply the proof.
func (p *Pool) conflicts(l *listing, limit int) (positions []uint) {
	var seen bitset.BitSet
	for _, v := range l.others {
		seat := p.seatAt(v.Position)
		if p.forks[seat] != nil || seen.Test(uint(seat)) || !p.held.Test(v.Position) || p.isFirst(v) {
			continue
		}
		seen.Set(uint(seat))
		if positions = append(positions, v.Position); len(positions) == limit {
			break
		}
	}
	return positions
}

func (p *Pool) mayAsk(s *heardSeal) bool { return p.peers[s.Seat].up && p.due(s.askAt) }

// backOff notes that the signer has been asked about its seal.
func (p *Pool) backOff(s *heardSeal) {
	s.asks++
	s.askAt = p.now + time.Duration(min(s.asks, maxBackoff))*Patience
	p.due(s.askAt)
}
