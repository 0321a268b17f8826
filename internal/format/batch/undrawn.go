package batch

import "github.com/auditmesh/auditmesh/internal/mesh/wire"

// From rules 6 on, a batch says how many of its open runs had nothing to ask for, since every draw
// was of a copy that is lost, released or postponed. Scoring does not take those for a break.
var undrawnField = wire.Required(bodyFields, 1, "undrawn runs", wire.WriteUint[uint64], func(r *wire.Reader) uint64 {
	runs := wire.ReadNonzero(r)
	if runs > MaxRuns {
		r.Failf("%d undrawn runs are over the limit of %d", runs, MaxRuns)
	}
	return runs
})

// SetUndrawn states that count.
func (b *Body) SetUndrawn(runs int) {
	b.Suspects = Set{}
	undrawnField.Clear(&b.Fields)
	if runs > 0 {
		undrawnField.Set(&b.Fields, uint64(runs))
	}
}

// Undrawn returns it. Before V5 it is one more than the first position of Suspects, or 0 if there is none.
func (b *Body) Undrawn() int {
	for position := range b.Suspects.All() {
		return position + 1
	}
	runs, _ := undrawnField.Get(b.Fields)
	return int(runs)
}

// withoutFields returns the body for a version before V5.
func (b Body) withoutFields() Body {
	if runs, stated := undrawnField.Get(b.Fields); stated {
		b.Suspects = NewSet([]int{int(runs) - 1})
	}
	b.Fields = wire.Fields{}
	return b
}
