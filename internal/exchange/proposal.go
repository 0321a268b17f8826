package exchange

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/inputs"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// Proposal shows that Value is the root of a valid input set.
type Proposal struct {
	Value mesh.Hash
	Seals []Seal // a quorum or more, by rising seat
	Forks []Fork // by rising author; needed wherever the seals disagree
}

// Kind implements Message.
func (*Proposal) Kind() Kind { return KindProposal }

// Write implements Message. A seal that says the same as the one before it
// takes only its seat and signature.
func (m *Proposal) Write(w *wire.Writer) {
	w.Fixed(m.Value[:])
	w.Count(len(m.Seals))
	var previous Seal
	for _, s := range m.Seals {
		same := s.Adopt == previous.Adopt && s.Digest == previous.Digest
		if w.Bool(same); same {
			w.Count(s.Seat)
			w.Fixed(s.Signature[:])
		} else {
			s.Write(w)
		}
		previous = s
	}
	w.Count(len(m.Forks))
	for i := range m.Forks {
		m.Forks[i][0].Write(w)
		m.Forks[i][1].Write(w)
	}
}

func readProposal(r *wire.Reader) *Proposal {
	var s Seal
	return &Proposal{
		Value: readHash(r),
		Seals: wire.ReadList(r, mesh.MaxAuditors, func(r *wire.Reader) Seal {
			if r.Bool() {
				s.Seat = readSeat(r)
				r.Fixed(s.Signature[:])
				return s
			}
			previous := s
			if s = ReadSeal(r); s.Adopt == previous.Adopt && s.Digest == previous.Digest {
				r.Failf("a seal is not in its shortest form")
			}
			return s
		}),
		Forks: wire.ReadList(r, mesh.MaxAuditors, func(r *wire.Reader) Fork {
			return Fork{batch.ReadSigned(r), batch.ReadSigned(r)}
		}),
	}
}

// size estimates the bytes that a proposal takes.
func (m *Proposal) size() int { return 144*len(m.Seals) + 400*len(m.Forks) }

// proposals is a pool's knowledge of values.
type proposals struct {
	// valid has each value whose proposal is checked, and saved with all that
	// it names. These are served until the epoch is final. One that is in the overflow is nil.
	valid      map[mesh.Hash]*Proposal
	ours       *Proposal
	proposedAt time.Duration
	diverse    bool
	outlined   bool // we have sent an outline

	candidates []*candidate // the most recently sought last
	spares     map[mesh.Hash]*spare
	askedAt    map[mesh.Hash]time.Duration // listings and spares
	weight     int                         // bytes fetched since the last shedding
}

// Holds reports whether value is valid, and all of it is in Output.Save or on disk.
func (p *Pool) Holds(value mesh.Hash) bool {
	_, held := p.valid[value]
	return held
}

// Ours returns the value of our own proposal, once a quorum of seals is usable.
// It changes only when another fork is proved.
func (p *Pool) Ours() (mesh.Hash, bool) {
	if p.ours == nil {
		return mesh.Hash{}, false
	}
	return p.ours.Value, true
}

// Diverse reports whether the seals differ so much that other auditors may well
// propose other values.
func (p *Pool) Diverse() bool { return p.diverse }

// Set returns the input set of a value that the pool holds, or nil. If the overflow
// has lost part of it, the value is no longer held, and can be sought again.
func (p *Pool) Set(value mesh.Hash) *inputs.Set {
	set := p.setOf(p.heldProposal(value))
	if set == nil {
		delete(p.valid, value)
	}
	return set
}

// propose makes our proposal from a quorum of usable seals, unless a wait
// may give a better one.
func (p *Pool) propose(seals []Seal) {
	p.quorumAt = min(p.quorumAt, p.now)
	if !p.cheap(seals) {
		p.echoing, p.diverse = true, true
		var wait time.Duration
		if seals, wait = p.chooseSeals(seals); !p.due(p.quorumAt + wait) {
			return
		}
	}
	p.readyAt = min(p.readyAt, p.now)
	if p.mayAdoptMore(seals) && !p.due(p.readyAt+p.cfg.AdoptWait) {
		return
	}
	seals, settled := p.withAmendments(seals)
	if !settled {
		return
	}
	adopt := p.adoption(seals)
	pr := &Proposal{Seals: seals, Forks: p.knownForks()}
	set, _, _ := p.unite(p.listingsOf(pr), pr.Forks, adopt)
	pr.Value = set.Root()
	p.ours, p.proposedAt = pr, p.now
	p.keep(pr, set)
}

