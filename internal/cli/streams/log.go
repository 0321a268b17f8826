package streams

import (
	"io"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/cli/display"
)

const (
	// queuedLines is how far a log's reader may fall behind before lines are dropped.
	queuedLines = 4096
	// flushPatience is how long a service waits for that reader as it ends.
	flushPatience = time.Second
)

// A serviceLog keeps a service running whatever the reader of its log does.
type serviceLog struct {
	lines   chan []byte // nil asks for flushed
	flushed chan struct{}
	dropped atomic.Uint64
}

// StartLog returns a service's logger, which writes to out through a handler. Call flush as the service ends.
func StartLog[H slog.Handler](out io.Writer, handler func(io.Writer, *slog.HandlerOptions) H, options *slog.HandlerOptions) (log *slog.Logger, flush func()) {
	OutliveReaders()
	l := &serviceLog{lines: make(chan []byte, queuedLines), flushed: make(chan struct{})}
	logger := slog.New(handler(l, options))
	go func() {
		defer close(l.flushed)
		for line := <-l.lines; line != nil; line = <-l.lines {
			_, _ = out.Write(line) // there is nowhere to say that it failed
			if len(l.lines) == 0 && l.dropped.Load() > 0 {
				logger.Warn("the log's reader fell behind, and lines were dropped", "lines", l.dropped.Swap(0))
			}
		}
	}()
	return logger, l.flush
}

// StartTextLog is StartLog for a service that logs text to standard error, or JSON with --json.
func StartTextLog(cmd *cobra.Command) (log *slog.Logger, flush func()) {
	if display.WantsJSON(cmd) {
		return StartLog(cmd.ErrOrStderr(), slog.NewJSONHandler, nil)
	}
	return StartLog(cmd.ErrOrStderr(), slog.NewTextHandler, nil)
}

func (l *serviceLog) Write(line []byte) (int, error) {
	select {
	case l.lines <- slices.Clone(line):
	default:
		l.dropped.Add(1)
	}
	return len(line), nil
}

// flush waits a little for the lines so far, and ends the log.
func (l *serviceLog) flush() {
	late := time.After(flushPatience)
	select {
	case l.lines <- nil:
	case <-late:
		return
	}
	select {
	case <-l.flushed:
	case <-late:
	}
}
