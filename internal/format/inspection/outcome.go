package inspection

import (
	"fmt"
	"slices"
)

// An Outcome is what one test saw. It says what happened, and not what follows from that: a cheat can
// choose any of the failures, and an honest provider can meet nearly all of them by chance.
type Outcome uint8

// The outcomes.
const (
	// Void says nothing of the provider. The trouble was the tester's or the witness's, or there was somebody to borrow from.
	Void Outcome = iota
	Passed
	// Borrowed means that it served bytes right after the other holders' pause, which it had not served during it.
	Borrowed
	// Holes means that it serves some parts of the copy, and not others.
	Holes
	// Wrong means that it committed to hashes that are not those of the bytes.
	Wrong
	// Missing means that it says it lacks the copy, or serves another and nothing of this one.
	Missing
	// Slow means that the time ran out while it was giving right answers.
	Slow
	// Refused means that it serves short reads, but refused the order or the long read, or cut that off.
	Refused
	// Capped means that it says its downloads for the month are used up.
	Capped
	// WentDark means that it answered just before the test, and not since.
	WentDark
	// Absent means that it did not answer at all.
	Absent
)

var outcomes = []string{"void", "passed", "borrowed", "holes", "wrong", "missing", "slow", "refused", "capped", "went dark", "absent"}

func (o Outcome) String() string {
	if int(o) >= len(outcomes) {
		return fmt.Sprint("outcome ", uint8(o))
	}
	return outcomes[o]
}

// MarshalText gives the outcome's name.
func (o Outcome) MarshalText() ([]byte, error) { return []byte(o.String()), nil }

// UnmarshalText takes an outcome's name.
func (o *Outcome) UnmarshalText(text []byte) error {
	i := slices.Index(outcomes, string(text))
	if i < 0 {
		return fmt.Errorf("no inspection has the outcome %.40q", text)
	}
	*o = Outcome(i)
	return nil
}
