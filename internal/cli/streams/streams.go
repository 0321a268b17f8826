// Package streams opens a command's input, output and log. A blocked pipe does not keep an interrupt from
// ending a command, and a slow reader of the log does not stop a service.
package streams

import (
	"context"
	"io"
	"os"
	"sync"
	"time"
)

const (
	// partingTime is how long in all a stream may keep an interrupted command waiting.
	// One that is being read thus still gets the command's last words.
	partingTime = time.Second
	// streamChunk bounds the copy that a stream's system call works on. The call
	// may be left behind, and must then not touch its caller's memory.
	streamChunk = 1 << 20
)

// An interruptibleWriter gives up, for good, on a stream that blocks after ctx has ended.
// It is safe for concurrent use.
type interruptibleWriter struct {
	ctx context.Context
	w   io.Writer

	mu       sync.Mutex
	chunk    []byte
	patience time.Duration
}

// NewInterruptibleWriter returns a writer to w that gives up a blocked write soon after ctx ends.
func NewInterruptibleWriter(ctx context.Context, w io.Writer) io.Writer {
	return &interruptibleWriter{ctx: ctx, w: w, patience: partingTime}
}

func (s *interruptibleWriter) Write(data []byte) (written int, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for written < len(data) && err == nil {
		var n int
		n, err = s.writeChunk(data[written:min(written+streamChunk, len(data))])
		written += n
	}
	return written, err
}

func (s *interruptibleWriter) writeChunk(data []byte) (int, error) {
	if s.patience <= 0 {
		return 0, s.ctx.Err()
	}
	s.chunk = append(s.chunk[:0], data...)
	var n int
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		n, err = s.w.Write(s.chunk)
	}()
	select {
	case <-done:
		return n, err
	case <-s.ctx.Done():
	}
	defer func(began time.Time) { s.patience -= time.Since(began) }(time.Now())
	select {
	case <-done:
		return n, err
	case <-time.After(s.patience):
		return 0, s.ctx.Err()
	}
}

// An interruptibleReader fails once ctx has ended, even while its stream is silent.
type interruptibleReader struct {
	ctx   context.Context
	r     io.Reader
	chunk []byte
}

// NewInterruptibleReader returns a reader of r whose reads end when ctx does.
func NewInterruptibleReader(ctx context.Context, r io.Reader) io.Reader {
	return &interruptibleReader{ctx: ctx, r: r}
}

func (s *interruptibleReader) Read(buf []byte) (int, error) {
	if err := s.ctx.Err(); err != nil {
		return 0, err
	}
	if s.chunk == nil {
		s.chunk = make([]byte, streamChunk)
	}
	var n int
	err := unlessInterrupted(s.ctx, func() (err error) {
		n, err = s.r.Read(s.chunk[:min(len(buf), streamChunk)])
		return err
	})
	if s.ctx.Err() != nil {
		return 0, s.ctx.Err()
	}
	return copy(buf, s.chunk[:n]), err
}

// OpenInput opens a file that the user named for reading. It may be a pipe, whose opening blocks too.
func OpenInput(ctx context.Context, path string) (io.ReadCloser, error) {
	var file *os.File
	if err := unlessInterrupted(ctx, func() (err error) { file, err = os.Open(path); return err }); err != nil {
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{&interruptibleReader{ctx: ctx, r: file}, file}, nil
}
