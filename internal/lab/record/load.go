package record

import (
	"context"
	"os"
	"time"

	"github.com/prometheus/procfs"

	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	// SamplePace is the time between two samples of a process's load.
	SamplePace = 10 * time.Second
	// napTime is how long a process sleeps to see how late it wakes.
	napTime = 250 * time.Millisecond
)

// Load is what a process used and suffered since its last sample.
type Load struct {
	Over time.Duration `json:"over_ns"`
	CPU  time.Duration `json:"cpu_ns"`
	// Waited is how long its threads, together, were ready to run and had no core.
	Waited time.Duration `json:"waited_ns"`
	// Stall is the most by which it overslept.
	Stall time.Duration `json:"stall_ns"`
}

// Moment has a process's totals at some time after a cutoff.
type Moment struct {
	At     time.Duration `json:"t"`
	User   time.Duration `json:"u"`
	System time.Duration `json:"s"`
	Waited time.Duration `json:"w"` // as in Load
	// OnDisk says whether one of its threads was then waiting for a disk.
	OnDisk bool `json:"d,omitzero"`
}

// KeepSampling logs this process's load under a name, every SamplePace and when ctx ends.
func (l *Log) KeepSampling(ctx context.Context, name string, who int) {
	var before Load
	for ctx.Err() == nil {
		began, stall := time.Now(), time.Duration(0)
		for time.Since(began) < SamplePace && ctx.Err() == nil {
			due := time.Now().Add(napTime)
			wait.For(ctx, napTime)
			stall = max(stall, time.Since(due))
		}
		now := Load{CPU: CPUTime(), Waited: waitedForCores()}
		l.Add(Entry{Kind: Sampled, Who: who, Note: name, Load: &Load{time.Since(began), now.CPU - before.CPU, max(0, now.Waited-before.Waited), stall}})
		before = now
	}
}

// CPUTime returns the processor time that this process has used, or 0 if the system does not say.
func CPUTime() time.Duration {
	self, err := procfs.Self()
	if err != nil {
		return 0
	}
	stat, _ := self.Stat()
	return time.Duration(stat.CPUTime() * float64(time.Second))
}

func waitedForCores() (sum time.Duration) {
	threads, _ := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		stat, _ := thread.Schedstat() // the thread may have ended
		sum += time.Duration(stat.WaitingNanoseconds)
	}
	return sum
}

// ListenOverflows returns how many connections have found a listen queue full in this network namespace, or 0 if the system does not say.
func ListenOverflows() int {
	self, err := procfs.Self()
	if err != nil {
		return 0
	}
	stat, err := self.Netstat()
	if err != nil {
		return 0
	}
	return overflows(stat.TcpExt)
}

// overflows counts both of a listener's queues. A machine that answers too late for any handshake to end fills only that of half-open connections.
func overflows(tcp procfs.TcpExt) (n int) {
	for _, count := range []*float64{tcp.ListenOverflows, tcp.TCPReqQFullDoCookies, tcp.TCPReqQFullDrop} {
		if count != nil {
			n += int(*count)
		}
	}
	return n
}
