package handover

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// named returns the change that a seal names when every roster could carry on.
func (p *Pending) named(effective mesh.Epoch, late bool) uint64 {
	return p.Adoptable(p.adopted, effective, late, math.MaxUint64, nil, func(_, _ *mesh.Charter) bool { return true }).Seq
}

func TestNoSealNamesAChangeThatFollowsADisplacedOne(t *testing.T) {
	ours, rival := mesh.CatalogRef{Seq: 4, Root: mesh.Hash{1}}, mesh.CatalogRef{Seq: 4, Root: mesh.Hash{2}}
	p := Pending{changes: []Change{{Ref: ours}, {Ref: mesh.CatalogRef{Seq: 5}}}}
	if kept, displaced := p.Adoptable(ours, 9, false, 9, nil, nil).Seq, p.Adoptable(rival, 9, false, 9, nil, nil).Seq; kept != 5 || displaced != 0 {
		t.Errorf("it names change %d after its own, and %d after the rival", kept, displaced)
	}
}

func TestAnAmendmentNamesNothingAfterItsLimit(t *testing.T) {
	p := Pending{changes: []Change{{Ref: mesh.CatalogRef{Seq: 4}}, {Ref: mesh.CatalogRef{Seq: 5}, NotBefore: 20}, {Ref: mesh.CatalogRef{Seq: 6}}}}
	for limit, want := range map[uint64]uint64{3: 0, 4: 4, 5: 4, 6: 6} {
		if got := p.Adoptable(p.adopted, 9, false, limit, nil, nil).Seq; got != want {
			t.Errorf("up to %d it names change %d, want %d", limit, got, want)
		}
	}
}

func TestUnknownRulesHoldNothingBackUntilTheyAreDue(t *testing.T) {
	p := Pending{changes: []Change{
		{Ref: mesh.CatalogRef{Seq: 4}},
		{Ref: mesh.CatalogRef{Seq: 5}, NotBefore: 20, unsupported: true},
		{Ref: mesh.CatalogRef{Seq: 6}},
		{Ref: mesh.CatalogRef{Seq: 7}, NotBefore: 20, unsupported: true},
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
	p := Pending{base: old, changes: []Change{
		{Ref: mesh.CatalogRef{Seq: 4}, KnownFrom: 10, Charter: old},
		{Ref: mesh.CatalogRef{Seq: 5}, KnownFrom: 12, Charter: rekeyed(1)},
		{Ref: mesh.CatalogRef{Seq: 6}, KnownFrom: 12, Charter: rekeyed(2)},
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
	p := Pending{base: old, changes: []Change{
		{Ref: mesh.CatalogRef{Seq: 4}, Charter: raised},
		{Ref: mesh.CatalogRef{Seq: 5}, Charter: old},
		{Ref: mesh.CatalogRef{Seq: 6}, Charter: raised},
	}}
	for _, tc := range []struct{ adopted, limit, want uint64 }{{0, 5, 5}, {4, 5, 4}, {4, 6, 6}} {
		got := p.Adoptable(mesh.CatalogRef{Seq: tc.adopted}, 9, false, tc.limit, nil, func(_, _ *mesh.Charter) bool { return true })
		if got.Seq != tc.want {
			t.Errorf("%+v: it names change %d", tc, got.Seq)
		}
	}
}

// A seal that named the call-off would also cover the unknown rules, and a liar could have those adopted.
// So the archive signs no rules that a quorum lacks.
func TestNoChangeIsNamedPastUnknownRulesThatAreDue(t *testing.T) {
	old, raised := &mesh.Charter{Params: mesh.Params{Rules: 3}}, &mesh.Charter{Params: mesh.Params{Rules: 4}}
	p := Pending{base: old, changes: []Change{
		{Ref: mesh.CatalogRef{Seq: 4}, Charter: raised, NotBefore: 20, unsupported: true},
		{Ref: mesh.CatalogRef{Seq: 5}, Charter: old},
	}}
	if early, due := p.named(19, false), p.named(20, false); early != 5 || due != 0 {
		t.Errorf("it names changes %d and %d", early, due)
	}
}