// mayAdoptMore reports whether seals that are still to come could complete a quorum for a
// later change than these adopt. More than f of these must name one, so liars alone cause no wait.
// Nothing is awaited from a proved forker, or from a seat whose seal is known to name no such change.
func (p *Pool) mayAdoptMore(seals []Seal) bool {
	adopt, ahead := p.adoption(seals), 0
	var in bitset.BitSet
	for _, s := range seals {
		if in.Set(uint(s.Seat)); s.Adopt.Seq > adopt.Seq {
			ahead++
		}
	}
	awaited := -ahead
	for seat, s := range p.seals {
		if p.reaches(seat) && (p.forks[seat] == nil || in.Test(uint(seat))) && (s == nil || s.Adopt.Seq > adopt.Seq) {
			awaited++
		}
	}
	return awaited > 0 && ahead+awaited >= p.quorum
}

// reaches reports whether a seat is connected or has sealed, or is ours.
func (p *Pool) reaches(seat int) bool {
	return p.peers[seat].up || p.seals[seat] != nil || seat == p.cfg.Seat
}

// adoption returns the change that seals adopt: the newest that a quorum
// covers, among those that an honest auditor names. The second condition keeps
// out a liar's invented hash.
func (p *Pool) adoption(seals []Seal) mesh.CatalogRef { return p.vouched(seals, p.covered(seals)) }

// covered returns the highest number of a change that a quorum of seals reach.
func (p *Pool) covered(seals []Seal) uint64 {
	covered := make([]uint64, len(seals))
	for i, s := range seals {
		covered[i] = s.Adopt.Seq
	}
	slices.Sort(covered)
	return covered[len(seals)-p.quorum]
}

// vouched returns the newest change up to limit that more than f seals name.
func (p *Pool) vouched(seals []Seal, limit uint64) (best mesh.CatalogRef) {
	named := map[mesh.CatalogRef]int{}
	for _, s := range seals {
		named[s.Adopt]++
		if named[s.Adopt] > p.Charter.Roster.Faulty() && s.Adopt.Seq <= limit && s.Adopt.Seq > best.Seq {
			best = s.Adopt
		}
	}
	return best
}

func (p *Pool) knownForks() (forks []Fork) {
	for _, f := range p.forks {
		if f != nil {
			forks = append(forks, *f)
		}
	}
	return forks
}

// digestsOf returns the distinct digests that a proposal's seals name.
func digestsOf(pr *Proposal) (digests []mesh.Hash) {
	seen := map[mesh.Hash]bool{}
	for _, s := range pr.Seals {
		if !seen[s.Digest] {
			seen[s.Digest], digests = true, append(digests, s.Digest)
		}
	}
	return digests
}

// listingsOf returns the listings of a proposal, with nil for any unknown.
func (p *Pool) listingsOf(pr *Proposal) (listings []*listing) {
	for _, digest := range digestsOf(pr) {
		listings = append(listings, p.listings[digest])
	}
	return listings
}

// versions returns every distinct entry of the listings, by position.
func (p *Pool) versions(listings []*listing) []Version {
	var all []Version
	seen := map[Version]bool{} // hundreds of listings may name the same few
	ours, plain := bitset.New(p.held.Len()), bitset.New(p.held.Len())
	for _, l := range listings {
		l.positions.Copy(plain)
		for _, v := range l.others {
			if plain.Clear(v.Position); !seen[v] {
				seen[v], all = true, append(all, v)
			}
		}
		ours.InPlaceUnion(plain)
	}
	for pos := range ours.EachSet() {
		all = append(all, Version{pos, p.batches[pos].ID()})
	}
	slices.SortFunc(all, func(a, b Version) int {
		if a.Position != b.Position {
			return cmp.Compare(a.Position, b.Position)
		}
		return bytes.Compare(a.ID[:], b.ID[:])
	})
	return slices.Compact(all)
}

