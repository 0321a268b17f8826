package score

import (
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Layout places providers among the runs of a batch: provider p has the runs
// from Layout[p] up to Layout[p+1].
type Layout []int

// NewLayout lays out providers that have the given numbers of runs.
func NewLayout(providers int, runs func(mesh.ProviderID) int) Layout {
	l := make(Layout, providers+1)
	for p := range providers {
		l[p+1] = l[p] + runs(mesh.ProviderID(p))
	}
	return l
}

// Providers returns how many providers are laid out.
func (l Layout) Providers() int { return len(l) - 1 }

// Total returns the number of runs in a batch.
func (l Layout) Total() int { return l[len(l)-1] }

// Span returns p's first run and how many it has, which is none if p is unknown.
func (l Layout) Span(p mesh.ProviderID) (first, count int) {
	if int(p) >= l.Providers() {
		return l.Total(), 0
	}
	return l[p], l[p+1] - l[p]
}

// Report is one slot's results from one auditor.
type Report struct {
	Slot    mesh.Slot
	Catalog uint64 // the version that its batch names
	Results *batch.Results
	// Layout is the plan that Results follows, or nil for the sheet's own. It is the
	// same for all reports with the same Catalog.
	Layout Layout
	// Ignored, if not nil, names providers for which neither passes nor failures
	// count. It needs a Layout, and like that it follows from Catalog.
	Ignored func(mesh.ProviderID) bool
	// Excused, if not nil, reports whether a failure is not to be held against
	// the provider, as rules 1 and 2 allow. Its run is a position in Results. It is asked only about
	// providers that Sheet.MayExcuse has named.
	Excused func(run, attempt int) bool
}

// A cell is one run's whole epoch: its passes, and whether it ended in failure.
type cell uint8

const cellFailed cell = 1 << 7

var cellMarks = func() (marks [256]mark) {
	for c := range marks {
		marks[c] = Tally{int64(c&^int(cellFailed) + c>>7), int64(c >> 7)}.mark()
	}
	return marks
}()

// A tile is one seat's cells for the runs of one batch.Word.
type tile [tileRuns]cell

const (
	tileRuns = 64
	allRuns  = ^uint64(0)
)

// fill gives every run the same cell.
func (t *tile) fill(c cell) { *t = uniformTiles[c] }

var uniformTiles = func() (tiles [256]tile) {
	for c := range tiles {
		for run := range tileRuns {
			tiles[c][run] = cell(c)
		}
	}
	return tiles
}()

// column counts, over all auditors, special failures of the run at one position.
type column struct{ badData, inContest uint16 }

func (c *column) add(other column) {
	*c = column{c.badData + other.badData, c.inContest + other.inContest}
}

// A sheetRow is one seat's cells.
type sheetRow struct {
	usual cell     // of a run that no batch singled out
	masks []uint64 // by tile: the runs that have a cell of their own
	cells []cell   // those, in order
}

// Sheet is an epoch's reports reduced to a cell for each auditor and run. It
// keeps only the unusual ones, so 17 million usually take 3 MB.
type Sheet struct {
	waits     bool // as in Rules
	layout    Layout
	seats     int
	slots     int
	maxPasses int
	columns   []column // by run
	unusual   []uint64 // by tile: the runs that are unusual for any seat
	excusable []uint64 // by tile

	// By seat.
	rows     []sheetRow
	reported []int    // slots
	work     []uint64 // planned challenges that it made, or that a failure made needless

	attendance
	recorder recorder
}

// NewSheet returns an empty sheet for a roster of seats. A run counts for at
// most slots + extra passes.
func (r Rules) NewSheet(layout Layout, seats, slots, extra int) *Sheet {
	tiles := (layout.Total() + tileRuns - 1) / tileRuns
	s := &Sheet{
		waits: r.Waits, attendance: newAttendance(layout),
		layout: layout, seats: seats, slots: slots, maxPasses: min(slots+extra, batch.MaxPasses),
		columns: make([]column, layout.Total()), unusual: make([]uint64, tiles), excusable: make([]uint64, tiles),
		rows: make([]sheetRow, seats), reported: make([]int, seats), work: make([]uint64, seats),
	}
	masks := make([]uint64, seats*tiles)
	for seat := range s.rows {
		s.rows[seat].masks = masks[seat*tiles:][:tiles]
	}
	s.recorder = recorder{Sheet: s, tiles: make([]tileState, tiles), translations: map[uint64]*translation{}}
	return s
}

// MayExcuse names a provider, before any Record, whose failures may be excused.
func (s *Sheet) MayExcuse(p mesh.ProviderID) {
	first, count := s.layout.Span(p)
	for run := first; run < first+count; run++ {
		s.excusable[run/tileRuns] |= 1 << (run % tileRuns)
	}
}

// Record enters all of one seat's reports, which are for rising slots. It is
// called at most once a seat. Nothing after a run's first failure counts, nor
// do runs that the sheet's layout lacks. It costs a step for each unusual result.
func (s *Sheet) Record(seat int, reports []Report) {
	for i := range reports {
		s.recorder.add(&reports[i])
	}
	s.reported[seat] = len(reports)
	s.recorder.flush(seat)
}
