package status

import (
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A condition is how safe an item is. The best comes first.
type condition uint8

const (
	sound condition = iota
	repairing
	placing
	atRisk
	unreadable
	unplaced // counts as placing
)

// Counts has items, or files, by how safe they are.
type Counts struct {
	Sound int64 `json:"sound"`
	// Repairing are short of copies, or lie in a stripe that is to be rebuilt.
	Repairing int64 `json:"repairing"`
	// Placing have yet to get their first copies, and have lost none.
	Placing int64 `json:"being_placed"`
	// AtRisk cannot be read if one more holder goes down.
	AtRisk     int64 `json:"at_risk"`
	Unreadable int64 `json:"unreadable"`
}

func (c *Counts) fields() [6]*int64 {
	return [...]*int64{sound: &c.Sound, repairing: &c.Repairing, placing: &c.Placing, atRisk: &c.AtRisk, unreadable: &c.Unreadable, unplaced: &c.Placing}
}

func (c *Counts) add(other Counts) {
	for i, n := range other.fields() {
		if condition(i) != unplaced {
			*c.fields()[i] += *n
		}
	}
}

// All returns their sum.
func (c Counts) All() int64 { return c.Sound + c.Repairing + c.Placing + c.AtRisk + c.Unreadable }

// countItems returns the condition of each item that is not sound.
func (s *Status) countItems(a *archive.Archive, judge *health.Judge) (map[mesh.ItemID]condition, error) {
	stripes, err := s.countStripes(a, judge.Health)
	if err != nil {
		return nil, err
	}
	troubled, coding := map[mesh.ItemID]condition{}, judge.Policy.Coding
	coding.ExpectScan()
	return troubled, a.Version.Items(func(it catalog.Item) error {
		var one health.Counts
		good, hasCopies := one.Count(judge, it)
		if !hasCopies && one.Coded == 0 {
			return nil // a shard, a setting or the empty item
		}
		state := ofCopies(one, good, judge.Policy.Wanted(it))
		if !hasCopies || state != sound {
			state = withLayouts(state, hasCopies, coding.Layouts(it), stripes)
		}
		if *s.Items.fields()[state]++; state != sound {
			troubled[it.ID] = state
		}
		if state != unplaced {
			s.Stored += it.Size
		}
		return nil
	})
}

// ofCopies judges an item by its whole copies alone. one has counted only it.
func ofCopies(one health.Counts, good, wanted int) condition {
	switch {
	case one.Unplaced > 0:
		return unplaced
	case one.Placing[0]+one.Placing[1] > 0:
		return placing
	case good == 0:
		return unreadable
	case good == 1 && wanted > 1:
		return atRisk
	case one.ToRepair > 0:
		return repairing
	}
	return sound
}

// withLayouts judges an item by the best way to read it. One whose copies are short is never sound.
func withLayouts(state condition, hasCopies bool, layouts []stripe.Layout, stripes map[stripe.ID]condition) condition {
	for _, layout := range layouts {
		worst := sound
		if hasCopies {
			worst = repairing
		}
		for _, extent := range layout {
			worst = max(worst, stripes[extent.Stripe])
		}
		state = min(state, worst)
	}
	return state
}

// countStripes returns the condition of each stripe that is not sound.
func (s *Status) countStripes(a *archive.Archive, h *health.Health) (map[stripe.ID]condition, error) {
	troubled := map[stripe.ID]condition{}
	if health.CodingOf(a.Version) == nil {
		return troubled, nil
	}
	stripes, err := place.Stripes(a, h)
	if err != nil {
		return nil, err
	}
	return troubled, stripes.Each(func(st *health.Stripe) error {
		if s.Stripes++; st.Need().Missing > 0 {
			s.StripesToRebuild++
			troubled[st.ID] = repairing
		}
		if margin := st.Margin(); margin < 0 {
			troubled[st.ID] = unreadable
		} else if margin == 0 {
			troubled[st.ID] = atRisk
		}
		return nil
	})
}
