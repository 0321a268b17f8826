package streams

import (
	"context"
	"os"
	"os/signal"
	"syscall"
)

// Interruptible returns a context that ends when the user, the system or the loss of
// the terminal asks the command to stop. Under nohup the last stays ignored.
func Interruptible() (context.Context, context.CancelFunc) {
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) {
		signals = append(signals, syscall.SIGHUP)
	}
	return signal.NotifyContext(context.Background(), signals...)
}

// unlessInterrupted returns when call does or ctx ends. It is for system calls that
// nothing can cancel, and leaves them behind for the process's exit to end.
func unlessInterrupted(ctx context.Context, call func() error) error {
	done := make(chan error, 1)
	go func() { done <- call() }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// OutliveReaders keeps a service running once the reader of its log has gone. Go
// would otherwise end it at its next line, even if SIGPIPE was ignored at the start.
func OutliveReaders() { signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) }
