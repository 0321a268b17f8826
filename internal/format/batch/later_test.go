package batch

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func TestLaterResultsComeBackUnlessTheyAreForAnotherPlan(t *testing.T) {
	m := meshtest.New(4)
	scope := Scope{m.Genesis.ID(), m.Genesis.Schedule.Slots, m.Genesis.Charter}
	later := []Result{{}, Passed, {End: mesh.NoAnswer}}
	for runs, want := range map[int]bool{3: true, 4: false} {
		body := Body{Results: Compress(make([]Result, runs))}
		body.SetLater(Compress(later))
		b, err := scope.Open(Sign(m.Auditors[0], scope.Mesh, Header{Version: V5, Epoch: 1}, body).Bytes())
		if err != nil {
			t.Fatal(err)
		}
		if got, present := b.Later(); present != want || want && !slices.Equal(got.Range(0, 3), later) {
			t.Errorf("beside %d runs, the later results are %v: %v", runs, present, got.Range(0, 3))
		}
	}
}

// The mesh has 300 auditors and 40,000 runs. A bad provider fails half of its challenges.
func TestLaterResultsOfABadDayLeaveRoomForJobRecords(t *testing.T) {
	charter := meshtest.New(300).Genesis.Charter
	room := Limit(charter) - Reserved(charter)
	for name, c := range map[string]struct {
		silent, bad float64
		mostPercent int
	}{"a fifth asleep": {0.22, 0, 25}, "a third silent and a third bad": {1.0 / 3, 1.0 / 3, 67}} {
		r, later := rand.New(rand.NewPCG(1, 2)), make([]Result, 40_000)
		for run := range later {
			if draw := r.Float64(); draw < c.silent+c.bad/2 {
				later[run].End = mesh.NoAnswer
			} else if draw < c.silent+c.bad {
				later[run] = Passed
			}
		}
		packed := Compress(later)
		var body Body
		body.SetLater(packed)
		size := body.Fields.Size()
		t.Logf("%s: %d bytes of %d", name, size, room)
		if size > packed.Size()+LaterBytes || 100*size > c.mostPercent*room {
			t.Errorf("%s: they take %d bytes of %d", name, size, room)
		}
	}
}
