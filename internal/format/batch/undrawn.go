package batch

// From rules 6 on, a batch says how many of its open runs had nothing to ask for, since every draw
// was of a copy that is lost, released or postponed. Scoring does not take those for a break.
// The count is in Suspects, which no rules read, so that earlier programs still open the batch.

// SetUndrawn states that count.
func (b *Body) SetUndrawn(runs int) {
	if b.Suspects = (Set{}); runs > 0 {
		b.Suspects = NewSet([]int{runs - 1})
	}
}

// Undrawn returns it: one more than the first position of Suspects, or 0 if there is none.
func (b *Body) Undrawn() int {
	for position := range b.Suspects.All() {
		return position + 1
	}
	return 0
}
