package batch

import (
	"cmp"
	"iter"
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// MaxDraws is how many draws a challenge has to find a copy that may be asked for.
const MaxDraws = 256

// Redraw says that a challenge asked for a later draw than its first, because
// the author knew the earlier ones to be lost.
type Redraw struct {
	Run, Attempt int
	Draw         int // from 1 to MaxDraws-1
}

// Position orders challenges by attempt and then run, which keeps gaps small.
func (d Redraw) Position() int { return d.Attempt*MaxRuns + d.Run }

// RedrawList is Redraws by rising position, kept in their encoded form.
type RedrawList struct{ data []byte }

// NewRedrawList sorts and packs redraws, which must be of different challenges.
func NewRedrawList(redraws []Redraw) RedrawList {
	slices.SortFunc(redraws, func(a, b Redraw) int { return cmp.Compare(a.Position(), b.Position()) })
	var w wire.Writer
	next := 0
	for _, d := range redraws {
		w.Count(d.Position() - next)
		w.Count(d.Draw - 1)
		next = d.Position() + 1
	}
	return RedrawList{w.Buf}
}

// Size returns the length of the encoded redraws.
func (l RedrawList) Size() int { return len(l.data) }

// All yields the redraws in order.
func (l RedrawList) All() iter.Seq[Redraw] {
	return func(yield func(Redraw) bool) { walkRedraws(wire.NewReader("redraws", l.data), yield) }
}

func walkRedraws(r *wire.Reader, yield func(Redraw) bool) {
	const positions = (MaxPasses + 1) * MaxRuns
	for next := 0; r.Left() > 0; {
		at, draw := next+int(r.UintUpTo(positions)), int(r.UintUpTo(MaxDraws-2))+1
		if next = at + 1; at >= positions {
			r.Failf("position %d is out of range", at)
		}
		if r.Err() != nil || !yield(Redraw{at % MaxRuns, at / MaxRuns, draw}) {
			return
		}
	}
}

func readRedraws(r *wire.Reader) RedrawList {
	return RedrawList{readNested(r, "redraws", func(r *wire.Reader) { walkRedraws(r, func(Redraw) bool { return true }) })}
}
