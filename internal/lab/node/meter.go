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
	"github.com/auditmesh/auditmesh/internal/system/wait"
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
	return &record.Cost{
		CPU: record.CPUTime(), SentBytes: t.Peers.Sent + t.Providers.Sent,
		Started: m.started, MemoryBytes: m.peak.Load(), Reads: maps.Collect(counts.Reads.All), Voided: counts.Voided,
		PeerBytes: t.Peers.Received, ProviderBytes: t.Providers.Received, ClientBytes: t.Clients.Sent,
	}
}

// keepLoggingCosts logs the auditor's totals at each multiple of record.SamplePace from the run's beginning.
func (n *node) keepLoggingCosts(ctx context.Context) {
	for due := n.Begins(); wait.Until(ctx, due); due = due.Add(record.SamplePace) {
		if h := n.handle.Load(); h != nil {
			n.log.Add(record.Entry{Kind: record.Spent, Who: int(n.id), Cost: n.meter.cost((*h).Traffic(), (*h).Audit())})
		}
	}
}
