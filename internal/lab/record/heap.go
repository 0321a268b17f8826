package record

import (
	"bytes"
	"context"
	"os"
	"runtime"
	"runtime/metrics"
	"runtime/pprof"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// HeapPeaks keeps a profile of the heap at its largest, until ctx ends. It rewrites
// the file whenever a collection leaves a fiftieth more than any before.
func HeapPeaks(ctx context.Context, file string) {
	runtime.MemProfileRate = 32 << 10
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for peak := uint64(0); wait.For(ctx, 50*time.Millisecond); {
		if metrics.Read(live); live[0].Value.Uint64() > peak+peak/50 {
			peak = live[0].Value.Uint64()
			runtime.GC() // a profile lags by one collection
			var heap bytes.Buffer
			_ = pprof.WriteHeapProfile(&heap)
			_ = os.WriteFile(file, heap.Bytes(), 0o644)
		}
	}
}
