package score_test

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// The fourth release settles no held pay in favour of a retired row. This shows only that rules 6 write a row that it misreads.
//
// Known issue (harm): Under rules 6, the fourth release's `rewards` can leave out the held pay of a provider that is leaving, and exits with 0.
// To avoid it: Upgrade the program that runs `rewards`.
func TestKnownBugTheFourthReleasesRewardsMisreadALeaversRow(t *testing.T) {
	m := newPaidMesh(t)
	m.pass(1)
	m.pay()
	m.setRetired(true)
	m.pass(1)
	row, _ := m.pay()
	knownbug.Expect(t, row.Standing == verdict.Retired && row.Share > 0, "a retired row shows a verified pass")
}
