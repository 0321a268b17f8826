package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"sync"
)

// File is an item that is open for reading. Each read is routed and verified as by Get. If the archive
// drops the item, it can still be read for as long as its last holders keep it.
// ReadAt and GetRange are safe for concurrent use. Read, Seek and Close are not.
type File struct {
	client *Client
	ctx    context.Context
	close  context.CancelCauseFunc
	item   *heldItem
	size   int64

	offset int64
	stream *io.PipeReader // from offset to the end, or nil
	stop   context.CancelFunc

	streams sync.WaitGroup
}

var errNegativeOffset = errors.New("the offset is negative")

// A readFailure matches all that its cause does, except io.EOF and io.ErrUnexpectedEOF.
// A holder that hangs up gives those, and a caller would take them for the end of the item.
type readFailure struct{ error }

func (e readFailure) Is(target error) bool {
	return target != io.EOF && target != io.ErrUnexpectedEOF && errors.Is(e.error, target)
}

func (e readFailure) As(target any) bool { return errors.As(e.error, target) }

// Open returns an item as an io.ReaderAt and io.ReadSeekCloser, for zip.NewReader,
// http.ServeContent and the like. Its reads fail once ctx has ended.
func (c *Client) Open(ctx context.Context, id ItemID) (*File, error) {
	held := &heldItem{id: id}
	item, err := c.hold(ctx, held)
	if err != nil {
		return nil, err
	}
	f := &File{client: c, item: held, size: int64(item.Size)}
	f.ctx, f.close = context.WithCancelCause(ctx)
	return f, nil
}

// Size returns the item's length in bytes.
func (f *File) Size() int64 { return f.size }

// GetRange is Client.GetRange for this item. Only its own context ends it.
func (f *File) GetRange(ctx context.Context, offset, length uint64, w io.Writer) (*Transfer, error) {
	return f.client.getRange(ctx, f.item, offset, length, w)
}

// ReadAt implements io.ReaderAt. Each call is one GetRange, so ask for large pieces.
func (f *File) ReadAt(p []byte, offset int64) (int, error) {
	switch {
	case f.ctx.Err() != nil:
		return 0, context.Cause(f.ctx)
	case offset < 0:
		return 0, errNegativeOffset
	case offset >= f.size:
		return 0, io.EOF
	}
	into := bytes.NewBuffer(p[:0:len(p)])
	_, err := f.GetRange(f.ctx, uint64(offset), uint64(len(p)), into)
	if err != nil {
		err = readFailure{err}
	} else if into.Len() < len(p) {
		err = io.EOF
	}
	return into.Len(), err
}

// Read implements io.Reader. It reads ahead, until the next Seek. After an error it may be called again.
func (f *File) Read(p []byte) (int, error) {
	switch {
	case f.ctx.Err() != nil:
		return 0, context.Cause(f.ctx)
	case f.offset >= f.size:
		return 0, io.EOF
	case f.stream == nil:
		f.startStream()
	}
	n, err := f.stream.Read(p)
	f.offset += int64(n)
	if err != nil {
		f.endStream()
	}
	return n, err
}

func (f *File) startStream() {
	ctx, stop := context.WithCancel(f.ctx)
	stream, w := io.Pipe()
	f.stream, f.stop = stream, stop
	context.AfterFunc(ctx, func() { w.CloseWithError(context.Cause(ctx)) })
	offset := uint64(f.offset)
	f.streams.Go(func() {
		_, err := f.GetRange(ctx, offset, ToEnd, w)
		if err != nil {
			err = readFailure{err}
		}
		w.CloseWithError(err)
	})
}

func (f *File) endStream() {
	if f.stream != nil {
		f.stop()
		f.stream = nil
	}
}

// Seek implements io.Seeker. It makes no request.
func (f *File) Seek(offset int64, whence int) (int64, error) {
	position := io.NewSectionReader(f, 0, f.size)
	_, _ = position.Seek(f.offset, io.SeekStart) // it is never negative
	to, err := position.Seek(offset, whence)
	if err == nil && to != f.offset {
		f.endStream()
		f.offset = to
	}
	return to, err
}

// Close ends the reads that are under way, and waits for any reading ahead, which may write to the state folder.
func (f *File) Close() error {
	f.close(fs.ErrClosed)
	f.streams.Wait()
	return nil
}
