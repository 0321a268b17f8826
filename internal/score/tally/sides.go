package tally

import "github.com/auditmesh/auditmesh/internal/mesh"

// SmallSides looks for the slots in which a split left one side its link, and more than f auditors on the
// other. For each it returns a bit for every seat whose batch is a break. An auditor that is down has no batch.
func (s *Hearing) SmallSides() (sides [][]uint64) {
	for slot := range s.Slots {
		side, apart, linked := make([]uint64, (s.Seats+63)/64), 0, 0
		for seat, t := range s.testimonies {
			if linked += int(t.wholeSlots >> slot & 1); t.breakSlots>>slot&1 != 0 {
				side[seat/64], apart = side[seat/64]|1<<(seat%64), apart+1
			}
		}
		if apart > mesh.Faulty(s.Seats) && linked >= mesh.LinkSize(s.Seats) {
			sides = append(sides, side)
		}
	}
	return sides
}
