package challenge

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// TicketsPerBatch is how many tickets win in a batch of many passes, on average.
const TicketsPerBatch = 16

// Ticket is a salted hash of the bytes that a planned challenge read. A batch
// lists the runs whose tickets win. Only reading everything reveals enough
// winners, and anyone can test a listed one by reading the same range, so an
// auditor can neither skip its work nor copy another's.
type Ticket uint32

// ticketBytes is how much of a chunk goes into its ticket. The lot picks the
// place, so knowing it takes the same read as knowing the whole chunk.
const ticketBytes = 64

// Ticket returns the ticket of a challenge that read data. The lot is the salt:
// it is the auditor's own, and cannot be chosen.
func (p *Plan) Ticket(lot Lot, data []byte) Ticket {
	if p.version == batch.V1 {
		return NewTicket(lot, data)
	}
	length := min(len(data), ticketBytes)
	sum := mesh.Sum("ticket", lot[:], data[lot.below(24, uint64(len(data)-length+1)):][:length])
	return Ticket(binary.BigEndian.Uint32(sum[:]))
}

// NewTicket is Plan.Ticket for version 1 of the batch.
func NewTicket(lot Lot, data []byte) Ticket {
	read := sha256.Sum256(data)
	sum := mesh.Sum("ticket", lot[:], read[:])
	return Ticket(binary.BigEndian.Uint32(sum[:]))
}

// Odds returns one in how many tickets win in a batch where that many runs passed.
func Odds(passed int) int { return max(2, passed/TicketsPerBatch) }

// Wins reports whether the ticket wins at the given odds.
func (t Ticket) Wins(odds int) bool { return uint64(t)*uint64(odds) < 1<<32 }
