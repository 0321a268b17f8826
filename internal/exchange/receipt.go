package exchange

import (
	"cmp"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

const receiptVersion = 1

// AckDigest returns what an auditor signs to acknowledge a batch. The ID
// covers the mesh, epoch, author and slot.
func AckDigest(batchID mesh.Hash) mesh.Hash { return mesh.Sum("1/ack", batchID[:]) }

// Receipt proves that a quorum acknowledged a batch, which therefore is in its
// epoch's input set.
type Receipt struct {
	Batch batch.Signed
	Acks  []SeatAck // by rising seat
}

// SeatAck is one auditor's signature in a receipt.
type SeatAck struct {
	Seat      int
	Signature keys.Signature
}

// Verify checks the receipt under the charter of its batch's epoch, and
// returns the batch's ID.
func (rc *Receipt) Verify(sc batch.Scope) (mesh.Hash, error) {
	id, err := sc.Verify(&rc.Batch)
	if err != nil {
		return mesh.Hash{}, err
	}
	roster := sc.Charter.Roster
	if len(rc.Acks) < roster.Quorum() {
		return mesh.Hash{}, invalidf("receipt: %d acknowledgements, and a quorum is %d", len(rc.Acks), roster.Quorum())
	}
	claims, digest := make([]keys.Check, len(rc.Acks)), AckDigest(id)
	for i, a := range rc.Acks {
		if a.Seat < 0 || a.Seat >= len(roster) || i > 0 && a.Seat <= rc.Acks[i-1].Seat {
			return mesh.Hash{}, invalidf("receipt: seat %d is out of order or not on the roster", a.Seat)
		}
		claims[i] = keys.Check{Key: roster[a.Seat].Keys.Sign, Digest: digest, Signature: a.Signature}
	}
	if all, each := keys.VerifyAll(claims); !all {
		return mesh.Hash{}, invalidf("receipt: the signature for seat %d is forged", rc.Acks[slices.Index(each, false)].Seat)
	}
	return id, nil
}

// Encode returns the receipt's canonical bytes.
func (rc *Receipt) Encode() []byte {
	var w wire.Writer
	w.Uint(receiptVersion)
	rc.Batch.Write(&w)
	w.Count(len(rc.Acks))
	for _, a := range rc.Acks {
		w.Count(a.Seat)
		w.Fixed(a.Signature[:])
	}
	return w.Buf
}

// DecodeReceipt is the inverse of Receipt.Encode. It does not verify.
func DecodeReceipt(data []byte) (*Receipt, error) {
	r := wire.NewReader("receipt", data)
	r.Version(receiptVersion)
	rc := &Receipt{Batch: batch.ReadSigned(r)}
	rc.Acks = wire.ReadList(r, mesh.MaxAuditors, func(r *wire.Reader) SeatAck {
		a := SeatAck{Seat: readSeat(r)}
		r.Fixed(a.Signature[:])
		return a
	})
	if err := r.Close(); err != nil {
		return nil, err
	}
	return rc, nil
}

// A collection gathers acknowledgements of one of our own batches.
type collection struct {
	since time.Duration
	from  bitset.BitSet
	acks  []SeatAck
	done  bool
}

// acknowledge signs for the batch at pos, whose record precedes this in the
// output. Until Start the debt is only noted, and after closing it is void.
func (p *Pool) acknowledge(pos uint) {
	if p.closed {
		return
	}
	if !p.started {
		p.owed.Set(pos)
		return
	}
	b := p.batches[pos]
	sig := p.cfg.Secret.Sign(AckDigest(b.ID()))
	if author := p.seatAt(pos); author != p.cfg.Seat {
		p.send(author, &Ack{b.Slot, sig})
	} else if p.awaitsAck(author, b.Slot) {
		p.collect(b.Slot, SeatAck{author, sig})
	}
}

func (p *Pool) awaitsAck(seat int, slot mesh.Slot) bool {
	return int(slot) < p.Slots && p.batches[p.Position(p.cfg.Seat, slot)] != nil &&
		!p.own[slot].done && !p.own[slot].from.Test(uint(seat))
}

func (p *Pool) hearAck(from int, m *Ack) error {
	if !p.awaitsAck(from, m.Slot) {
		return nil
	}
	b := p.batches[p.Position(p.cfg.Seat, m.Slot)]
	if !p.Charter.Roster[from].Keys.Sign.Verify(AckDigest(b.ID()), m.Signature) {
		return invalidf("acknowledgement: it is not for our batch of slot %d", m.Slot)
	}
	p.collect(m.Slot, SeatAck{from, m.Signature})
	return nil
}

func (p *Pool) collect(slot mesh.Slot, ack SeatAck) {
	c := &p.own[slot]
	c.from.Set(uint(ack.Seat))
	if c.acks = append(c.acks, ack); len(c.acks) < p.quorum {
		return
	}
	slices.SortFunc(c.acks, func(a, b SeatAck) int { return cmp.Compare(a.Seat, b.Seat) })
	p.out.Receipts = append(p.out.Receipts, &Receipt{p.batches[p.Position(p.cfg.Seat, slot)].Signed, c.acks})
	c.acks, c.done = nil, true
}

// lostAcks returns our batches that a peer holds, but whose acknowledgement
// should have arrived by now.
func (p *Pool) lostAcks(seat int, held *bitset.BitSet) (positions []uint) {
	for slot := range mesh.Slot(p.Slots) {
		pos := p.Position(p.cfg.Seat, slot)
		if held.Test(pos) && p.awaitsAck(seat, slot) && p.now >= p.own[slot].since+Patience {
			positions = append(positions, pos)
		}
	}
	return positions
}
