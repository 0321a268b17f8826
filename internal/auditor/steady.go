package auditor

import (
	"context"
	"path/filepath"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditmesh/auditmesh/internal/agree/replica"
	"github.com/auditmesh/auditmesh/internal/format/uptime"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	// steadyFile holds the steady clock, so that a restart under a wrong clock does not confirm that one.
	steadyFile = "clock"
	// steadyDrift is how far the stored clock may be off. It is well under the smallest step that is doubted.
	steadyDrift = 250 * time.Millisecond
)

// loadSteady takes over the steady clock of an earlier process, unless the machine has rebooted since.
func (n *node) loadSteady() {
	durable.RemoveStale(n.cfg.DataDir, "."+steadyFile+"*", 0)
	steady := replica.SteadyAt(n.schedule, n.now(), uptime.Load(filepath.Join(n.cfg.DataDir, steadyFile), n.seams.Uptime()))
	n.vouched = replica.Vouched{Steady: steady}
	n.clock.steady.Store(&steady)
}

// keepSteady stores the steady clock whenever it has moved against the machine's uptime.
func (n *node) keepSteady(ctx context.Context) {
	var stored time.Time // as of the boot
	seldom := rate.Sometimes{Interval: time.Hour}
	for wait.For(ctx, watchEvery) {
		t, set := n.clock.steady.Load().Confirmed(n.now())
		at := n.seams.Uptime()
		if !set || at.Boot == "" || t.Add(-at.Up).Sub(stored).Abs() <= steadyDrift {
			continue
		}
		if err := uptime.Save(filepath.Join(n.cfg.DataDir, steadyFile), at, t); err != nil {
			seldom.Do(func() { n.log.Warn("cannot store the time, so a restart may go by the system's clock", "error", err) })
		} else {
			stored = t.Add(-at.Up)
		}
	}
}
