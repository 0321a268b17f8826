// Package exchange spreads one epoch's batches among the auditors, and turns
// what they hold at cutoff into candidate input sets.
//
// An auditor stores a batch and then acknowledges it. At cutoff it stops, and
// signs a seal that names all it holds. A proposal is a quorum of seals, and
// its value is the root of their union. A quorum of acknowledgements and a
// quorum of seals share an honest signer, so no value omits a batch that has a
// receipt.
//
// A Pool opens no socket, reads no clock and writes no file. Messages may be
// lost, repeated and reordered, but their sender must be authenticated.
package exchange

import (
	"errors"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// ErrInvalid is wrapped by errors for well-formed input that no honest auditor sends.
var ErrInvalid = errors.New("exchange: invalid")

func invalidf(format string, args ...any) error {
	return fmt.Errorf("%w %s", ErrInvalid, fmt.Sprintf(format, args...))
}

// Scope is one epoch of one mesh.
type Scope struct {
	batch.Scope
	Epoch mesh.Epoch
}

// Seats returns the size of the roster.
func (sc Scope) Seats() int { return len(sc.Charter.Roster) }

// Positions returns how many batches the epoch has room for.
func (sc Scope) Positions() int { return sc.Slots * sc.Seats() }

// Position numbers the place of a batch: slot by slot, then seat by seat.
func (sc Scope) Position(seat int, slot mesh.Slot) uint { return uint(int(slot)*sc.Seats() + seat) }

func (sc Scope) seatAt(pos uint) int { return int(pos) % sc.Seats() }

// locate returns the position that a header claims.
func (sc Scope) locate(h *batch.Header) (uint, error) {
	seat, ok := sc.Charter.Roster.Seat(h.Author)
	if !ok || h.Epoch != sc.Epoch || int(h.Slot) >= sc.Slots {
		return 0, invalidf("batch: epoch %d has no place for auditor %d, epoch %d, slot %d", sc.Epoch, h.Author, h.Epoch, h.Slot)
	}
	return sc.Position(seat, h.Slot), nil
}

const maxPositions = mesh.MaxAuditors * mesh.MaxSlots
