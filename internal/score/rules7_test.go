package score

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
)

// Rules 7 are frozen. No flag remakes these roots: if one changes, published verdicts no longer recompute.
func TestPromise3VerdictsUnderRules7Recompute(t *testing.T) {
	t.Parallel()
	plain, changing := newEventful(t, 7, 1), turnover{newEventful(t, 7, 2)}
	seen := map[verdict.SectionName]int{}
	for range 300 {
		plain.play()
		changing.play()
		for _, section := range changing.last.Sections {
			seen[section.Name]++
		}
	}
	for _, name := range []verdict.SectionName{
		"absences", "counted jobs", "earned", "seen", verdict.JobHolds, verdict.JobPaySection, verdict.WrongJobs, verdict.ThinSection, verdict.UnavailableSection,
	} {
		if seen[name] < 3 {
			t.Errorf("only %d verdicts show %q", seen[name], name)
		}
	}
	for e, want := range map[*eventful]string{
		plain:             "0548636366eff394e515f8b71cf6dceb3e0774a50c6a14d4ebc8b040be52ea01",
		changing.eventful: "bdba8a4b8caa22fc4b6a0159d0a1cd8703ae0e861be84ac6f6394f5e7b064917",
	} {
		if got := e.last.Root().String(); got != want {
			t.Errorf("the last root is %s, and was %s", got, want)
		}
	}
}
