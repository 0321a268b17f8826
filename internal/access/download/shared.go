package download

import (
	"context"
	"io"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/line"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Over returns a Reader whose reads share a line, on which holders go by their URLs.
// A read that the others starve goes on later from the same byte, and does not fail.
func Over(l *line.Line, r Reader) Reader { return sharedReader{l, r} }

type sharedReader struct {
	line   *line.Line
	reader Reader
}

func (s sharedReader) Read(ctx context.Context, w io.Writer, from fetch.Source, id mesh.ItemID, size, offset, length uint64) (written uint64, err error) {
	err = s.line.Carry(ctx, from.URL, line.TimedOut, func() error {
		n, err := s.reader.Read(ctx, w, from, id, size, offset+written, length-written)
		written += n
		return err
	})
	return written, err
}
