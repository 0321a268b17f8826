package auditor

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

// inVirtualTime is set while virtual runs a test. Such tests run one at a time.
var inVirtualTime atomic.Bool

// virtual runs a test of a cluster in virtual time, on a network in memory. The
// machine's load then changes how long the test takes, but not its result.
func virtual(t *testing.T, test func(*testing.T)) {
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

// virtualAndReal also runs the test in real time, on sockets. Only that can show
// a fault in the use of sockets, or a daemon too slow for its clock.
func virtualAndReal(t *testing.T, test func(*testing.T)) {
	t.Run("virtual", func(t *testing.T) { virtual(t, test) })
	t.Run("real", func(t *testing.T) {
		if testing.Short() {
			t.Skip("real time needs an idle machine")
		}
		test(t)
	})
}
