package auditor

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

// inVirtualTime is set while virtual runs a test. Such tests run one at a time.
var inVirtualTime atomic.Bool

// virtual runs a test of a cluster in virtual time, on a network in memory. The
// machine's load then changes how long the test takes, but not its result.
// Under TestInRealTime it runs the test as it is.
func virtual(t *testing.T, test func(*testing.T)) {
	if strings.HasPrefix(t.Name(), "TestInRealTime/") {
		t.Parallel()
		test(t)
		return
	}
	inVirtualTime.Store(true)
	defer inVirtualTime.Store(false)
	skipped := false
	bubble.Test(t, func(t *testing.T) {
		t.Cleanup(func() {
			skipped = t.Skipped()
			time.Sleep(time.Hour) // lets idle connections and timers end
		})
		test(t)
	})
	if skipped {
		t.SkipNow() // synctest reports a skipped test as passed
	}
}

// TestInRealTime repeats a few tests in real time, on sockets. Only that can show
// a fault in the use of sockets, or a daemon too slow for its clock.
func TestInRealTime(t *testing.T) {
	if testing.Short() {
		t.Skip("real time needs an idle machine")
	}
	t.Run("a stop of the whole mesh", TestAcknowledgedMeansIncludedAcrossAStopOfTheWholeMesh)
	t.Run("an empty disk", TestAnEmptyDiskCatchesUpAndThenServesHistory)
	t.Run("a change of roster", TestTheRosterChangesWhileTheMeshRuns)
	t.Run("a full uplink", TestAFullUplinkBlamesNoProvider)
}
