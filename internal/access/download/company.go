package download

import (
	"context"
	"io"
	"sync/atomic"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/line"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A Company is the downloads that a server makes for unrelated readers, over one network.
//
// On one line.Line, the trial of a dead holder would stop them all. So each has a line of its own,
// and only a read that times out beside other downloads goes on to one that they share.
type Company struct {
	starved *line.Line
	running atomic.Int64
	begun   atomic.Int64
}

// NewCompany returns one with no downloads.
func NewCompany() *Company { return &Company{starved: line.New()} }

// Join returns the Reader for one download, which calls leave when it is over.
func (c *Company) Join(r Reader) (_ Reader, leave func()) {
	c.running.Add(1)
	c.begun.Add(1)
	return member{c, Over(line.New(), r), Over(c.starved, r)}, func() { c.running.Add(-1) }
}

type member struct {
	*Company
	own, shared Reader
}

func (m member) Read(ctx context.Context, w io.Writer, from fetch.Source, id mesh.ItemID, size, offset, length uint64) (uint64, error) {
	begun, alone := m.begun.Load(), m.running.Load() == 1
	written, err := m.own.Read(ctx, w, from, id, size, offset, length)
	if !line.TimedOut(err) || ctx.Err() != nil || alone && m.begun.Load() == begun {
		return written, err
	}
	more, err := m.shared.Read(ctx, w, from, id, size, offset+written, length-written)
	return written + more, err
}
