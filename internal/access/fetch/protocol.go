package fetch

import (
	"fmt"
	"io"
	"net/http"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// readSlice reads from a daemon, which answers with a Bao slice.
func (s *session) readSlice(w io.Writer, id mesh.ItemID, size uint64, r content.Range) error {
	slice, err := s.open(content.AppendRead(make([]byte, 0, 128), id, r), "", http.StatusOK, content.SliceSize(size, r))
	if err != nil {
		return err
	}
	return content.ReadSlice(w, slice, id, size, r)
}

// readStock reads from a plain web server, and builds the proof on this side.
// Each request has a single range, because S3 takes no more.
func (s *session) readStock(w io.Writer, id mesh.ItemID, size uint64, r content.Range) error {
	treeSize := content.TreeSize(size)
	item, err := content.Remote(size, r, s.ranges(content.TreePath(id), treeSize), s.ranges(content.ItemPath(id), size))
	if err != nil {
		return err
	}
	return item.Copy(w, id, r)
}

// ranges opens parts of a file of a known size. A whole file is asked for
// plainly: an empty one has no range, and servers differ on the status.
func (s *session) ranges(name string, size uint64) content.Opener {
	const plain = "Accept-Encoding: identity\r\n" // without it, a server may compress
	path := []byte("/" + name)
	return func(offset, length uint64) (io.Reader, error) {
		if length == size {
			return s.open(path, plain, http.StatusOK, length)
		}
		header := fmt.Sprintf("Range: bytes=%d-%d\r\n", offset, offset+length-1)
		return s.open(path, plain+header, http.StatusPartialContent, length)
	}
}

// open makes a request whose answer must have the given status and length.
func (s *session) open(path []byte, header string, status int, length uint64) (io.Reader, error) {
	resp, err := s.get(path, header) //nolint:bodyclose // closing would drain it; hangUp drops the socket
	if err != nil {
		return nil, err
	}
	switch resp.StatusCode {
	case status:
	case http.StatusNotFound, http.StatusGone, http.StatusRequestedRangeNotSatisfiable:
		return nil, fmt.Errorf("%w (status %d)", ErrMissing, resp.StatusCode)
	default:
		return nil, fmt.Errorf("status %d %s, want %d", resp.StatusCode, http.StatusText(resp.StatusCode), status)
	}
	if resp.ContentLength >= 0 && uint64(resp.ContentLength) != length {
		return nil, fmt.Errorf("%w: answer has %d bytes, want %d", content.ErrMismatch, resp.ContentLength, length)
	}
	return s.body(resp, length), nil
}
