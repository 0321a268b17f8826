package health

import (
	"cmp"
	"math"
	"sync"

	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A Level says how well an item, or a stripe, is stored. A higher one is better.
type Level uint8

// The levels. A command reports success only at Stored, and an original is deleted only at Proved.
const (
	// Unplaced means that no copy and no layout is listed.
	Unplaced Level = iota
	// Unreadable means that too few of the listed holders serve it.
	Unreadable
	// AtRisk means that it cannot be read if one more holder goes down.
	AtRisk
	// Placing means that it is still getting its first copies, and has lost none.
	Placing
	// Repairing means that repair is to give it a copy, or shards.
	Repairing
	// Stored means that it has what the archive wants, as far as anything is known.
	Stored
	// Proved means that the newest verdict has also verified enough of its holders.
	Proved
)

var levelNames = [...]string{"unplaced", "unreadable", "at risk", "being placed", "short", "stored", "proved"}

func (l Level) String() string { return levelNames[l] }

// Level judges the stripe.
func (st *Stripe) Level() Level {
	switch margin := st.Margin(); {
	case margin < 0:
		return Unreadable
	case margin == 0:
		return AtRisk
	case st.Missing() != nil:
		return Repairing
	case st.Good() <= st.Halfway():
		return Stored
	}
	return Proved
}

// A Storage is the one judge of how well items are stored, over their copies and their stripes.
// It judges each stripe once, and is safe for concurrent use.
type Storage struct {
	// Judge has the archive's policy, and Stripes is of the same version and verdict.
	Judge   *Judge
	Stripes *Stripes
	// Trusts, unless nil, reports whether a layout counts. Any key that may store can list a false one.
	Trusts func(mesh.ItemID, stripe.Layout) bool

	mu    sync.RWMutex
	known map[stripe.ID]stripeGrade
}

type stripeGrade struct {
	level  Level
	margin int16
	lost   bool
}

// A Grade is what a Storage says of one item.
type Grade struct {
	// Level goes by the best way to read the item. One that is short of its whole copies is at best Repairing.
	Level Level
	// Margin is how many more holders may go down before it cannot be read. It is negative if it cannot.
	Margin int
	// Layout is its best, or nil. OfLayout is the level of that one's worst stripe.
	Layout   stripe.Layout
	OfLayout Level
	// Lost means that no way to read it is left, even counting the holders that may only be rebooting.
	Lost bool
	// Exempt marks what needs no storing of its own: a shard, a setting or the empty item.
	Exempt bool
}

// Of judges an item.
func (s *Storage) Of(it catalog.Item) (Grade, error) {
	var one Counts
	_, hasCopies := one.Count(s.Judge, it)
	g := Grade{Margin: -1, Lost: true, Exempt: !hasCopies && one.Coded == 0}
	if it.ID == catalog.EmptyItem {
		return Grade{Level: Proved, Exempt: true}, nil
	}
	s.gradeCopies(&g, it, one)
	if !hasCopies { // the one holder of a shard stores no file
		g.Level = Unplaced
	}
	best := stripeGrade{margin: -1}
	for _, layout := range s.Judge.Policy.Coding.Layouts(it) {
		if s.Trusts != nil && !s.Trusts(it.ID, layout) {
			continue
		}
		worst, err := s.worstOf(layout)
		if err != nil {
			return g, err
		}
		if g.Lost = g.Lost && worst.lost; cmp.Or(cmp.Compare(worst.level, best.level), cmp.Compare(worst.margin, best.margin)) > 0 {
			best, g.Layout = worst, layout
		}
	}
	g.OfLayout, g.Margin = best.level, max(g.Margin, int(best.margin))
	if hasCopies && g.Level < Stored {
		best.level = min(best.level, Repairing)
	}
	g.Level = max(g.Level, best.level)
	return g, nil
}

// gradeCopies judges an item by its whole copies alone. one has counted only it.
func (s *Storage) gradeCopies(g *Grade, it catalog.Item, one Counts) {
	var good, verified int
	for _, c := range s.Judge.AppendCopies(make([]plan.Copy, 0, usualCopies), it) {
		if g.Lost = g.Lost && c.State.Gone(); c.State <= plan.Unverified {
			good++
		}
		if c.CanCover() {
			verified++
		}
	}
	wanted := func() int { return s.Judge.Policy.Wanted(it) }
	switch g.Margin = good - 1; {
	case len(it.Holders) == 0:
		g.Level = Unplaced
	case one.Placing[0]+one.Placing[1] > 0:
		g.Level = Placing
	case good == 0:
		g.Level = Unreadable
	case good == 1 && wanted() > 1:
		g.Level = AtRisk
	case one.ToRepair > 0:
		g.Level = Repairing
	case verified < max(wanted(), 1):
		g.Level = Stored
	default:
		g.Level = Proved
	}
}

func (s *Storage) worstOf(layout stripe.Layout) (stripeGrade, error) {
	worst := stripeGrade{level: Proved, margin: math.MaxInt16}
	for _, e := range layout {
		s.mu.RLock()
		g, known := s.known[e.Stripe]
		s.mu.RUnlock()
		if !known {
			st, err := s.Stripes.Get(e.Stripe)
			if st == nil || err != nil {
				return stripeGrade{level: Unreadable, margin: -1, lost: true}, err
			}
			g = s.note(st)
		}
		worst = stripeGrade{min(worst.level, g.level), min(worst.margin, g.margin), worst.lost || g.lost}
	}
	return worst, nil
}

func (s *Storage) note(st *Stripe) stripeGrade {
	g := stripeGrade{st.Level(), int16(st.Margin()), st.IsLost()}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.known == nil {
		s.known = map[stripe.ID]stripeGrade{}
	}
	s.known[st.ID] = g
	return g
}

// IsLost reports whether the stripe has under K shards, even counting the holders that may only be rebooting.
func (st *Stripe) IsLost() bool {
	return st.ShardsWith(func(c plan.Copy) bool { return !c.State.Gone() }) < st.Code.K
}

// Survey is Stripes.Survey. It also makes Of quick, for a caller that is about to judge most items.
func (s *Storage) Survey() (StripeSurvey, error) {
	var indexing sync.WaitGroup
	defer indexing.Wait()
	if coding := s.Judge.Policy.Coding; coding != nil { // it takes one core, and every later look would wait for it
		coding.ExpectScan()
		indexing.Go(func() { coding.indexed() })
	}
	return s.Stripes.survey(func(st *Stripe) { s.note(st) })
}
