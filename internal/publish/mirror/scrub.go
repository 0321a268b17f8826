package mirror

import (
	"maps"
	"slices"
)

const (
	// checksPerPass is how many kept verdicts or changes a gradual pass reads again.
	// With the default epochs and keep, a round then takes about six days.
	checksPerPass = 16
	// leastRound is the fewest passes in a round, since each builds the catalog again.
	leastRound = 24
)

// A scrub decides which kept files a pass reads again. It checks each once in a round.
type scrub struct {
	intact  map[string]bool // what this round has checked, and all that is known to be damaged
	passed  int             // passes in this round
	allowed int             // checks left to this pass
}

// begin starts a pass, and a new round if the last pass ran out of things to check.
func (s *scrub) begin(checks int) {
	if s.allowed > 0 && s.passed >= leastRound {
		maps.DeleteFunc(s.intact, func(_ string, intact bool) bool { return intact })
		s.passed = 0
	}
	s.passed, s.allowed = s.passed+1, checks
}

// turn reports whether this pass is to check name, and counts the check if so.
func (s *scrub) turn(name string) bool {
	if _, checked := s.intact[name]; checked || s.allowed == 0 {
		return false
	}
	s.allowed--
	return true
}

// passes calls check if it is name's turn, and reports whether name is not known to be damaged.
func (s *scrub) passes(name string, check func() error) bool {
	if s.turn(name) {
		s.note(name, check() == nil)
	}
	intact, checked := s.intact[name]
	return intact || !checked
}

func (s *scrub) note(name string, intact bool) { s.intact[name] = intact }

func (s *scrub) knowsOfDamage() bool {
	return slices.Contains(slices.Collect(maps.Values(s.intact)), false)
}
