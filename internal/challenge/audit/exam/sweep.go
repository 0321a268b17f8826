package exam

import (
	"maps"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A sweep reads each copy of a provider once, after a verdict has confirmed a
// loss there. The auditors take every n-th copy each. The next sweep deals them
// out anew, so what liars or absent auditors left is read then.
type sweep struct {
	began mesh.Epoch
	done  uint64 // of this auditor's copies
	// waiting is how many of those have yet to be read.
	waiting int
}

// beginSweeps takes the losses that an epoch's verdict confirmed. A provider that
// has owned up to its own has checked the rest already.
func (x *Examiner) beginSweeps(epoch mesh.Epoch, state *docket.State) {
	for i := range state.Placements {
		if row := &state.Placements[i]; row.Fails() && row.Since == epoch && row.Confirmers > 0 && x.sweeps[row.Provider] == nil {
			x.sweeps[row.Provider] = &sweep{began: epoch}
		}
	}
}

// sweep queues a slot's part of the sweeps: for each provider as many copies as
// it has runs, while they fit the budget and its claims can be decided.
func (x *Examiner) sweep(start time.Time) {
	t, lane := x.now, &x.lane[spareLane]
	at := x.occasion(t)
	providers := slices.Sorted(maps.Keys(x.sweeps))
	x.now.Rand.Shuffle(len(providers), func(i, j int) { providers[i], providers[j] = providers[j], providers[i] })
	spareClaims := x.Agenda.SpareClaims(at)
	for _, p := range providers {
		if x.unreachable(p) || x.Agenda.Swamped(t.Plan, p) || spareClaims(p) <= 0 {
			continue
		}
		s, n := x.sweeps[p], uint64(at.Auditors)
		first := (uint64(at.Seat) + uint64(s.began)*uint64(t.Charter.Roster.Faulty()+1)) % n
		for range max(1, t.Plan.RunsOf(p)) - s.waiting {
			k := first + s.done*n
			if k >= t.Plan.Holdings(p).Placements {
				delete(x.sweeps, p)
				break
			}
			if lane.waiting.Len() >= x.budget/2 {
				return
			}
			s.done++
			held, err := t.Plan.Catalog.Nth(p, t.Plan.Epoch, k)
			if x.Note(err); err == nil { // its end, where a copy that is cut short shows too
				whole := batch.Target{Provider: p, Item: held.Item, Size: held.Size}
				e := x.look(whole.Around(held.Size-1, 1), x.within(start, x.Schedule.SlotLength()/2))
				look := e.begin
				e.yields, e.begin = true, func() { s.waiting--; look() }
				if x.queue(e) {
					s.waiting++
				}
			}
		}
	}
}
