package main

import (
	"fmt"
	"time"

	"github.com/prometheus/procfs"

	"github.com/auditmesh/auditmesh/internal/auditor"
)

// A line is what the subject's network had carried at some moment.
type line struct {
	at time.Time
	auditor.Traffic
	// loopback counts both directions, with the packets' headers. It is all the subject's
	// if nothing else runs in the network namespace.
	loopback uint64
}

func readLine(self procfs.Proc, t auditor.Traffic) line {
	devices, _ := self.NetDev()
	return line{time.Now(), t, devices["lo"].RxBytes}
}

// since describes the mean rates since an earlier reading.
func (l line) since(old line) string {
	rate := func(now, before uint64) float64 { return float64(now-before) * 8 / 1e6 / l.at.Sub(old.at).Seconds() }
	return fmt.Sprintf("Mbit/s in and out: providers %.1f and %.1f, peers %.1f and %.1f; loopback %.1f",
		rate(l.Providers.Received, old.Providers.Received), rate(l.Providers.Sent, old.Providers.Sent),
		rate(l.Peers.Received, old.Peers.Received), rate(l.Peers.Sent, old.Peers.Sent), rate(l.loopback, old.loopback))
}
