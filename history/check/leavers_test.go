package check

import (
	"testing"

	"github.com/auditmesh/auditmesh/history/format"
)

// The archive retires a leaver, so that may show in a row with no reporters. Nothing else in the row may change.
func TestALeaverThatNobodyHeardMayOnlyBeRetired(t *testing.T) {
	const epoch, leaver = 8, 0
	for what, c := range map[string]struct {
		was         string
		keepsCopies bool
		edit        func(*format.Provider)
		isRightRow  bool
	}{
		"it had passed":              {"passing", false, func(*format.Provider) {}, true},
		"it had failed":              {"failed-rate", false, func(p *format.Provider) { p.Unverified = false }, true},
		"its pass is verified":       {"passing", false, func(p *format.Provider) { p.Unverified = false }, false},
		"its failure becomes a pass": {"failed-rate", false, func(*format.Provider) {}, false},
		"its score falls":            {"passing", false, func(p *format.Provider) { p.Score-- }, false},
		"it is disputed":             {"passing", false, func(p *format.Provider) { p.Disputed = true }, false},
		"it never left":              {"passing", true, func(*format.Provider) {}, false},
	} {
		h := decode(t, load(t, newRules))
		h.underRules6(epoch)
		for _, item := range h.catalogs[h.verdicts[epoch].After.Catalog].Items {
			if !c.keepsCopies {
				delete(item.Due, leaver)
			}
		}
		was, row := h.row(epoch-1, leaver), h.row(epoch, leaver)
		was.Standing, h.reading(epoch, leaver).Reporters = c.was, 0
		h.reading(epoch-1, leaver).Accusers = h.verdicts[epoch].N() // so that a failure there is in order
		row.Standing, row.Unverified, row.Score, row.Reporters = "retired", true, was.Score, 0
		if c.edit(row); breaks(h, fewHarmNobody) == c.isRightRow {
			t.Errorf("%s: the rule holds: %v", what, !c.isRightRow)
		}
		if delete(h.catalogs, h.verdicts[epoch].After.Catalog); !breaks(h, fewHarmNobody) {
			t.Errorf("%s: the rule holds though no catalog shows that it left", what)
		}
	}
}
