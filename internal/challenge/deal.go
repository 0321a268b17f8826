package challenge

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// From batch version 4 on, a provider's copies are dealt out among all runs of all
// auditors, anew in each epoch. No copy is dealt twice before every copy is dealt once.
//
// Only a run's even turns ask for dealt copies. Its odd turns draw a byte at random, by the
// secret seed. The deal is public, since liars would reveal it anyway. If every turn followed it,
// a provider could refuse the copies that no honest auditor has yet to read, and fail no challenge.
// See docs/concepts/challenges.md, and journal/decisions/dealing-copies.md for the measurements.

// dealtPerRun is how many of a run's turns ask for a dealt copy.
const dealtPerRun = batch.TurnsPerEpoch / 2

// share is one auditor's part in an epoch's deal, in one slot.
type share struct {
	turns       batch.Turns
	seat, seats uint64
	prime       uint64 // the least that is above seats
}

// Dealt returns the drawing for an author whose runs take the given turns. It is d itself
// under rules with no deal, or if the plan's catalog version does not seat the author.
func (d *Drawing) Dealt(author mesh.AuditorID, turns batch.Turns) *Drawing {
	roster := d.plan.Catalog.Charter().Roster
	seat, seated := roster.Seat(author)
	if !seated || d.plan.version != batch.V4 {
		return d
	}
	dealt := *d
	dealt.share = &share{turns, uint64(seat), uint64(len(roster)), primeAbove(uint64(len(roster)))}
	return &dealt
}

// primeAbove returns the least prime above n, which is at least 1.
func primeAbove(n uint64) uint64 {
	n++
	for divisor := uint64(2); divisor*divisor <= n; divisor++ {
		if n%divisor == 0 {
			return primeAbove(n)
		}
	}
	return n
}

// ShuffleTurns returns the turns that an auditor's runs take in a slot. The secret must be
// the same for all slots of an epoch, so that each run takes each turn once.
func ShuffleTurns(secret Seed, slot mesh.Slot) (turns batch.Turns) {
	random := rand.New(rand.NewChaCha8(secret))
	for i := range turns {
		turns[i] = uint8(random.Perm(batch.TurnsPerEpoch)[slot%batch.TurnsPerEpoch])
	}
	return turns
}

// steer sets the kind of a planned challenge's lot by the run's turn, and
// points it at the dealt copy if the turn has one. Its moment and range stay as they were.
func (s *share) steer(lot *Lot, plan *Plan, run int) {
	turn := s.turns.Of(run)
	lot[4] = byte(turn)
	if !lot.byItem() {
		return
	}
	p := plan.Provider(run)
	runs, copies := plan.RunsOf(p), plan.held[p].Placements

	// The dealt reads are spread evenly over the copies. Where they do not divide,
	// adding the epoch makes the copies take turns in getting one read fewer.
	read := uint64(turn/2*runs+run-plan.First(p))*s.seats + s.place(plan.Epoch, p)
	hi, lo := bits.Mul64(read, copies)
	number, _ := bits.Div64(hi, lo, uint64(dealtPerRun*runs)*s.seats)
	number = (number + uint64(plan.Epoch)%copies) % copies

	least, _ := bits.Div64(number, copies-1, copies) // that Lot.below maps to number
	binary.BigEndian.PutUint64(lot[8:], least)
}

// place returns the auditor's place in the order in which a provider's copies are dealt.
// Neighbours often get the same copy. So the order differs by provider and by epoch:
// otherwise they would accuse the same providers, which trust takes for collusion.
func (s *share) place(epoch mesh.Epoch, p mesh.ProviderID) uint64 {
	var input [12]byte
	binary.BigEndian.PutUint64(input[:], uint64(epoch))
	binary.BigEndian.PutUint32(input[8:], uint32(p))
	order := Lot(mesh.Sum("deal", input[:]))
	factor, offset := 1+order.below(0, s.prime-1), order.below(8, s.prime)

	// The step permutes the numbers below the prime, so repeating it comes back below seats.
	for place := s.seat; ; {
		if place = (factor*place + offset) % s.prime; place < s.seats {
			return place
		}
	}
}
