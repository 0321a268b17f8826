package run

import (
	"cmp"
	"context"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"

	history "github.com/auditmesh/auditmesh/history/record"
	"github.com/auditmesh/auditmesh/internal/lab/record"
	"github.com/auditmesh/auditmesh/internal/lab/rig"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// logLoad logs, for each epoch, the share of this machine's processors that was
// busy or withheld by its host, under the role of its first process.
func (s *supervisor) logLoad(ctx context.Context) error {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	schedule := s.world.Schedule
	epoch, _, _ := schedule.At(time.Now())
	var idleBefore, allBefore float64
	for ; wait.Until(ctx, schedule.Start(epoch+1)); epoch++ {
		stat, err := proc.Stat()
		if err != nil {
			return err
		}
		c := stat.CPUTotal
		idle := c.Idle + c.Iowait
		all := idle + c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Steal
		if allBefore > 0 && all > allBefore {
			busy := 100 - 100*(idle-idleBefore)/(all-allBefore)
			s.log.Add(record.Entry{Kind: record.Busy, Epoch: epoch, Note: string(s.processes[0].role), Count: int(busy)})
		}
		idleBefore, allBefore = idle, all
	}
	return nil
}

// logOverflows logs the connections that found a listen queue full, anywhere in this network namespace.
func (s *supervisor) logOverflows(ctx context.Context) error {
	for before := record.ListenOverflows(); ctx.Err() == nil; {
		wait.For(ctx, time.Second)
		if now := record.ListenOverflows(); now > before {
			s.log.Add(record.Entry{Kind: record.Overflowed, Note: cmp.Or(s.Plan.Self, "this machine"), Count: now - before})
			before = now
		}
	}
	return nil
}

const gaugePace = 2 * history.Tick

// gauge returns the task that records the memory and the disk of the machine's auditors.
func (s *supervisor) gauge(pace time.Duration) rig.Task {
	return func(ctx context.Context) error {
		for wait.For(ctx, pace) {
			for _, p := range s.processes {
				if p.role == Auditor {
					s.gaugeAuditor(p)
				}
			}
		}
		return nil
	}
}

func (s *supervisor) gaugeAuditor(p *process) {
	proc, err := procfs.NewProc(p.pid())
	if err != nil {
		return // it is down
	}
	status, err := proc.NewStatus()
	if err != nil {
		return
	}
	g := history.Gauge{Memory: int(status.RssAnon)}
	_ = filepath.Walk(p.data, func(_ string, info fs.FileInfo, err error) error {
		if err == nil { // files come and go
			g.Disk += int(info.Size())
		}
		return nil
	})
	s.history.Write(history.Event{Machine: p.index, Gauge: &g})
}
