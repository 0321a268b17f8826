package verdict

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

const (
	// Unit is 1 in scores, trust, weights and agreement.
	Unit = 1_000_000
	// Whole is an epoch's entire reward. The providers' shares and the
	// unallocated share sum to it exactly.
	Whole = 1_000_000_000_000
)

const rowVersion = 1

// appendRow appends the value of a row that has only numbers.
func appendRow(dst []byte, numbers ...uint64) []byte {
	dst = append(dst, rowVersion)
	for _, n := range numbers {
		dst = binary.AppendUvarint(dst, n)
	}
	return dst
}

func readUnits(r *wire.Reader) uint32 { return uint32(r.UintUpTo(Unit)) }

func enumName[E ~uint8](names []string, e E) string {
	if int(e) < len(names) {
		return names[e]
	}
	return fmt.Sprintf("unknown-%d", uint8(e))
}

func parseEnum[E ~uint8](names []string, e *E, text []byte) error {
	i := slices.Index(names, string(text))
	if i < 0 {
		return fmt.Errorf("%.40q is not one of %v", text, names)
	}
	*e = E(i)
	return nil
}
