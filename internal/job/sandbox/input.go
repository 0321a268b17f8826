package sandbox

import (
	"errors"
	"fmt"
	"io"
	"slices"
)

const (
	// The input is fetched in pieces that begin at a multiple of leastPiece. A piece that
	// continues another is twice as long, up to inputPiece. So small reads at scattered
	// offsets fetch little, and reading straight through takes few fetches.
	leastPiece = 16 << 10
	inputPiece = 256 << 10
	// keptPieces is how many places a module can read from in turn, and fetch nothing twice.
	keptPieces = 16
)

// input is a job's item, or its whole volume. It keeps the pieces that were read last.
type input struct {
	source io.ReaderAt
	size   int64
	pieces []piece // the most recently used last
}

type piece struct {
	offset int64
	data   []byte
}

func (p piece) end() int64 { return p.offset + int64(len(p.data)) }

// readAt fills p unless the input ends first. A module can see short reads, and they would
// differ between machines. If the source fails, readAt stops the job.
func (in *input) readAt(p []byte, offset int64) (n int) {
	for n < len(p) && offset < in.size {
		from := in.pieceAt(offset)
		copied := copy(p[n:], from.data[offset-from.offset:])
		n, offset = n+copied, offset+int64(copied)
	}
	return n
}

func (in *input) pieceAt(offset int64) piece {
	for i, p := range slices.Backward(in.pieces) {
		if p.offset <= offset && offset < p.end() {
			in.pieces = append(slices.Delete(in.pieces, i, i+1), p)
			return p
		}
	}
	return in.fetch(offset)
}

// fetch adds a piece that has the byte at offset. Trouble after that byte fails nothing yet.
func (in *input) fetch(offset int64) piece {
	next, length := piece{offset: offset - offset%leastPiece}, leastPiece
	if i := slices.IndexFunc(in.pieces, func(p piece) bool { return p.end() == next.offset }); i >= 0 {
		length = min(2*len(in.pieces[i].data), inputPiece)
	}
	length = int(min(int64(length), in.size-next.offset))
	if len(in.pieces) == keptPieces {
		next.data = in.pieces[0].data[:0]
		in.pieces = slices.Delete(in.pieces, 0, 1)
	}
	next.data = slices.Grow(next.data, length)[:length]
	n, err := in.source.ReadAt(next.data, next.offset)
	next.data = next.data[:n]
	if offset >= next.end() {
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		panic(hostError{unreadInput(err)})
	}
	in.pieces = append(in.pieces, next)
	return next
}

// errInput means that a job needed a part of its input that could not be read.
var errInput = errors.New("reading the job's input")

func unreadInput(cause error) error { return fmt.Errorf("%w: %w", errInput, cause) }
