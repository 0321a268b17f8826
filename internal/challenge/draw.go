package challenge

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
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
func (p *Plan) Draw(id mesh.ProviderID, lot Lot) (t batch.Target, err error) {
	var pick catalog.Pick
	if pick = p.pick(id, lot); pick.ByBytes {
		pick.Placement, pick.At, err = p.Catalog.AtByte(id, p.Epoch, pick.At)
	} else {
		pick.Placement, err = p.Catalog.Nth(id, p.Epoch, pick.At)
	}
	if err != nil {
		return t, fmt.Errorf("drawing from provider %d: %w", id, err)
	}
	return p.target(&pick, lot), nil
}

// A Hand is several challenges that are drawn together, which is faster than
// one by one. The zero value is empty, and its memory is used again.
type Hand struct {
	lots  []Lot
	picks []catalog.Pick
}

// HandSize is how many challenges a hand should have.
const HandSize = catalog.PicksAtOnce

// Clear empties the hand.
func (h *Hand) Clear() { h.lots, h.picks = h.lots[:0], h.picks[:0] }

// Add puts a challenge of a provider that has runs into a hand.
func (p *Plan) Add(h *Hand, id mesh.ProviderID, lot Lot) {
	h.lots, h.picks = append(h.lots, lot), append(h.picks, p.pick(id, lot))
}

// DrawAll is Draw for all of a hand. Call it once, and then Drawn.
func (p *Plan) DrawAll(h *Hand) error { return p.Catalog.Pick(p.Epoch, h.picks) }

// Lot returns the lot of a hand's challenge number i.
func (h *Hand) Lot(i int) Lot { return h.lots[i] }

// Drawn returns what a hand's challenge number i asks for.
func (p *Plan) Drawn(h *Hand, i int) batch.Target { return p.target(&h.picks[i], h.lots[i]) }

func (p *Plan) pick(id mesh.ProviderID, lot Lot) catalog.Pick {
	if lot.byItem() {
		return catalog.Pick{Provider: id, At: lot.below(8, p.held[id].Placements)}
	}
	return catalog.Pick{Provider: id, At: lot.below(8, p.held[id].Bytes), ByBytes: true}
}

func (p *Plan) target(pick *catalog.Pick, lot Lot) batch.Target {
	at := pick.At
	if !pick.ByBytes {
		at = lot.below(16, pick.Size)
	}
	return batch.Target{Provider: pick.Provider, Item: pick.Item, Size: pick.Size}.Around(at, p.chunks(lot))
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

// A hush lasts longestHush, or less if hushesPerSlot of them would not fit in a slot.
const (
	longestHush   = 2 * time.Second
	hushesPerSlot = 10
)

// Hush returns when the pause in challenges begins and ends that follows the
// cutoff of the epoch before e. It leaves the processor to agreement. It is
// public, so it is kept to a tenth of a slot: hiding in it gains under 1%.
func Hush(s mesh.Schedule, e mesh.Epoch) (from, to time.Time) {
	from = s.Cutoff(e - 1)
	return from, from.Add(min(longestHush, s.SlotLength()/hushesPerSlot))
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
