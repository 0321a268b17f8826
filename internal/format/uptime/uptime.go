// Package uptime carries a time across restarts of a process by the machine's uptime, which no step of its clock moves.
package uptime

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh/wire"
	"github.com/auditmesh/auditmesh/internal/system/original"
)

const (
	formatVersion = 1
	maxBootBytes  = 256
)

// Reading is one look at the uptime.
type Reading struct {
	Boot string // differs for each boot of each machine; empty if the system does not say
	Up   time.Duration
}

// Save stores that the time was t at a reading.
func Save(path string, at Reading, t time.Time) error {
	var w wire.Writer
	w.Uint(formatVersion)
	w.Bytes([]byte(at.Boot))
	w.Uint(uint64(t.Add(-at.Up).UnixMilli()))
	return original.Write(path, w.Buf)
}

// Load carries the stored time forward to a reading. It returns zero after a reboot, or if the file cannot be read.
func Load(path string, at Reading) time.Time {
	data, _, err := original.Read(path)
	r := wire.NewReader(path, data)
	r.Version(formatVersion)
	boot, booted := string(r.Bytes(maxBootBytes)), time.UnixMilli(int64(r.Uint()))
	if err != nil || r.Close() != nil || boot == "" || boot != at.Boot {
		return time.Time{}
	}
	return booted.Add(at.Up)
}
