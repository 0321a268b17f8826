package audit

import (
	"fmt"
	"runtime/debug"
)

// A Crash is a panic in auditing. All auditors hear the same batches, so one that ended
// the process could stop verdicts too. A Runner survives it, since it keeps nothing that
// it cannot work out again. Agreement, scoring and storage must not be run under Guard.
type Crash struct {
	Cause any
	Stack []byte
}

func (c *Crash) Error() string { return fmt.Sprint("a fault in this program: ", c.Cause) }

// Guard calls work, and returns its panic or nil. To pass one on to another
// goroutine's Guard, panic with it there.
func Guard(work func()) (crash *Crash) {
	defer func() {
		if cause := recover(); cause != nil {
			if crash, _ = cause.(*Crash); crash == nil {
				crash = &Crash{cause, debug.Stack()}
			}
		}
	}()
	work()
	return nil
}
