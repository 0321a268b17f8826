package download

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/line"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Over returns a Reader whose reads share a line, on which holders go by their URLs.
// A read that the others starve goes on later from the same byte, and does not fail.
// So does one that makes room for others.
func Over(l *line.Line, r Reader) Reader { return sharedReader{line: l, reader: r} }

type sharedReader struct {
	line   *line.Line
	reader Reader
	suffix string // of the holders' names
}

func (s sharedReader) Read(ctx context.Context, w io.Writer, from fetch.Source, id mesh.ItemID, size, offset, length uint64) (written uint64, err error) {
	for {
		err = s.line.Carry(ctx, from.URL+s.suffix, line.TimedOut, func() error {
			began := time.Now()
			wanted := func() bool { return s.line.Wanted(time.Since(began)) }
			n, err := s.reader.Read(ctx, &yieldingWriter{w, wanted, length - written}, from, id, size, offset+written, length-written)
			if written += n; errors.Is(err, errYield) {
				return nil
			}
			return err
		})
		if err != nil || written == length {
			return written, err
		}
	}
}

var errYield = errors.New("the line is wanted")

// A yieldingWriter ends its read early, after a write, if the line is wanted.
type yieldingWriter struct {
	w      io.Writer
	wanted func() bool
	left   uint64
}

func (y *yieldingWriter) Write(data []byte) (int, error) {
	n, err := y.w.Write(data)
	if y.left -= uint64(n); err == nil && n > 0 && y.left > 0 && y.wanted() {
		return n, errYield
	}
	return n, err
}
