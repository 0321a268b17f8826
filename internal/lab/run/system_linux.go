package run

import (
	"errors"
	"os"
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// launch gives a child a timer slack, which it takes from the thread that starts it.
func launch(cmd *exec.Cmd, slack time.Duration) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	setSlack := func(d time.Duration) error { return unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(d), 0, 0, 0) }
	return errors.Join(setSlack(slack), cmd.Start(), setSlack(0)) // 0 is the default
}

func allocate(file *os.File, at, size int64) error {
	return unix.Fallocate(int(file.Fd()), 0, at, size)
}
