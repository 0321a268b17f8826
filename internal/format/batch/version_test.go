package batch

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

var (
	someRedraws   = []Redraw{{0, 0, 1}, {57_000, 0, MaxDraws - 1}, {3, 1, 2}, {MaxRuns - 1, MaxPasses, 1}}
	someAdmission = Admission{Provider: 7, Epoch: 9, Catalog: 2, Items: []mesh.ItemID{{1}, {2}}}
)

func someBody() Body {
	return Body{
		Results: Compress([]Result{Passed, {}}), Evidence: someEvidence(), Newest: 3, Suspects: NewSet([]int{12}),
		Redraws: NewRedrawList(someRedraws), Admissions: NewAdmissionList(someAdmission, someAdmission),
	}
}

func TestVersion2IsValidOnlyUnderRulesThatReadIt(t *testing.T) {
	m := meshtest.New(4)
	scope := Scope{m.Genesis.ID(), m.Genesis.Schedule.Slots, m.Genesis.Charter}
	sign := func(v Version) []byte {
		return Sign(m.Auditors[0], scope.Mesh, Header{Version: v, Epoch: 1}, someBody()).Bytes()
	}
	scope.Charter.Params.Rules = 2
	if _, err := scope.Open(sign(V2)); !errors.Is(err, ErrInvalid) {
		t.Errorf("under older rules: %v", err)
	}
	scope.Charter.Params.Rules = 3
	if b, err := scope.Open(sign(V1)); err != nil || b.Newest != 0 || b.Admissions.Size() != 0 {
		t.Errorf("version 1: %+v, %v", b, err)
	}
	b, err := scope.Open(sign(V2))
	if err != nil || !reflect.DeepEqual(b.Body, someBody()) || !slices.Equal(slices.Collect(b.Redraws.All()), someRedraws) ||
		!reflect.DeepEqual(slices.Collect(b.Admissions.All()), []Admission{someAdmission, someAdmission}) {
		t.Errorf("version 2: %+v, %v", b, err)
	}
}

func TestVersion2PastItsLimitsIsRefused(t *testing.T) {
	suspects, items := make([]int, MaxSuspects+1), make([]mesh.ItemID, MaxAdmitted+1)
	for i := range suspects {
		suspects[i] = i
	}
	for i := range items {
		items[i][0] = byte(i)
	}
	for name, body := range map[string]Body{
		"suspects":       {Suspects: NewSet(suspects)},
		"draws":          {Redraws: NewRedrawList([]Redraw{{Draw: MaxDraws}})},
		"attempts":       {Redraws: NewRedrawList([]Redraw{{Attempt: MaxPasses + 1, Draw: 1}})},
		"no items":       {Admissions: NewAdmissionList(Admission{})},
		"items":          {Admissions: NewAdmissionList(Admission{Items: items})},
		"repeated items": {Admissions: NewAdmissionList(Admission{Items: []mesh.ItemID{{1}, {1}}})},
	} {
		r := wire.NewReader("body", body.Encode())
		if readBody(r, V2); r.Close() == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func FuzzBodyOfVersion2(f *testing.F) {
	f.Add(new(someBody()).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		r := wire.NewReader("body", data)
		b := readBody(r, V2)
		if r.Close() != nil {
			return
		}
		b.Redraws = NewRedrawList(slices.Collect(b.Redraws.All()))
		b.Admissions = NewAdmissionList(slices.Collect(b.Admissions.All())...)
		if !slices.Equal(b.Encode(), data) {
			t.Fatalf("%x encodes again as %x", data, b.Encode())
		}
		if votes := slices.Collect(b.Votes.All()); !slices.Equal(slices.Collect(NewVoteList(votes).All()), votes) {
			t.Fatalf("the votes of %x change when packed again", data)
		}
	})
}
