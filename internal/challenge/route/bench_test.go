package route

import (
	"context"
	"log/slog"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// BenchmarkSilentReads measures the memory that a read holds while it waits for a provider that took its connection.
func BenchmarkSilentReads(b *testing.B) {
	const reads = 2000
	listener := must(new(net.ListenConfig).Listen(b.Context(), "tcp", "127.0.0.1:0"))
	defer listener.Close()
	providers := catalogtest.Providers(1)
	providers[0].URL = "http://" + listener.Addr().String()
	version := catalogtest.Found(b, meshtest.New(4), providers, []catalog.Item{{Size: 1, Holders: []catalog.Holder{{}}}}).Version
	view := &audit.View{Catalog: version, Charter: version.Charter()}
	used := func() (m runtime.MemStats) {
		runtime.GC()
		runtime.ReadMemStats(&m)
		return m
	}
	for b.Loop() {
		ctx, stop := context.WithCancel(b.Context())
		router, before := New(&Network{Fetch: fetch.Config{Allow: fetch.Loopback}}, slog.New(slog.DiscardHandler)), used()
		for range reads {
			router.Begin(ctx, []audit.Read{{View: view, Target: batch.Target{Size: 1}.Around(0, 1), Patience: time.Minute}})
		}
		time.Sleep(time.Second)
		after := used()
		b.ReportMetric(float64(after.StackInuse-before.StackInuse)/reads, "stack-B/read")
		b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/reads, "heap-B/read")
		stop()
		router.Close()
	}
}
