package uptime

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Read returns the present reading, which counts time spent asleep.
func Read() Reading {
	var up unix.Timespec
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || unix.ClockGettime(unix.CLOCK_BOOTTIME, &up) != nil {
		return Reading{}
	}
	return Reading{string(boot), time.Duration(up.Nano())}
}
