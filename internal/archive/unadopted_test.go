package archive

import (
	"testing"
	"time"
)

func TestReleaseCountsOnNoAssignmentThatTheVerdictHasNotAdopted(t *testing.T) {
	f := newFixture(t, 2)
	ids := f.importFiles(1)
	must(f.Place(t.Context(), 1, f.how))
	g := must(f.Found(Founding{Name: "m"}))
	adopted := f.Store.Head().Seq
	due := must(f.Assign("p1", ids))
	f.Now = func() time.Time { return g.Schedule.Start(due + 2) }
	by := func(adopted uint64) *Health {
		return NewHealth(due+1, nil, nil, must(f.WithUnadopted(nil, due+1, adopted)))
	}
	wantError(t, f.Release("p0", ids, by(adopted), false), "only finished copy")
	check(t, f.Release("p0", ids, by(f.Store.Head().Seq), false))
}