// unite returns the union of the listings, or the batches that it lacks to build it.
func (p *Pool) unite(listings []*listing, proofs []Fork, adopt mesh.CatalogRef) (set *inputs.Set, lacks []Version, err error) {
	return p.uniteFrom(p.body, listings, proofs, adopt)
}

func (p *Pool) uniteFrom(body func(Version) *batch.Batch, listings []*listing, proofs []Fork, adopt mesh.CatalogRef) (set *inputs.Set, lacks []Version, err error) {
	forks, forkOf := make([]inputs.Fork, len(proofs)), make([]*inputs.Fork, p.Seats())
	for i, proof := range proofs {
		seat, _ := p.Charter.Roster.Seat(proof[0].Author)
		forks[i].Proof, forkOf[seat] = proof, &forks[i]
	}
	var batches []*batch.Batch
	all := p.versions(listings)
	for i, v := range all {
		if f := forkOf[p.seatAt(v.Position)]; f != nil {
			f.Sealed = append(f.Sealed, inputs.Sealed{Slot: mesh.Slot(int(v.Position) / p.Seats()), ID: v.ID})
		} else if i > 0 && all[i-1].Position == v.Position {
			return nil, nil, invalidf("proposal: its seals disagree about seat %d, and it proves no fork", p.seatAt(v.Position))
		} else if b := body(v); b != nil {
			batches = append(batches, b)
		} else {
			lacks = append(lacks, v)
		}
	}
	if lacks != nil {
		return nil, lacks, nil
	}
	return inputs.New(p.Epoch, adopt, batches, forks), nil, nil
}

// verifyProposal checks all of a proposal that needs no listing, and learns its forks.
func (p *Pool) verifyProposal(pr *Proposal) error {
	if len(pr.Seals) < p.quorum {
		return invalidf("proposal: %d seals, and a quorum is %d", len(pr.Seals), p.quorum)
	}
	var claims []keys.Check
	for i, s := range pr.Seals {
		if s.Seat >= p.Seats() || i > 0 && s.Seat <= pr.Seals[i-1].Seat {
			return invalidf("proposal: seat %d is out of order or not on the roster", s.Seat)
		}
		if known := p.seals[s.Seat]; known == nil || known.Seal != s {
			claims = append(claims, keys.Check{Key: p.Charter.Roster[s.Seat].Keys.Sign, Digest: p.SealDigest(&s), Signature: s.Signature})
		}
	}
	if all, _ := keys.VerifyAll(claims); !all {
		return invalidf("proposal: a seal is forged")
	}
	for i, f := range pr.Forks {
		if i > 0 && f[0].Author <= pr.Forks[i-1][0].Author {
			return invalidf("proposal: its forks are out of order")
		}
		// Any proof serves, since the value does not depend on it.
		if seat, ok := p.Charter.Roster.Seat(f[0].Author); ok && p.forks[seat] != nil {
			pr.Forks[i] = *p.forks[seat]
			continue
		}
		seat, err := p.verifyFork(&f)
		if err != nil {
			return err
		}
		p.learnFork(seat, &f)
	}
	return nil
}

// keep makes a checked proposal held. Its parts go first, so that a log cut
// short never has a proposal without them.
func (p *Pool) keep(pr *Proposal, set *inputs.Set) {
	if p.Holds(pr.Value) {
		return
	}
	for _, b := range set.Batches {
		if s := p.spares[b.ID()]; s != nil && !s.saved {
			s.saved = true
			p.save(&Spare{b.Bytes()})
		}
	}
	for _, l := range p.listingsOf(pr) {
		p.saveListing(l)
	}
	p.save(pr)
	p.valid[pr.Value] = pr
}

func (p *Pool) restoreProposal(pr *Proposal) error {
	inMemory := pr
	if len(pr.Seals) == 0 { // as MoveOut leaves it
		pr, inMemory = cmp.Or(p.movedProposal(pr.Value), pr), nil
	}
	if err := p.verifyProposal(pr); err != nil {
		return err
	}
	if set := p.setOf(pr); set == nil || set.Root() != pr.Value {
		return invalidf("log: it lacks part of proposal %s", pr.Value.Short())
	}
	p.valid[pr.Value] = inMemory
	return nil
}
