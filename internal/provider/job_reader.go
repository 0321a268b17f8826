package provider

import (
	"bytes"
	"context"
	"net/http"
	"os"
	"sync"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
)

// windowGrowth is by how much a window is longer than the one that it continues.
const windowGrowth = 8

// jobReader reads a job's input at any offset, and gives only verified bytes. A store opens
// a window of an item, to be read from start to end. So a read elsewhere opens a new one.
type jobReader struct {
	ctx    context.Context
	server *Server
	id     mesh.ItemID
	size   uint64

	mu      sync.Mutex
	item    content.Item
	release func() // nil once the reader is closed
	window  content.Range
	next    uint64 // the offset at which the window goes on
}

func (s *Server) openJobInput(ctx context.Context, asked job.Job) (*jobReader, error) {
	r := &jobReader{ctx: ctx, server: s, id: asked.Input, size: asked.InputSize, release: func() {}}
	return r, r.open(content.Range{Length: asked.InputSize})
}

func (r *jobReader) open(window content.Range) error {
	r.release()
	r.release, r.window = func() {}, content.Range{}
	item, release, err := r.server.openSized(r.ctx, r.id, window)
	if err != nil {
		return r.server.noteTrouble(r.ctx, r.id, window, err)
	}
	if item.Size != r.size {
		release()
		return fault.Refuse(http.StatusConflict, "the input has %d bytes here, not %d", item.Size, r.size)
	}
	r.item, r.release, r.window, r.next = item, release, window, window.Offset
	return nil
}

// ReadAt reads a range that lies within the item.
func (r *jobReader) ReadAt(p []byte, offset int64) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.release == nil {
		return 0, os.ErrClosed
	}
	part := content.Range{Offset: uint64(offset), Length: uint64(len(p))}
	if err := r.moveTo(part); err != nil {
		return 0, err
	}
	filled := bytes.NewBuffer(p[:0])
	err := r.item.Copy(filled, r.id, part)
	r.next += part.Length
	if err != nil {
		r.window = content.Range{} // nobody knows where it stopped
	}
	return filled.Len(), r.server.noteTrouble(r.ctx, r.id, part, err)
}

// moveTo opens a window that goes on with part, unless the open one does.
func (r *jobReader) moveTo(part content.Range) error {
	if part.Offset != r.next || part.Offset%content.GroupSize != 0 {
		return r.open(part)
	}
	if part.Offset+part.Length <= r.window.Offset+r.window.Length {
		return nil
	}
	part.Length = min(max(part.Length, windowGrowth*r.window.Length), r.size-part.Offset)
	return r.open(part)
}

// close releases the item once no read is left. It does not wait, since a read may hang on a bad disk.
func (r *jobReader) close() {
	go func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.release()
		r.release = nil
	}()
}
