package exchange

import (
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// printSize is the length of a print. Prints are salted with the digest asked
// about, so matching one on purpose takes 2^64 tries, and gains only a retry.
const printSize = 8

// A listing is what a seal names: one batch ID or none for each position.
// Nearly all are equal, so they are shared by digest and kept as differences.
type listing struct {
	digest    mesh.Hash
	positions *bitset.BitSet
	// others are the entries that are not our own batch, by rising position.
	others []Version
	saved  bool

	// For answering queries: the prints of the listing, those of our own batches
	// when we had heldCount of them, and the seats that have been answered.
	prints, heldPrints []byte
	heldCount          uint
	served             bitset.BitSet
}

// ListingDigest returns the digest of one ID for each position, zero for none.
func ListingDigest(ids []mesh.Hash) mesh.Hash {
	flat := make(spelling, len(ids)*idSize)
	for pos, id := range ids {
		flat.set(uint(pos), id)
	}
	return flat.digest()
}

const idSize = len(mesh.Hash{})

// A spelling is a listing in full: the ID at each position in turn, or zeros.
type spelling []byte

func (s spelling) set(pos uint, id mesh.Hash) { copy(s[int(pos)*idSize:], id[:]) }

func (s spelling) digest() mesh.Hash { return mesh.Sum("1/listing", s) }

// spell returns a listing in full, which is valid until the next call. An attacked close has hundreds.
func (p *Pool) spell(l *listing) spelling {
	p.spelt = append(p.spelt[:0], p.heldIDs...)
	for pos := range p.held.Difference(l.positions).EachSet() {
		p.spelt.set(pos, mesh.Hash{})
	}
	for _, v := range l.others {
		p.spelt.set(v.Position, v.ID)
	}
	return p.spelt
}

// heldListing returns the listing of what we hold now.
func (p *Pool) heldListing() *listing {
	l := &listing{positions: p.held.Clone()}
	l.digest = p.spell(l).digest()
	return l
}

// rebuild returns the listing with our own batches at the given positions,
// except where explicit says otherwise. It is nil if the digest differs.
func (p *Pool) rebuild(digest mesh.Hash, positions *bitset.BitSet, explicit []Version) *listing {
	l := &listing{digest: digest, positions: positions}
	known := p.held.Clone()
	for i, v := range explicit {
		if !positions.Test(v.Position) || v.ID == (mesh.Hash{}) || i > 0 && v.Position <= explicit[i-1].Position {
			return nil
		}
		if known.Set(v.Position); !p.isFirst(v) {
			l.others = append(l.others, v)
		}
	}
	if !known.IsSuperSet(positions) || p.spell(l).digest() != digest {
		return nil
	}
	return l
}

// isFirst reports whether v is the version that we hold at its position.
func (p *Pool) isFirst(v Version) bool {
	b := p.batches[v.Position]
	return b != nil && b.ID() == v.ID
}

// prints returns a short hash of each seat's entries in ids, and then of each slot's.
func (p *Pool) prints(salt mesh.Hash, ids spelling) []byte {
	seats := p.Seats()
	prints := make([]byte, 0, (seats+p.Slots)*printSize)
	add := func(line []byte) {
		sum := mesh.Sum("1/print", salt[:], line)
		prints = append(prints, sum[:printSize]...)
	}
	var column [mesh.MaxSlots * idSize]byte
	for seat := range seats {
		for slot := range p.Slots {
			copy(column[slot*idSize:], ids[(slot*seats+seat)*idSize:][:idSize])
		}
		add(column[:p.Slots*idSize])
	}
	for row := range slices.Chunk(ids, seats*idSize) {
		add(row)
	}
	return prints
}

func (p *Pool) heldPrints(salt mesh.Hash) []byte {
	return p.prints(salt, p.heldIDs)
}

func (p *Pool) query(seat int, digest mesh.Hash) { p.send(seat, &Query{digest, p.heldPrints(digest)}) }

// difference returns the entries of l that a peer with the given prints may
// lack. It has one if it holds, for that author or that slot, just what l names,
// or just what we hold and the entry is among that.
func (p *Pool) difference(l *listing, theirs []byte) (explicit []Version) {
	if l.prints == nil {
		l.prints = p.prints(l.digest, p.spell(l))
	}
	if count := p.held.Count(); l.heldPrints == nil || count != l.heldCount {
		l.heldPrints, l.heldCount = p.heldPrints(l.digest), count
	}
	match := func(ours []byte, line int) bool {
		return [printSize]byte(ours[line*printSize:]) == [printSize]byte(theirs[line*printSize:])
	}
	same := func(ours []byte, pos uint) bool {
		return match(ours, p.seatAt(pos)) || match(ours, p.Seats()+int(pos)/p.Seats())
	}
	others := l.others
	for pos := range l.positions.EachSet() {
		if len(others) > 0 && others[0].Position == pos {
			if !same(l.prints, pos) {
				explicit = append(explicit, others[0])
			}
			others = others[1:]
		} else if !same(l.prints, pos) && !same(l.heldPrints, pos) {
			explicit = append(explicit, Version{pos, p.batches[pos].ID()})
		}
	}
	return explicit
}

func (p *Pool) hearListing(from int, m *Listing) error {
	announced := p.seals[from].names(m.Digest) || p.drafts[from].names(m.Digest)
	if p.listings[m.Digest] != nil || !announced && !p.candidateNeedsListing(from, m.Digest) {
		return nil
	}
	l, err := p.addListing(m)
	if err != nil {
		return err
	}
	p.weight += p.sizeOf(l)
	p.stir()
	return nil
}

func (p *Pool) addListing(m *Listing) (*listing, error) {
	l := p.rebuild(m.Digest, m.Positions.Expand(p.Seats(), p.Slots), m.Explicit)
	if l == nil {
		return nil, invalidf("listing: it does not match its digest %s", m.Digest.Short())
	}
	p.listings[m.Digest] = l
	return l, nil
}

func (p *Pool) restoreListing(m *Listing) error {
	l, err := p.addListing(m)
	if err == nil {
		l.saved = true
		p.weight += p.sizeOf(l)
	}
	return err
}

// saveListing writes a listing once. The batches that it leans on are earlier in the log.
func (p *Pool) saveListing(l *listing) {
	if !l.saved {
		l.saved = true
		p.save(p.recordOf(l))
	}
}

func (p *Pool) recordOf(l *listing) *Listing {
	return &Listing{l.digest, NewInventory(l.positions, p.Seats(), p.Slots), l.others}
}

// dropListing forgets a listing, unless a seal, a draft, a candidate or the log names it.
func (p *Pool) dropListing(digest mesh.Hash) {
	l := p.listings[digest]
	names := func(s *heardSeal) bool { return s.names(digest) }
	if l != nil && !l.saved && !slices.ContainsFunc(p.seals, names) && !slices.ContainsFunc(p.drafts, names) &&
		!slices.ContainsFunc(p.candidates, func(c *candidate) bool { return slices.Contains(c.digests, digest) }) {
		delete(p.listings, digest)
	}
}

// sizeOf estimates the memory that a listing takes, once it has been asked for.
func (p *Pool) sizeOf(l *listing) int {
	return p.Positions()/8 + otherBytes*len(l.others) + 2*(p.Seats()+p.Slots)*printSize
}

// otherBytes is the memory for one of a listing's other versions: a position and a hash.
const otherBytes = 8 + len(mesh.Hash{})
