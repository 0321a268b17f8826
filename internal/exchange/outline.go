package exchange

import (
	"github.com/bits-and-blooms/bitset"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// Outline describes a proposal by the seats whose seals and forks it has. Peers
// usually have those already, and can build the proposal without fetching it.
// With 300 auditors an outline takes about 110 bytes, and a proposal up to 50 kB.
//
// An outline is not signed or saved. A false one fails to build.
type Outline struct {
	Value mesh.Hash
	Seats Inventory // two rows: the seals, then the forks
}

const outlineRows = 2

// An Outline travels as a Listing whose positions start with outlineMark, as a Draft does with its own mark.
// A build without outlines ignores it as a listing that it did not ask for.
const outlineMark = 0xfe

// Kind implements Message.
func (*Outline) Kind() Kind { return KindListing }

// Write implements Message.
func (m *Outline) Write(w *wire.Writer) {
	marked := Inventory{append([]byte{outlineMark}, m.Seats.data...)}
	(&Listing{Digest: m.Value, Positions: marked}).Write(w)
}

// heardOutline is the first outline that a seat has sent. Building it is tried once.
type heardOutline struct {
	value mesh.Hash
	seats *bitset.BitSet
	tried bool
}

// Outline sends everyone the outline of a value that the pool holds. It does
// so once, and only if the seals are diverse.
func (p *Pool) Outline(value mesh.Hash) {
	if p.outlined || !p.diverse || !p.Holds(value) {
		return
	}
	p.outlined = true
	pr := p.heldProposal(value)
	if pr == nil {
		return
	}
	seats := bitset.New(uint(outlineRows * p.Seats()))
	for _, s := range pr.Seals {
		seats.Set(uint(s.Seat))
	}
	for _, f := range pr.Forks {
		seat, _ := p.Charter.Roster.Seat(f[0].Author)
		seats.Set(uint(p.Seats() + seat))
	}
	p.send(Everyone, &Outline{value, NewInventory(seats, p.Seats(), outlineRows)})
}

func (p *Pool) hearOutline(from int, m *Outline) {
	if pr := &p.peers[from]; pr.outline == nil {
		pr.outline = &heardOutline{value: m.Value, seats: m.Seats.Expand(p.Seats(), outlineRows)}
	}
}

// Build tries to make a value held from a seat's outline of it, and reports whether
// it is held. It sends nothing. If a seal or a proof is missing, a later call may succeed.
func (p *Pool) Build(value mesh.Hash, seat int) bool {
	if p.Holds(value) {
		return true
	}
	o := p.peers[seat].outline
	if o == nil || o.value != value || o.tried || !p.hasParts(o) {
		return false
	}
	o.tried = true
	// Each seal and proof was verified as it arrived.
	pr := &Proposal{Value: value}
	for i := range o.seats.EachSet() {
		if seat := p.seatAt(i); int(i) < p.Seats() {
			pr.Seals = append(pr.Seals, p.seals[seat].Seal)
		} else {
			pr.Forks = append(pr.Forks, *p.forks[seat])
		}
	}
	// A liar could pick seals that adopt no change. Such a value has to win a later round.
	if len(pr.Seals) < p.quorum || p.mayAdoptMore(pr.Seals) || p.adoption(pr.Seals).Seq < p.covered(pr.Seals) {
		return false
	}
	if set, _, _ := p.unite(p.listingsOf(pr), pr.Forks, p.adoption(pr.Seals)); set != nil && set.Root() == value {
		p.keep(pr, set)
	}
	return p.Holds(value)
}

// hasParts reports whether each seal of an outline is usable here and by most seats, and each of its forks proved.
// Otherwise liars could have us vote for, or propose, seals that nobody else has.
func (p *Pool) hasParts(o *heardOutline) bool {
	for i := range o.seats.EachSet() {
		if seat := p.seatAt(i); int(i) >= p.Seats() {
			if p.forks[seat] == nil {
				return false
			}
		} else if s := p.seals[seat]; s == nil || !s.usable || 2*p.holdersOf(s.Seal) <= p.Seats() {
			return false
		}
	}
	return true
}
