package download

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/line"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// maxDisturbed is how often a read on the line starts again because reads outside it were starving too.
// Readers of further dead holders would otherwise keep the earlier ones waiting for ever.
const maxDisturbed = 3

// A Company is the downloads that a server makes for unrelated readers, over one network.
//
// If they were all on one line.Line, the trial of a dead holder would stop them all.
// So a read goes on the line only once its download or its holder has timed out beside other reads.
// The holders behind one relay share its rate, so their reads go on the line together, even those that are under way.
type Company struct {
	// These count reads. One has arrived if it began outside the line, and went on it.
	running, begun, arrived atomic.Int64

	mu     sync.Mutex
	line   *line.Line     // nil while no read is on it, so that a jam is forgotten when it is over
	onLine map[string]int // reads, by their bottlenecks
}

// Join returns the Reader for one download.
func (c *Company) Join(r Reader) Reader { return &member{Company: c, reader: r} }

// bottlenecks returns what a read shares with others: its holder, and then the relays if there is no other way to it.
func bottlenecks(url string) []string {
	if address, err := relayed.Parse(url); err == nil && address.Direct == "" {
		return append([]string{url}, address.Relays...)
	}
	return []string{url}
}

func (c *Company) hasOnLine(names []string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.ContainsFunc(names, func(name string) bool { return c.onLine[name] > 0 })
}

func (c *Company) enter(names []string) *line.Line {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.line == nil {
		c.line, c.onLine = line.New(), map[string]int{}
	}
	for _, name := range names {
		c.onLine[name]++
	}
	return c.line
}

func (c *Company) leave(names []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, name := range names {
		if c.onLine[name]--; c.onLine[name] == 0 {
			delete(c.onLine, name)
		}
	}
	if len(c.onLine) == 0 {
		c.line = nil
	}
}

type member struct {
	*Company
	reader  Reader
	starved atomic.Bool
}

func (m *member) Read(ctx context.Context, w io.Writer, from fetch.Source, id mesh.ItemID, size, offset, length uint64) (written uint64, err error) {
	timesOut := func(r Reader, w io.Writer) bool {
		var n uint64
		n, err = r.Read(ctx, w, from, id, size, offset+written, length-written)
		written += n
		return line.TimedOut(err) && ctx.Err() == nil
	}
	number, first := m.begun.Add(1), m.running.Add(1) == 1
	defer m.running.Add(-1)
	names := bottlenecks(from.URL)
	if !m.starved.Load() && !m.hasOnLine(names) {
		outside := w
		if relays := names[1:]; len(relays) > 0 {
			outside = &yieldingWriter{w, func() bool { return m.hasOnLine(relays) }, length}
		}
		if timesOut(m.reader, outside) && (!first || m.begun.Load() != number) {
			m.starved.Store(true)
		} else if !errors.Is(err, errYield) {
			return written, err
		}
		m.arrived.Add(1)
	}
	shared := m.enter(names)
	defer m.leave(names)
	for left := maxDisturbed; ; left-- {
		// Each arrival shows that no trial so far was alone, so holders get new names on the line.
		r := round{member: m, arrived: m.arrived.Load(), last: left == 0}
		timedOut := timesOut(sharedReader{shared, r, fmt.Sprint(" ", r.arrived)}, w)
		if !errors.Is(err, errOutdated) && (!timedOut || !r.outdated()) {
			return written, err
		}
	}
}

var errOutdated = errors.New("the holder has a new name on the line")

// A round is one read's tries under one name of its holder.
type round struct {
	member  *member
	arrived int64 // the company's count when the round began
	last    bool
}

// outdated reports whether the read will start again, even if this round's trial blames the holder.
func (r round) outdated() bool { return !r.last && r.member.arrived.Load() != r.arrived }

// Read keeps a timeout from starting a trial that could not blame the holder. Each trial stops the line for a time limit.
func (r round) Read(ctx context.Context, w io.Writer, from fetch.Source, id mesh.ItemID, size, offset, length uint64) (uint64, error) {
	n, err := r.member.reader.Read(ctx, w, from, id, size, offset, length)
	if line.TimedOut(err) && r.outdated() {
		return n, errOutdated
	}
	return n, err
}
