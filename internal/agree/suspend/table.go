package suspend

import (
	"iter"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A Stage is one step from an auditor's own reads to the list that it would propose.
type Stage uint8

// The stages. Each of the last three is counted from all auditors' reports of the one before.
const (
	Finding      Stage = iota // what its own reads show
	Tally                     // what half of the auditors have found
	Confirmation              // what a quorum has tallied
	Choice                    // what it would propose
)

// An Opinion is what one auditor says of one provider: a reason for each stage, in two bits.
type Opinion uint8

// At returns the reason for one stage.
func (o Opinion) At(s Stage) bulletin.Reason { return bulletin.Reason(o >> (2 * s) & 3) }

// With returns o with the reason for one stage replaced.
func (o Opinion) With(s Stage, r bulletin.Reason) Opinion {
	return o&^(3<<(2*s)) | Opinion(r)<<(2*s)
}

// table has a row for each provider that anybody has an opinion of.
type table struct {
	rows  []*row // by provider
	seats int
	// differences counts the providers for which this auditor's choice is not the newest bulletin's.
	differences int
}

// row is all that is known of one provider.
type row struct {
	provider mesh.ProviderID
	counts   [Choice + 1][4]uint16 // by stage and reason
	opinions []Opinion             // by seat
	// left has the reasons that each seat has given up: since the last sweep,
	// and between the two sweeps before. Either is nil if there are none.
	left [2][]leftReasons

	found   bulletin.Reason // by this auditor
	queued  bool            // for the next report
	differs bool            // it counts in table.differences

	listed bulletin.Reason // in the newest bulletin
}

// reasons is a set of reasons.
type reasons uint8

func only(r bulletin.Reason) reasons { return 1 << r }

// leftReasons is two sets: of tallies in the low four bits, and of confirmations in the high four.
type leftReasons uint8

func (t *table) grow(providers int) {
	if more := providers - len(t.rows); more > 0 {
		t.rows = append(t.rows, make([]*row, more)...)
	}
}

// row returns a provider's row, and makes it if there is none.
func (t *table) row(p mesh.ProviderID) *row {
	if t.grow(int(p) + 1); t.rows[p] == nil {
		t.rows[p] = &row{provider: p}
		t.rows[p].reset(t.seats)
	}
	return t.rows[p]
}

// all yields the rows in rising order of provider.
func (t *table) all() iter.Seq[*row] {
	return func(yield func(*row) bool) {
		for _, r := range t.rows {
			if r != nil && !yield(r) {
				return
			}
		}
	}
}

// beside yields every row with the reason that a list gives it. It makes the rows that the entries lack.
func (t *table) beside(entries []bulletin.Entry) iter.Seq2[*row, bulletin.Reason] {
	for _, e := range entries {
		t.row(e.Provider)
	}
	return func(yield func(*row, bulletin.Reason) bool) {
		for r := range t.all() {
			reason := bulletin.Unlisted
			if len(entries) > 0 && entries[0].Provider == r.provider {
				reason, entries = entries[0].Reason, entries[1:]
			}
			if !yield(r, reason) {
				return
			}
		}
	}
}

// reseat moves opinions to a new roster. Former has each new seat's old one, or -1.
func (t *table) reseat(former []int) {
	t.seats = len(former)
	for r := range t.all() {
		old := r.opinions
		r.reset(t.seats)
		for seat, was := range former {
			if was >= 0 {
				r.set(seat, old[was])
			}
		}
	}
}

// sweep forgets the older half of what seats have given up, and drops the rows that say nothing.
func (t *table) sweep() {
	for r := range t.all() {
		r.left = [2][]leftReasons{nil, r.left[0]}
		if r.empty() {
			t.rows[r.provider] = nil
		}
	}
}

func (r *row) empty() bool {
	if r.left[1] != nil || r.queued || r.differs || r.found.Listed() || r.listed.Listed() {
		return false
	}
	for s := range Choice + 1 {
		if r.anyAt(s) {
			return false
		}
	}
	return true
}

// anyAt reports whether any seat lists the provider at a stage.
func (r *row) anyAt(s Stage) bool { return int(r.counts[s][bulletin.Unlisted]) < len(r.opinions) }

// choiceOf returns a seat's choice. It reads the seat's own entry, which is seldom in the cache, only if seats differ.
func (r *row) choiceOf(seat int) bulletin.Reason {
	for reason, count := range r.counts[Choice] {
		if int(count) == len(r.opinions) {
			return bulletin.Reason(reason)
		}
	}
	return r.opinions[seat].At(Choice)
}

func (r *row) reset(seats int) {
	r.opinions, r.left = make([]Opinion, seats), [2][]leftReasons{}
	for s := range r.counts {
		r.counts[s] = [4]uint16{bulletin.Unlisted: uint16(seats)}
	}
}

// set replaces a seat's opinion, as if it had always been so.
func (r *row) set(seat int, o Opinion) {
	for s := range Choice + 1 {
		r.counts[s][r.opinions[seat].At(s)]--
		r.counts[s][o.At(s)]++
	}
	r.opinions[seat] = o
}

// change replaces a seat's opinion, and remembers what it gave up.
func (r *row) change(seat int, o Opinion) {
	var left leftReasons
	for i, s := range [...]Stage{Tally, Confirmation} {
		if was := r.opinions[seat].At(s); was != o.At(s) {
			left |= leftReasons(only(was)) << (4 * i)
		}
	}
	if left != 0 {
		if r.left[0] == nil {
			r.left[0] = make([]leftReasons, len(r.opinions))
		}
		r.left[0][seat] |= left
	}
	r.set(seat, o)
}

// givenUp returns the tallies and the confirmations that a seat has recently given up.
func (r *row) givenUp(seat int) (tallies, confirmations reasons) {
	var left leftReasons
	for _, half := range r.left {
		if half != nil {
			left |= half[seat]
		}
	}
	return reasons(left & 15), reasons(left >> 4)
}
