package node

import (
	"context"
	"maps"
	"os"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/auditmesh/auditmesh/internal/auditor"
	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/lab/record"
)

// meter measures this process. The kernel's own peak includes the mapped
// catalog, so anonymous memory is sampled instead.
type meter struct {
	started time.Time
	peak    atomic.Uint64
}

func startMeter(ctx context.Context) *meter {
	m := &meter{started: time.Now()}
	go func() {
		self, err := procfs.Self()
		for ticks := time.Tick(250 * time.Millisecond); err == nil && ctx.Err() == nil; <-ticks {
			pages, _ := self.Statm()
			m.peak.Store(max(m.peak.Load(), (pages.Resident-pages.Shared)*uint64(os.Getpagesize())))
		}
	}()
	return m
}

func (m *meter) cost(t auditor.Traffic, counts audit.Stats) *record.Cost {
	c := &record.Cost{
		Started: m.started, MemoryBytes: m.peak.Load(), Reads: maps.Collect(counts.Reads.All), Voided: counts.Voided,
		PeerBytes: t.Peers.Received, ProviderBytes: t.Providers.Received, ClientBytes: t.Clients.Sent,
	}
	if self, err := procfs.Self(); err == nil {
		stat, _ := self.Stat()
		c.CPU = time.Duration(stat.CPUTime() * float64(time.Second))
	}
	return c
}
