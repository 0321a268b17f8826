package run

import (
	"errors"
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// launch gives an auditor the timer slack that its service has, which a child
// takes from the thread that starts it.
func (p *process) launch(cmd *exec.Cmd) error {
	if p.role != Auditor {
		return cmd.Start()
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	setSlack := func(d time.Duration) error { return unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(d), 0, 0, 0) }
	return errors.Join(setSlack(time.Millisecond), cmd.Start(), setSlack(0)) // 0 is the default
}
