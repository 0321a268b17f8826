package batch

import (
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// From rules 7 on, a run goes on after its first failure. What it meets then decides pay and no standing, so it has a
// field of its own: one result for each run, of the planned challenge alone. It relies on no other batch.
var laterField = wire.Optional(bodyFields, 20, "later results", func(rs Results, w *wire.Writer) { rs.write(w) }, func(r *wire.Reader) Results {
	rs := readResults(r)
	if rs.Ended != 0 {
		r.Failf("later results leave out %d runs", rs.Ended)
	}
	return rs
})

// LaterBytes bounds what SetLater adds to a batch beside the size of its results.
const LaterBytes = 5

// SetLater states what the runs that had failed before met in this slot. Every other run is "not asked" in rs.
func (b *Body) SetLater(rs Results) {
	laterField.Clear(&b.Fields)
	if rs.Challenges() > 0 {
		laterField.Set(&b.Fields, rs)
	}
}

// Later returns those results. It reports false if there are none, or if they are for another number of runs than the batch's.
func (b *Body) Later() (Results, bool) {
	rs, present := laterField.Get(b.Fields)
	return rs, present && rs.Runs == b.Results.Runs
}
