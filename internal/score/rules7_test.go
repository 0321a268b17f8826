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
		plain:             "cc12f5395cedca26fc022600a9cdbf9e6104ec2dcaf299feb462a6a5f1c0aab8",
		changing.eventful: "f3c339fa4606749764258c1c0a67db5f191ed52d3ed9430c6d0e67554c9c6dcb",
	} {
		if got := e.last.Root().String(); got != want {
			t.Errorf("the last root is %s, and was %s", got, want)
		}
	}
}
