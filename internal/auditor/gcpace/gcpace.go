// Package gcpace sets how far an auditor's heap may grow between garbage collections.
package gcpace

import (
	"context"
	"runtime/debug"
	rtmetrics "runtime/metrics"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// The heap may grow by heapRoom between collections, within these percentages of what
// is live in memory. Much of that is tables, which hold no pointers and cost little to
// mark.
const (
	heapRoom       = 24 << 20
	leastGCPercent = 15
	mostGCPercent  = 50
	heapCheckEvery = time.Second
)

func gcPercent(live uint64) int {
	return int(min(max(100*heapRoom/max(live, 1), leastGCPercent), mostGCPercent))
}

// Run keeps the collector to gcPercent until ctx ends.
func Run(ctx context.Context) {
	live := []rtmetrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for set := 0; ; {
		rtmetrics.Read(live)
		if percent := gcPercent(live[0].Value.Uint64()); percent != set {
			debug.SetGCPercent(percent)
			set = percent
		}
		if !wait.For(ctx, heapCheckEvery) {
			return
		}
	}
}
