package audit

import (
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// leeways returns those of a slot's challenges, in order, with 5 s to answer. It checks that each ends before the slot must close.
func leeways(t *testing.T, grace time.Duration) (all []time.Duration) {
	keys := meshtest.New(7)
	keys.Genesis.Schedule = mesh.NewSchedule(time.Date(2000, 1, 1, 0, 0, 1, 0, time.UTC), time.Minute)
	keys.Genesis.Schedule.GraceMillis, keys.Genesis.Charter.Params.AnswerMillis = grace.Milliseconds(), 5000
	m := NewMachine(setup(catalogtest.Found(t, keys, catalogtest.Providers(8), catalogtest.Items(80, 8, 1)), 0), Seams{})
	for now := m.Genesis.Schedule.Start(1); now.Before(m.Genesis.Schedule.SlotStart(1, 1)); now = m.out.Wake {
		for _, read := range m.Step(now, new(rigPeers)).Reads {
			all = append(all, read.Leeway)
			if ends := now.Add(read.Patience + read.Leeway); !ends.Before(m.open[0].latest) {
				t.Errorf("a read may end %v after its slot closes", ends.Sub(m.open[0].latest))
			}
		}
	}
	return all
}

// A silence that outlasted its slot would go unreported, which would flatter a provider that drops requests.
func TestAChallengesLeewayIsTheToleranceAndEndsBeforeItsSlotMustClose(t *testing.T) {
	if all := leeways(t, 6*time.Second); slices.Max(all) != time.Second || all[len(all)*3/4] != time.Second {
		t.Errorf("with a short grace, the leeways are %v", all)
	}
	if all := leeways(t, 10*time.Second); slices.Min(all) != time.Second || slices.Max(all) != time.Second {
		t.Errorf("with a long grace, the leeways are %v", all)
	}
}

func TestWithTheDefaultGraceAStallAtASlotsEndIsGivenBackInFull(t *testing.T) {
	const answersAfter, stall = 4500 * time.Millisecond, 900 * time.Millisecond
	grace := mesh.NewSchedule(time.Unix(0, 0), time.Hour).Grace()
	if least := slices.Min(leeways(t, grace)); stall+answersAfter > 5*time.Second+least {
		t.Errorf("with a leeway of %v, an answer that takes 4.5 s is too late", least)
	}
}
