package auditor

import (
	"context"
	"runtime/debug"
	rtmetrics "runtime/metrics"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// The heap may grow by heapRoom between collections, within these percentages of
// what is live. Most of it is batches and tables, which hold no pointers and cost
// little to mark. So what liars make an auditor hold earns no garbage on top.
const (
	heapRoom       = 32 << 20
	leastGCPercent = 15
	mostGCPercent  = 50
	heapCheckEvery = time.Second
)

func gcPercent(live uint64) int {
	return int(min(max(100*heapRoom/max(live, 1), leastGCPercent), mostGCPercent))
}

// paceCollector keeps the collector to gcPercent until ctx ends.
func paceCollector(ctx context.Context) {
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
