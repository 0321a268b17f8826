package auditor

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// named returns the change that a seal names when every roster could carry on.
func (p *pendingChanges) named(effective mesh.Epoch, late bool) uint64 {
	return p.adoptable(p.adopted, effective, late, math.MaxUint64, func(_, _ *mesh.Charter) bool { return true }).Seq
}

func TestNoSealNamesAChangeThatFollowsADisplacedOne(t *testing.T) {
	ours, rival := mesh.CatalogRef{Seq: 4, Root: mesh.Hash{1}}, mesh.CatalogRef{Seq: 4, Root: mesh.Hash{2}}
	p := pendingChanges{changes: []pendingChange{{ref: ours}, {ref: mesh.CatalogRef{Seq: 5}}}}
	if kept, displaced := p.adoptable(ours, 9, false, 9, nil).Seq, p.adoptable(rival, 9, false, 9, nil).Seq; kept != 5 || displaced != 0 {
		t.Errorf("it names change %d after its own, and %d after the rival", kept, displaced)
	}
}

func TestAnAmendmentNamesNothingAfterItsLimit(t *testing.T) {
	p := pendingChanges{changes: []pendingChange{{ref: mesh.CatalogRef{Seq: 4}}, {ref: mesh.CatalogRef{Seq: 5}, notBefore: 20}, {ref: mesh.CatalogRef{Seq: 6}}}}
	for limit, want := range map[uint64]uint64{3: 0, 4: 4, 5: 4, 6: 6} {
		if got := p.adoptable(p.adopted, 9, false, limit, nil).Seq; got != want {
			t.Errorf("up to %d it names change %d, want %d", limit, got, want)
		}
	}
}

func TestUnknownRulesHoldNothingBackUntilTheyAreDue(t *testing.T) {
	p := pendingChanges{changes: []pendingChange{
		{ref: mesh.CatalogRef{Seq: 4}},
		{ref: mesh.CatalogRef{Seq: 5}, notBefore: 20, unsupported: true},
		{ref: mesh.CatalogRef{Seq: 6}},
		{ref: mesh.CatalogRef{Seq: 7}, notBefore: 20, unsupported: true},
	}}
	if early, due := p.named(19, false), p.named(20, false); early != 6 || due != 4 {
		t.Errorf("change %d is adoptable before the rules are due, and %d afterwards; want 6 and 4", early, due)
	}
}

func TestALateSealNamesOnlyWhatTheBacklogCanBear(t *testing.T) {
	old := meshtest.New(4).Genesis.Charter
	rekeyed := func(count int) *mesh.Charter {
		c := mesh.Charter{Roster: slices.Clone(old.Roster), Params: old.Params}
		for seat := range count {
			c.Roster[seat].Keys = meshtest.Key(fmt.Sprint("new key ", seat)).Public()
		}
		return &c
	}
	p := pendingChanges{base: old, changes: []pendingChange{
		{ref: mesh.CatalogRef{Seq: 4}, knownFrom: 10, charter: old},
		{ref: mesh.CatalogRef{Seq: 5}, knownFrom: 12, charter: rekeyed(1)},
		{ref: mesh.CatalogRef{Seq: 6}, knownFrom: 12, charter: rekeyed(2)},
	}}
	for e, want := range map[mesh.Epoch]uint64{9: 0, 10: 4, 11: 4, 12: 5} {
		if late, timely := p.named(e, true), p.named(e, false); late != want || timely != 6 {
			t.Errorf("for epoch %d a late seal names change %d and a timely one %d; want %d and 6", e, late, timely, want)
		}
	}
}

// The list was made before the verdict that adopted the raise.
func TestACallOffThatComesAfterTheRaiseIsAdoptedLowersNoRules(t *testing.T) {
	old, raised := &mesh.Charter{Params: mesh.Params{Rules: 3}}, &mesh.Charter{Params: mesh.Params{Rules: 4}}
	p := pendingChanges{base: old, changes: []pendingChange{
		{ref: mesh.CatalogRef{Seq: 4}, charter: raised},
		{ref: mesh.CatalogRef{Seq: 5}, charter: old},
		{ref: mesh.CatalogRef{Seq: 6}, charter: raised},
	}}
	for _, tc := range []struct{ adopted, limit, want uint64 }{{0, 5, 5}, {4, 5, 4}, {4, 6, 6}} {
		got := p.adoptable(mesh.CatalogRef{Seq: tc.adopted}, 9, false, tc.limit, func(_, _ *mesh.Charter) bool { return true })
		if got.Seq != tc.want {
			t.Errorf("%+v: it names change %d", tc, got.Seq)
		}
	}
}

// A seal that named the call-off would also cover the unknown rules, and a liar could have those adopted.
// So the archive signs no rules that a quorum lacks.
func TestNoChangeIsNamedPastUnknownRulesThatAreDue(t *testing.T) {
	old, raised := &mesh.Charter{Params: mesh.Params{Rules: 3}}, &mesh.Charter{Params: mesh.Params{Rules: 4}}
	p := pendingChanges{base: old, changes: []pendingChange{
		{ref: mesh.CatalogRef{Seq: 4}, charter: raised, notBefore: 20, unsupported: true},
		{ref: mesh.CatalogRef{Seq: 5}, charter: old},
	}}
	if early, due := p.named(19, false), p.named(20, false); early != 5 || due != 0 {
		t.Errorf("it names changes %d and %d", early, due)
	}
}

func TestAChangeThatVerdictsPassOverIsAProblem(t *testing.T) {
	m := meshtest.New(4)
	charter := m.Genesis.Charter
	for name, c := range map[string]struct {
		change  pendingChange
		adopted uint64
		want    bool
	}{
		"known for three verdicts": {pendingChange{knownFrom: 8}, 1, true},
		"known for two":            {pendingChange{knownFrom: 9}, 1, false},
		"scheduled":                {pendingChange{notBefore: 12}, 1, false},
		"just adopted":             {pendingChange{}, 2, false},
	} {
		n, latest := newNode(Config{Genesis: m.Genesis}, Seams{}, newMetrics()), origin(m.Genesis)
		latest.table.Epoch, latest.table.After.Catalog = 10, mesh.CatalogRef{Seq: c.adopted}
		n.latest.Store(latest)
		c.change.ref, c.change.charter = mesh.CatalogRef{Seq: 2}, charter
		n.pending.changes, n.pending.adopted, n.pending.base = []pendingChange{c.change}, mesh.CatalogRef{Seq: 1}, charter
		if got := n.problems(); len(got) > 0 != c.want {
			t.Errorf("%s: the problems are %q", name, got)
		}
	}
}
