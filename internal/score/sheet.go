package score

import (
	"github.com/auditmesh/auditmesh/internal/exchange/batch"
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
	// Excused, if not nil, reports whether a failure is not to be held against
	// the provider. Its run is a position in Results.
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

// A tile is one seat's cells for consecutive runs. All seats' tiles for those
// runs lie together, so both a seat and a run can be walked within the cache.
type tile [tileRuns]cell

const tileRuns = 64

// column counts, over all auditors, how the run at one position failed. It
// holds three counts of 16 bits, so that one addition updates them.
type column uint64

const (
	silence column = 1 << (16 * iota)
	badData
	inContest
)

func (c column) count(of column) uint64 { return uint64(uint16(c / of)) }

// Sheet is an epoch's reports reduced to a byte for each auditor and run, which
// is 17 MB at 300 auditors and 58,000 runs.
type Sheet struct {
	layout    Layout
	seats     int
	slots     int
	maxPasses int
	tiles     []tile   // by run/tileRuns, then by seat
	columns   []column // by run
	unusual   []bool   // by run: some batch does not give it its usual result

	// By seat.
	reported []int    // slots
	work     []uint64 // planned challenges that it made, or that a failure made needless

	recorder recorder
	scratch  []mark
}

// NewSheet returns an empty sheet for a roster of seats. A run counts for at
// most slots + extra passes.
func NewSheet(layout Layout, seats, slots, extra int) *Sheet {
	runs := layout.Total()
	s := &Sheet{
		layout: layout, seats: seats, slots: slots, maxPasses: min(slots+extra, batch.MaxPasses),
		tiles: make([]tile, (runs+tileRuns-1)/tileRuns*seats), columns: make([]column, runs), unusual: make([]bool, runs),
		reported: make([]int, seats), work: make([]uint64, seats),
		scratch: make([]mark, seats),
	}
	s.recorder = recorder{Sheet: s, runs: make([]runState, runs), translations: map[uint64]*translation{}}
	return s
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

// marks fills dst with what each seat saw in some runs.
func (s *Sheet) marks(dst []mark, first, count int) {
	clear(dst)
	for run := first; run < first+count; run++ {
		tiles, at := s.tiles[run/tileRuns*s.seats:][:len(dst)], uint(run)%tileRuns
		for seat := range dst {
			dst[seat] += cellMarks[tiles[seat][at]]
		}
	}
}
