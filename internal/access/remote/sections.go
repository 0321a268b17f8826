package remote

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Sections is Table for a caller that needs only some sections. See verdict.ReadSections.
func (p *Pool) Sections(ctx context.Context, e mesh.Epoch, root mesh.Hash, wanted func(verdict.SectionName) bool) (*verdict.Table, error) {
	table, err := Race(ctx, p, Large, func(ctx context.Context, s Server) (*verdict.Table, error) {
		file := &forwardFile{Server: s, name: layout.Table(e)}
		defer file.close()
		return verdict.ReadSections(func(at, size int64) (io.Reader, error) { return file.open(ctx, at, size) }, root, wanted)
	})
	if err != nil {
		return nil, fmt.Errorf("table of verdict %d: %w", e, err)
	}
	return table, nil
}

// A forwardFile gives rising ranges of a file. If the server ignores Range, they all come from its one answer.
type forwardFile struct {
	Server
	name string
	body *response
	at   int64 // where the last range ends
}

// open returns a reader for size bytes of the file, starting at offset at.
// The previous range must lie before that offset, and must have been read to its end.
func (f *forwardFile) open(ctx context.Context, at, size int64) (io.Reader, error) {
	if f.body == nil || f.body.StatusCode == http.StatusPartialContent {
		f.close()
		var err error
		header := http.Header{"Range": {fmt.Sprintf("bytes=%d-%d", at, at+size-1)}}
		if f.body, err = f.do(ctx, http.MethodGet, f.name, header, nil, patience); err != nil {
			return nil, err
		}
		if f.at = 0; f.body.StatusCode == http.StatusPartialContent {
			f.at = at
		}
	}
	_, err := io.CopyN(io.Discard, f.body, at-f.at)
	f.at = at + size
	return io.LimitReader(f.body, size), err
}

func (f *forwardFile) close() {
	if f.body != nil {
		_ = f.body.Close() // all that matters has been read
	}
}
