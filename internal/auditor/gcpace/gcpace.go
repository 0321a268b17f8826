// Package gcpace sets how far an auditor's heap may grow between garbage collections.
package gcpace

import (
	"context"
	"runtime/debug"
	rtmetrics "runtime/metrics"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/spill"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// The heap may grow by heapRoom between collections, within these percentages of what
// is live in memory. Much of that is tables, which hold no pointers and cost little to
// mark. What is spilled to files earns no garbage on top.
const (
	heapRoom       = 24 << 20
	leastGCPercent = 15
	mostGCPercent  = 50
	heapCheckEvery = time.Second
)

// gcPercent takes the live bytes, of which some are spilled.
func gcPercent(live, spilled uint64) int {
	inMemory := max(live-min(spilled, live), 1)
	percent := min(max(100*heapRoom/inMemory, leastGCPercent), mostGCPercent)
	return int(max(percent*inMemory/max(live, 1), 1))
}

// Run keeps the collector to gcPercent until ctx ends.
func Run(ctx context.Context) {
	live := []rtmetrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for set := 0; ; {
		rtmetrics.Read(live)
		if percent := gcPercent(live[0].Value.Uint64(), spill.Bytes()); percent != set {
			debug.SetGCPercent(percent)
			set = percent
		}
		if !wait.For(ctx, heapCheckEvery) {
			return
		}
	}
}
