package run

import (
	"context"
	"time"

	"github.com/prometheus/procfs"

	"github.com/auditmesh/auditmesh/internal/lab/record"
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
