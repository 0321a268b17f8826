package pack

import (
	"bufio"
	"errors"
	"io"
)

// A Writer appends nodes to a new pack. Its first error is kept and returned
// by Finish, so tree code need not check every node.
type Writer struct {
	file    io.WriterAt
	out     *bufio.Writer
	number  int
	size    int64
	scratch []byte
	err     error
}

// NewWriter starts pack number in an empty file.
func NewWriter(file io.WriterAt, number int) *Writer {
	out := bufio.NewWriterSize(io.NewOffsetWriter(file, firstNode), 1<<18)
	return &Writer{file: file, out: out, number: number, size: firstNode}
}

// Add appends a node. It does not keep payload.
func (w *Writer) Add(payload []byte) Ref {
	if len(payload) > MaxNode {
		panic("pack: node too large")
	}
	ref := Ref(w.number)<<offsetBits | Ref(w.size)
	w.scratch = frame(w.scratch[:0], payload)
	w.size += int64(len(w.scratch))
	if w.err == nil && w.size >= 1<<offsetBits {
		w.err = errors.New("a catalog file would pass 64 GiB")
	}
	if w.err == nil {
		_, w.err = w.out.Write(w.scratch)
	}
	return ref
}

// Size returns the length of the pack so far.
func (w *Writer) Size() int64 { return w.size }

// Finish writes the head node and everything still buffered. It does not sync.
func (w *Writer) Finish(head []byte) error {
	if w.err != nil {
		return w.err
	}
	if err := w.out.Flush(); err != nil {
		return err
	}
	start := frame([]byte(tag), head)
	if len(start) > firstNode {
		panic("pack: head too large")
	}
	_, err := w.file.WriteAt(append(start, make([]byte, firstNode-len(start))...), 0)
	return err
}
