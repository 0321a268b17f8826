package encrypted

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"filippo.io/age"
)

// The sizes in an age file's payload, which follows its header and nonce.
const (
	chunkSize       = 64 << 10
	tagSize         = 16
	storedChunkSize = chunkSize + tagSize
	// maxStart bounds the header and the nonce.
	maxStart = 64 << 10
)

// ErrWrongKey means that an item's bytes were read, and that its Ref does not open them.
var ErrWrongKey = errors.New("its key does not decrypt it")

// A RangeFunc writes a range of an item, verified, to w.
type RangeFunc func(ctx context.Context, offset, length uint64, w io.Writer) error

// A File reads ranges of the bytes that an item has encrypted. It is safe for concurrent use.
type File struct {
	ref  Ref
	size uint64
	read RangeFunc

	mu sync.Mutex
	// start is the item's header and nonce, and end its last chunk. A read from the middle needs both.
	start, end []byte
}

// Open returns the file of so many bytes in an item. It reads nothing.
func Open(ref Ref, size uint64, read RangeFunc) (*File, error) {
	f := &File{ref: ref, size: size, read: read}
	if size >= ref.Size || payloadSize(f.size) >= ref.Size || f.chunkAt(0) > maxStart {
		return nil, fmt.Errorf("item %s has %d bytes, so it is no encrypted file of %d", ref.Item, ref.Size, size)
	}
	return f, nil
}

func chunksIn(size uint64) uint64    { return max((size+chunkSize-1)/chunkSize, 1) }
func payloadSize(size uint64) uint64 { return size + chunksIn(size)*tagSize }

// chunkAt returns where a chunk begins in the item. The one after the last begins at its end.
func (f *File) chunkAt(chunk uint64) uint64 {
	return min(f.ref.Size-payloadSize(f.size)+chunk*storedChunkSize, f.ref.Size)
}

// WriteRange writes up to length bytes from an offset to w. After an error, w has a correct prefix of them.
// A range from the first chunk takes one read. The first from elsewhere takes three.
func (f *File) WriteRange(ctx context.Context, offset, length uint64, w io.Writer) error {
	if offset > f.size {
		return fmt.Errorf("byte %d is past the end of the file, which has %d", offset, f.size)
	}
	if length = min(length, f.size-offset); length == 0 && f.size > 0 {
		return nil
	}
	first, end := offset/chunkSize, f.chunkAt(chunksIn(offset+length))
	var plain io.Reader
	var stream *stream
	var err error
	if first == 0 {
		stream = f.stream(ctx, 0, end)
		plain, err = f.fromStart(stream, offset)
	} else {
		stream = f.stream(ctx, f.chunkAt(first), end)
		plain, err = f.fromMiddle(ctx, stream, offset)
	}
	out := &notingWriter{to: w}
	if err == nil {
		_, err = io.CopyN(out, plain, int64(length))
	}
	switch unread := stream.close(); {
	case err == nil || out.failure != nil:
		return out.failure
	case unread != nil:
		return unread
	case errors.As(err, new(readError)):
		return err
	}
	return fmt.Errorf("item %s: %w: %s", f.ref.Item, ErrWrongKey, err.Error())
}

func (f *File) identity() age.Identity { return age.NewInjectedFileKeyIdentity(f.ref.Key[:]) }

func (f *File) fromStart(item io.Reader, offset uint64) (io.Reader, error) {
	plain, err := age.Decrypt(item, f.identity())
	if err == nil {
		_, err = io.CopyN(io.Discard, plain, int64(offset))
	}
	return plain, err
}

func (f *File) fromMiddle(ctx context.Context, middle io.Reader, offset uint64) (io.Reader, error) {
	if err := f.readEnds(ctx); err != nil {
		return nil, readError{err}
	}
	plain, size, err := age.DecryptReaderAt(&pieces{f, middle, f.chunkAt(offset / chunkSize)}, int64(f.ref.Size), f.identity())
	if err != nil {
		return nil, err
	}
	return io.NewSectionReader(plain, int64(offset), size-int64(offset)), nil
}

// A readError is a failure to get an item's bytes.
type readError struct{ error }

func (e readError) Unwrap() error { return e.error }

// readEnds fetches the start and the end of the item, unless an earlier call has.
func (f *File) readEnds(ctx context.Context) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.start != nil {
		return nil
	}
	streams := [...]*stream{f.stream(ctx, 0, f.chunkAt(0)), f.stream(ctx, f.chunkAt(chunksIn(f.size)-1), f.ref.Size)}
	start, errStart := io.ReadAll(streams[0])
	end, errEnd := io.ReadAll(streams[1])
	_, _ = streams[0].close(), streams[1].close() // reading has given their errors
	if err := errors.Join(errStart, errEnd); err != nil {
		return err
	}
	f.start, f.end = start, end
	return nil
}

// pieces is the item as an io.ReaderAt. Between the start and the end it can be read only in order.
type pieces struct {
	file   *File
	middle io.Reader
	next   uint64 // the offset of middle's next byte
}

func (p *pieces) ReadAt(into []byte, at int64) (int, error) {
	f, offset := p.file, uint64(at)
	switch last := f.ref.Size - uint64(len(f.end)); {
	case offset < uint64(len(f.start)):
		return copyAt(into, f.start, offset)
	case offset >= last:
		return copyAt(into, f.end, offset-last)
	case offset != p.next:
		return 0, fmt.Errorf("byte %d of the item was wanted before byte %d", offset, p.next)
	}
	n, err := io.ReadFull(p.middle, into)
	p.next += uint64(n)
	return n, err
}

func copyAt(into, from []byte, offset uint64) (int, error) {
	n := copy(into, from[min(offset, uint64(len(from))):])
	if n < len(into) {
		return n, io.EOF
	}
	return n, nil
}

// A stream is one read of the item that is under way.
type stream struct {
	pipe   *io.PipeReader
	cancel context.CancelFunc
	done   chan struct{}
	// failure is the error of the read, once Read has met it.
	failure error
}

func (f *File) stream(ctx context.Context, from, to uint64) *stream {
	ctx, cancel := context.WithCancel(ctx)
	r, w := io.Pipe()
	s := &stream{pipe: r, cancel: cancel, done: make(chan struct{})}
	go func() {
		defer close(s.done)
		if err := f.read(ctx, from, to-from, w); err != nil {
			w.CloseWithError(readError{err}) // so that a holder's io.EOF does not pass for the item's end
		}
		w.Close()
	}()
	return s
}

func (s *stream) Read(p []byte) (int, error) {
	n, err := s.pipe.Read(p)
	if failure, failed := errors.AsType[readError](err); failed {
		s.failure = failure.error
		return n, errors.New(failure.Error())
	}
	return n, err
}

// close ends the read, and returns the error that kept any wanted byte from coming.
func (s *stream) close() error {
	s.pipe.Close()
	s.cancel()
	<-s.done
	return s.failure
}

// A notingWriter remembers its own failure, to tell it from one to decrypt.
type notingWriter struct {
	to      io.Writer
	failure error
}

func (w *notingWriter) Write(p []byte) (n int, _ error) {
	n, w.failure = w.to.Write(p)
	return n, w.failure
}
