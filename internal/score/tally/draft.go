package tally

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A Draft adds up reports as they arrive, one auditor at a time, so that a hearing has
// little left to do. It is not safe for concurrent use.
type Draft struct {
	recorder
	authors []author // by seat
}

// author is what a draft has from one auditor.
type author struct {
	read []mesh.Hash // the batches in testimony
	testimony
}

// NewDraft returns an empty draft for a hearing with the same setup.
func NewDraft(setup Setup) *Draft {
	d := &Draft{recorder: newRecorder(setup), authors: make([]author, setup.Seats)}
	for seat := range d.authors {
		d.authors[seat].testimony = d.blank(seat, d.newStock())
	}
	return d
}

// Next returns the slot after that of a seat's last report.
func (d *Draft) Next(seat int) int { return d.authors[seat].next }

// Add takes a seat's report for slot Next or later. All reports name one version of the catalog, and follow the draft's layout.
func (d *Draft) Add(seat int, r *Report) {
	a := &d.authors[seat]
	d.series.Resume(r.Catalog, d.Layout.Total(), a.closed)
	d.add(&a.testimony, r)
	a.read = append(a.read, r.Batch)
}

// Record is s.Record, but starts from what the draft has if reports begin with that.
// The draft must not change for as long as s is in use.
func (d *Draft) Record(s *Hearing, seat int, reports []Report) {
	a := &d.authors[seat]
	if len(a.read) > len(reports) || !slices.EqualFunc(a.read, reports[:len(a.read)], func(id mesh.Hash, r Report) bool { return id == r.Batch }) {
		a.read, a.testimony = nil, d.blank(seat, a.stock.emptied())
	}
	for i := len(a.read); i < len(reports); i++ {
		d.Add(seat, &reports[i])
	}
	s.enter(seat, reports, &a.testimony)
}
