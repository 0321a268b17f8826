package verdict

import (
	"bytes"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// PassedSection has the counts that Table.PassedEpochs returns, from rules 5 on. Nearly all of
// them change in every epoch, and hashing costs by the row. So a row holds passedPerRow counts,
// under the ProviderKey of the first.
const PassedSection SectionName = "passed"

const passedPerRow = 256

// PassedEpochsSection returns the PassedSection for counts by provider ID.
func PassedEpochsSection(passed []uint64) *merkle.Map {
	var b merkle.Builder
	var w wire.Writer
	b.Grow(len(passed)/passedPerRow+1, 2*len(passed))
	for first := 0; first < len(passed); first += passedPerRow {
		w.Buf = w.Buf[:0]
		w.Uint(rowVersion)
		for _, n := range passed[first:min(first+passedPerRow, len(passed))] {
			w.Uint(n)
		}
		b.Add(ProviderKey(mesh.ProviderID(first)), w.Buf)
	}
	return b.Map()
}

// PassedEpochs returns, by provider ID, for how many epochs it has been seen to pass. A verified
// pass adds one, and a verified failure takes one off. The count begins with rules 5.
func (t *Table) PassedEpochs() ([]uint64, error) {
	passed, first := make([]uint64, t.Commitment(Providers).Count), 0
	for key, value := range t.Section(PassedSection).All() {
		if first >= len(passed) || !bytes.Equal(key, ProviderKey(mesh.ProviderID(first))) {
			return nil, fmt.Errorf("%w verdict: row %x of section %q is out of place", wire.ErrMalformed, key, PassedSection)
		}
		r := wire.NewReader("passed epochs", value)
		r.Version(rowVersion)
		for end := min(first+passedPerRow, len(passed)); first < end; first++ {
			passed[first] = r.Uint()
		}
		if err := r.Close(); err != nil {
			return nil, err
		}
	}
	return passed, nil
}
