package challenge

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Seed is an auditor's VRF output for one slot.
type Seed = [32]byte

// Lot is the randomness behind one challenge. Bytes 0 to 3 give its moment,
// byte 4 its kind, 8 to 15 its item, 16 to 23 its offset, and 24 to 31 its ticket.
type Lot mesh.Hash

// Cast returns the lot of one attempt of a run. Attempt 0 is the planned
// challenge; contests and make-up challenges count on from 1.
func Cast(seed Seed, run, attempt int) Lot {
	var position [5]byte
	binary.BigEndian.PutUint32(position[:], uint32(run))
	position[4] = byte(attempt)
	return Lot(mesh.Sum("challenge", seed[:], position[:]))
}

// Phase returns how far through its slot the challenge falls, out of 2^32.
func (l Lot) Phase() uint32 { return binary.BigEndian.Uint32(l[:]) }

// below maps the 8 bytes at the given index evenly onto 0..n-1.
func (l Lot) below(at int, n uint64) uint64 {
	hi, _ := bits.Mul64(binary.BigEndian.Uint64(l[at:]), n)
	return hi
}

// Draw returns what a lot asks of a provider that has runs. Half of all lots
// pick evenly among its items, so that small ones are visited, and half among
// its bytes, which rewards follow. It fails only on a damaged catalog.
func (p *Plan) Draw(id mesh.ProviderID, lot Lot) (batch.Target, error) {
	if lot.byItem() {
		return p.DrawItem(id, lot)
	}
	pl, at, err := p.Catalog.AtByte(id, p.Epoch, lot.below(8, p.held[id].Bytes))
	if err != nil {
		return batch.Target{}, fmt.Errorf("drawing a byte of provider %d: %w", id, err)
	}
	return batch.Target{Provider: id, Item: pl.Item, Size: pl.Size}.Around(at, p.chunks(lot)), nil
}

// DrawItem is Draw for a lot that picks evenly among items whatever its kind.
func (p *Plan) DrawItem(id mesh.ProviderID, lot Lot) (batch.Target, error) {
	pl, err := p.Catalog.Nth(id, p.Epoch, lot.below(8, p.held[id].Placements))
	if err != nil {
		return batch.Target{}, fmt.Errorf("drawing an item of provider %d: %w", id, err)
	}
	return batch.Target{Provider: id, Item: pl.Item, Size: pl.Size}.Around(lot.below(16, pl.Size), p.chunks(lot)), nil
}

func (l Lot) byItem() bool { return l[4]&1 == 0 }

// chunks returns the length of a lot's range.
func (p *Plan) chunks(l Lot) uint64 {
	if p.version == batch.V1 {
		return 1 + uint64(l[4]>>1)%batch.MaxChunks
	}
	return 1
}

// Within returns the lot's chunk of t's placement.
func (l Lot) Within(t batch.Target) batch.Target { return t.Around(l.below(16, t.Size), 1) }

// Hush returns when the pause in challenges begins and ends that follows the
// cutoff of the epoch before e. It leaves the processor to agreement. It is
// public, so it is kept to a tenth of a slot: hiding in it gains under 1%.
func Hush(s mesh.Schedule, e mesh.Epoch) (from, to time.Time) {
	from = s.Cutoff(e - 1)
	return from, from.Add(min(2*time.Second, s.SlotLength()/10))
}

// Window is the part of a slot in which challenges begin: all of it, to its
// very end, but for the hush.
type Window struct {
	start        time.Time
	length       time.Duration // without the hush
	hushAt, hush time.Duration
}

// NewWindow returns the window of a slot.
func NewWindow(s mesh.Schedule, e mesh.Epoch, slot mesh.Slot) Window {
	w := Window{start: s.SlotStart(e, slot), length: s.SlotLength()}
	from, to := Hush(s, e)
	w.hushAt = min(max(from.Sub(w.start), 0), w.length)
	w.hush = min(max(to.Sub(w.start), 0), w.length) - w.hushAt
	w.length -= w.hush
	return w
}

// Moment maps phases evenly, and in order, onto the window.
func (w Window) Moment(phase uint32) time.Time {
	scaled, _ := bits.Mul64(uint64(phase)<<32, uint64(w.length))
	after := time.Duration(scaled)
	if after >= w.hushAt {
		after += w.hush
	}
	return w.start.Add(after)
}
