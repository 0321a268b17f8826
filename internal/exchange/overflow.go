package exchange

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/inputs"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// Overflow is the host's place, outside memory, for the proposals, listings and spares of held
// values. A pool must serve those until the epoch is final, and liars can add more in every round.
// What goes there is in the log too, or in Output.Save. It is read back for one use at a time.
type Overflow interface {
	// Put stores data in place of any under that epoch and key, and reports whether it could.
	Put(epoch uint64, key [32]byte, data []byte) bool
	// Get returns exactly what was stored, or nil.
	Get(epoch uint64, key [32]byte) []byte
}

// encodePart returns a record as the overflow has it. served is for a listing: the seats that have had it.
func encodePart(m Message, served Inventory) []byte {
	var w wire.Writer
	w.Uint(uint64(m.Kind()))
	served.Write(&w)
	m.Write(&w)
	return w.Buf
}

// moveOut reports whether a record is now in the overflow.
func (p *Pool) moveOut(key mesh.Hash, m Message, served Inventory) bool {
	return p.cfg.Overflow != nil && p.cfg.Overflow.Put(uint64(p.Epoch), key, encodePart(m, served))
}

func (p *Pool) moveListingOut(l *listing) bool {
	return p.moveOut(l.digest, p.recordOf(l), NewInventory(&l.served, p.Seats(), 1))
}

// readBack is the inverse of moveOut. The message is nil if there is none.
func (p *Pool) readBack(key mesh.Hash) (m Message, served Inventory) {
	var data []byte
	if p.cfg.Overflow != nil {
		data = p.cfg.Overflow.Get(uint64(p.Epoch), key)
	}
	if data == nil {
		return nil, served
	}
	r := wire.NewReader("overflow", data)
	kind := Kind(r.UintUpTo(255))
	if served, m = ReadInventory(r), Read(kind, r); r.Close() != nil {
		return nil, served
	}
	return m, served
}

// heldProposal returns the proposal of a held value, wherever it is, or nil.
func (p *Pool) heldProposal(value mesh.Hash) *Proposal {
	pr, held := p.valid[value]
	if held && pr == nil {
		return p.movedProposal(value)
	}
	return pr
}

func (p *Pool) movedProposal(value mesh.Hash) *Proposal {
	m, _ := p.readBack(value)
	pr, _ := m.(*Proposal)
	return pr
}

// findListing returns a listing, wherever it is, or nil.
func (p *Pool) findListing(digest mesh.Hash) *listing {
	if l := p.listings[digest]; l != nil {
		return l
	}
	m, served := p.readBack(digest)
	record, ok := m.(*Listing)
	if !ok {
		return nil
	}
	l := p.rebuild(digest, record.Positions.Expand(p.Seats(), p.Slots), record.Explicit)
	if l != nil {
		l.saved, l.served = true, *served.Expand(p.Seats(), 1)
	}
	return l
}

// findBody is body, wherever the batch is.
func (p *Pool) findBody(v Version) *batch.Batch {
	if b := p.body(v); b != nil {
		return b
	}
	m, _ := p.readBack(v.ID)
	if s, ok := m.(*Spare); ok {
		if b, err := batch.Reopen(p.Mesh, s.Raw); err == nil && p.isAt(b, v.Position) {
			return b
		}
	}
	return nil
}

// setOf returns the input set of a saved proposal, or nil if it or any part of it cannot be found.
func (p *Pool) setOf(pr *Proposal) *inputs.Set {
	if pr == nil {
		return nil
	}
	var listings []*listing
	for _, digest := range digestsOf(pr) {
		listings = append(listings, p.findListing(digest))
	}
	if slices.Contains(listings, nil) {
		return nil
	}
	set, _, _ := p.uniteFrom(p.findBody, listings, pr.Forks, p.adoption(pr.Seals))
	return set
}

// MoveOut moves a record of a log to the overflow before it is replayed, if it is part of a value.
// It returns what to restore in its place: nil for nothing, or the same record if it has not moved.
func MoveOut(to Overflow, meshID mesh.Hash, e mesh.Epoch, saved Message) (rest Message) {
	var key mesh.Hash
	switch m := saved.(type) {
	case *Spare:
		header, err := batch.Peek(m.Raw)
		if err != nil {
			return saved
		}
		key = header.ID(meshID)
	case *Listing:
		key = m.Digest
	case *Proposal:
		key, rest = m.Value, &Proposal{Value: m.Value}
	default:
		return saved
	}
	if !to.Put(uint64(e), key, encodePart(saved, Inventory{})) {
		return saved
	}
	return rest
}
