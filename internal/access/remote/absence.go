package remote

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/line"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
)

// hungTime is how long a server that timed out counts as hung, unless it answers. So a
// search of many files that nobody has waits for it once in that time, and not for each.
// One that answers another request meanwhile is not hung, and may be the only one with the next file.
const hungTime = time.Minute

// Absent reports whether err shows that the servers do not have a file: most of them said so, and so
// did each that the user named. A named one may keep what no other does, so its silence shows nothing.
func Absent(err error) bool {
	unserved, ok := errors.AsType[*Unserved](err)
	return ok && MostLack(err) && !slices.ContainsFunc(unserved.Causes, func(cause error) bool {
		return errors.As(cause, new(namedError)) && !errors.Is(cause, fs.ErrNotExist)
	})
}

// MostLack reports whether over two thirds of the servers said that they lack a file, so that it
// is not worth waiting for. One server's word is not enough, since it may keep little or lie. Nor
// is every auditor's needed, or one that is dead or lies could make a search of history fail.
// Auditors that are only announced have no say, since they need not even be running.
func MostLack(err error) bool {
	unserved, ok := errors.AsType[*Unserved](err)
	if !ok {
		return false
	}
	lacking, all := 0, 0
	for _, cause := range unserved.Causes {
		if errors.As(cause, new(newcomerError)) {
			continue
		}
		if all++; errors.Is(cause, fs.ErrNotExist) {
			lacking++
		}
	}
	return 3*lacking > 2*all
}

// A newcomerError is the failure of an auditor that has no seat yet.
type newcomerError struct{ error }

func (e newcomerError) Unwrap() error { return e.error }

// A namedError is the failure of a server that the user named.
type namedError struct{ error }

func (e namedError) Unwrap() error { return e.error }

// A canvass collects the failures of one Race, to end it once they show that most lack the file.
type canvass struct {
	pool         *Pool
	prompt, hung []Server // best first
	newcomers    map[string]bool
	end          func(error)

	mu       sync.Mutex
	failures Unserved // of the prompt ones
}

// Named returns the servers that the user named.
func (p *Pool) Named() (named []Server) {
	for _, url := range p.options.Servers {
		named = append(named, NewServer(url, p.options.HTTP))
	}
	return named
}

func (p *Pool) newCanvass(end func(error)) *canvass {
	p.mu.Lock()
	defer p.mu.Unlock()
	c := &canvass{pool: p, newcomers: p.newcomers, end: end}
	for _, s := range p.servers {
		if at, ok := p.hung.Load(s.URL); ok && time.Since(at.(time.Time)) < hungTime {
			c.hung = append(c.hung, s)
		} else {
			c.prompt = append(c.prompt, s)
		}
	}
	return c
}

// probe sends a small request to a server once another has waited for long. The function
// that it returns ends that, and reports whether the server answered.
func probe(ctx context.Context, s Server) (end func() (answered bool)) {
	ctx, cancel := context.WithCancel(ctx)
	var answered atomic.Bool
	timer := time.AfterFunc(patience/2, func() {
		_, err := s.Get(ctx, layout.Latest, verdict.MaxHeadBytes)
		answered.Store(err == nil || errors.Is(err, fs.ErrNotExist))
	})
	return func() bool {
		timer.Stop()
		defer cancel()
		return answered.Load()
	}
}

// hear notes a server's result, and returns it as the race is to report it.
func (c *canvass) hear(s Server, err error, alive bool) error {
	if !alive && (errors.Is(err, errStalled) || line.TimedOut(err)) {
		c.pool.hung.Store(s.URL, time.Now())
	} else {
		c.pool.hung.Delete(s.URL)
	}
	if err == nil {
		return nil
	}
	if err = c.mark(s, err); len(c.hung) == 0 || slices.Contains(c.hung, s) {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.failures.add(s, err); len(c.failures.Causes) == len(c.prompt) {
		for _, s := range c.hung {
			c.failures.add(s, c.mark(s, errStalled))
		}
		if MostLack(&c.failures) {
			c.end(&c.failures)
		}
	}
	return err
}

func (c *canvass) mark(s Server, err error) error {
	if c.newcomers[s.URL] {
		return newcomerError{err}
	}
	if slices.ContainsFunc(c.pool.Named(), func(named Server) bool { return named.URL == s.URL }) {
		return namedError{err}
	}
	return err
}
