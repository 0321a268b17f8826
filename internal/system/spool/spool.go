// Package spool holds a stream of unknown length until it is read back.
package spool

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// InMemory is the most that a Buffer holds in memory.
const InMemory = 1 << 20

// Buffer keeps what is written to it in memory, or in a nameless file once that is over InMemory.
// The zero value is ready, and must be closed. It is safe for concurrent use.
type Buffer struct {
	// Dir is where the file goes. Empty means the system's folder for temporary files.
	Dir string
	// MinFree is the space that the file must leave on its disk.
	MinFree uint64

	mu      sync.Mutex
	pending []byte // not yet in the file
	file    *os.File
	size    int64
	failed  error
}

// Write adds p. After one failure all writes fail.
func (b *Buffer) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch {
	case b.failed != nil:
	case len(b.pending)+len(p) <= InMemory:
		b.pending = append(b.pending, p...)
	default:
		b.failed = b.flush(p)
	}
	if b.failed != nil {
		return 0, b.failed
	}
	b.size += int64(len(p))
	return len(p), nil
}

// flush writes what is pending to the file, and then more.
func (b *Buffer) flush(more []byte) error {
	dir := cmp.Or(b.Dir, os.TempDir())
	free, err := durable.FreeBytes(dir)
	if err != nil {
		return fmt.Errorf("%s: %w", dir, err)
	}
	if free < b.MinFree+uint64(len(b.pending)+len(more)) {
		return fmt.Errorf("the disk of %s has only %d bytes free", dir, free)
	}
	if b.file == nil {
		if b.file, err = durable.Nameless(dir); err != nil {
			return err
		}
	}
	if _, err := b.file.Write(b.pending); err != nil {
		return err
	}
	b.pending = b.pending[:0]
	_, err = b.file.Write(more)
	return err
}

// Contents returns all that was written, or why a write failed. It can be read until the next Write or Close.
func (b *Buffer) Contents() (*io.SectionReader, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.failed == nil && b.file != nil {
		b.failed = b.flush(nil)
	}
	switch {
	case b.failed != nil:
		return nil, b.failed
	case b.file == nil:
		return io.NewSectionReader(bytes.NewReader(b.pending), 0, b.size), nil
	}
	return io.NewSectionReader(b.file, 0, b.size), nil
}

// Close frees the file's space.
func (b *Buffer) Close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.file != nil {
		_ = b.file.Close() // its bytes are no longer wanted
	}
	b.file, b.pending, b.failed = nil, nil, os.ErrClosed
}
