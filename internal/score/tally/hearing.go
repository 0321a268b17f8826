package tally

import (
	"math/bits"
	"slices"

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
	Batch   mesh.Hash // its ID, which only a Draft needs
	Slot    mesh.Slot
	Catalog uint64 // the version that its batch names
	Results *batch.Results
	Undrawn int // runs that had nothing to ask for
	// Later, if not nil, gives the results of the runs that had failed before, as batch.Body.Later does.
	Later func() (batch.Results, bool)
	// Layout is the plan that Results follows, or nil for the hearing's own. It is the
	// same for all reports with the same Catalog.
	Layout Layout
	// Ignored, if not nil, names providers for which neither passes nor failures
	// count. It needs a Layout, and like that it follows from Catalog.
	Ignored func(mesh.ProviderID) bool
	// Excused, if not nil, reports whether a failure is not to be held against
	// the provider. Its run is a position in Results. It is asked only about
	// providers that Hearing.MayExcuse has named.
	Excused func(run, attempt int) bool
}

// column counts, over all auditors, special failures of the run at one position.
type column struct{ badData, inContest uint16 }

// Setup describes the epoch whose reports are counted.
type Setup struct {
	Layout       Layout
	Seats, Slots int
	Extra        int    // a run counts for at most Slots + Extra passes
	Away         []bool // by seat: the auditors that began the epoch away, or nil for none
	// ContestsInLastSlot counts every failure before the last slot as one of a planned challenge.
	ContestsInLastSlot bool
	// UndrawnAreBreaks ignores Report.Undrawn, as the rules before 6 do.
	UndrawnAreBreaks bool
}

// Hearing is an epoch's reports, as a testimony for each auditor and some sums over them.
type Hearing struct {
	recorder
	attendance
	maxPasses int
	columns   []column // by run
	unusual   plane    // the runs that, for any seat, did not always have the usual result

	// By seat.
	reports     [][]Report
	testimonies []*testimony
	work        []uint64
}

// NewHearing returns an empty hearing.
func NewHearing(setup Setup) *Hearing {
	s := &Hearing{
		recorder:  newRecorder(setup),
		maxPasses: min(setup.Slots+setup.Extra, batch.MaxPasses), columns: make([]column, setup.Layout.Total()),
		testimonies: slices.Repeat([]*testimony{{}}, setup.Seats), work: make([]uint64, setup.Seats),
		reports: make([][]Report, setup.Seats),
	}
	s.attendance, s.unusual = newAttendance(setup.Layout, s.tiles), make(plane, s.tiles)
	return s
}

// Reports returns how many reports a seat made.
func (s *Hearing) Reports(seat int) int { return s.testimonies[seat].reports }

// Work returns, by seat, the planned challenges that it made or that a failure made needless.
func (s *Hearing) Work() []uint64 { return s.work }

// MayExcuse names a provider, before any Record, whose failures may be excused.
func (s *Hearing) MayExcuse(p mesh.ProviderID) {
	first, count := s.Layout.Span(p)
	for run := first; run < first+count; run++ {
		s.excusable.set(s.newStock(), batch.Word{Index: run / tileRuns, Bits: 1 << (run % tileRuns)})
	}
}

// Record enters all of one seat's reports, which are for rising slots. It is
// called at most once a seat. Nothing after a run's first failure counts, nor
// do runs that the hearing's layout lacks. The hearing keeps the reports, for Answers.
func (s *Hearing) Record(seat int, reports []Report) {
	s.series.Reset()
	t := new(s.blank(seat, s.newStock()))
	for i := range reports {
		s.add(t, &reports[i])
	}
	s.enter(seat, reports, t)
}

// enter is Record for reports that are added up already. It does not change t.
func (s *Hearing) enter(seat int, reports []Report, t *testimony) {
	if t.reports == 0 {
		return
	}
	s.reports[seat] = reports
	s.markUnusual(t)
	for tile, runs := range t.badData {
		for ; runs != 0; runs &= runs - 1 {
			s.columns[tile*tileRuns+bits.TrailingZeros64(runs)].badData++
		}
	}
	for tile, runs := range t.inContest {
		for ; runs != 0; runs &= runs - 1 {
			s.columns[tile*tileRuns+bits.TrailingZeros64(runs)].inContest++
		}
	}
	s.testimonies[seat], s.work[seat] = t, uint64(s.attend(t))
}

// markUnusual adds the runs that failed in t, or whose passes are not its usual number.
func (s *Hearing) markUnusual(t *testimony) {
	if t.usual>>len(t.passes) != 0 { // No run has so many.
		for tile := range s.unusual {
			s.unusual[tile] = ^uint64(0)
		}
		return
	}
	for k, passes := range t.passes {
		usual, unusual := -uint64(t.usual>>k&1), s.unusual[:len(passes)]
		for tile, runs := range passes {
			unusual[tile] |= runs ^ usual
		}
	}
	for tile := range t.closed {
		s.unusual[tile] |= t.failed(tile)
	}
}
