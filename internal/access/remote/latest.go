package remote

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// secondOpinion is how long Latest goes on looking, once it has an answer
// that is valid but older than the clock calls for.
const secondOpinion = 2 * time.Second

// Due returns the newest epoch whose cutoff has passed.
func (p *Pool) Due() mesh.Epoch {
	e, _, begun := p.schedule.At(p.options.Now().Add(-p.schedule.Grace()))
	if !begun {
		return p.schedule.First - 1
	}
	return e - 1
}

// Latest returns the newest verdict after trusted, which may be Origin().
//
// One server is enough if it has the verdict that is due. Otherwise it may be
// holding a newer one back, so Latest hears more than f servers, if they
// answer in time, and takes the newest.
//
// A verdict may be on one server alone. So leads, which are thought to have a
// newer one, are asked first, and no number of other answers makes up for theirs.
func (p *Pool) Latest(ctx context.Context, trusted *verdict.Header, leads ...Server) (*Found, error) {
	return p.Survey(ctx, trusted, mesh.MaxAuditors, leads...)
}

// Survey is Latest, but hears no more than so many auditors. It is for the times
// when honest ones may well lack the verdict that is due, and every client asks.
func (p *Pool) Survey(ctx context.Context, trusted *verdict.Header, auditors int, leads ...Server) (*Found, error) {
	search, stop := context.WithCancel(ctx)
	defer stop()
	p.mu.Lock()
	poll := &opinions{wanted: min(p.faulty+1, auditors) + len(p.options.Servers), leads: slices.Clone(leads), stop: stop}
	p.mu.Unlock()
	due := p.Due()
	order := slices.Concat(leads, slices.DeleteFunc(p.Servers(), func(s Server) bool { return slices.Contains(leads, s) }))
	_, err := race(search, p, order, Pace{Hedge: Small.Hedge / 2, Width: Small.Width}, func(ctx context.Context, s Server) (struct{}, error) {
		found, err := p.ask(ctx, s, layout.Latest, trusted, patience)
		valid := err == nil || errors.Is(err, ErrNothingNewer)
		if poll.add(s, found, valid); !valid {
			return struct{}{}, err
		}
		if found != nil && found.Head.Epoch >= due || found == nil && trusted.Epoch >= due && !poll.awaitsLead() {
			return struct{}{}, nil
		}
		return struct{}{}, ErrStale
	})
	best, heard := poll.result()
	switch {
	case best != nil:
		return best, nil
	case heard:
		return nil, ErrNothingNewer
	}
	return nil, err
}

// opinions collects valid answers, and stops the search when it has enough.
type opinions struct {
	wanted int
	stop   func()

	mu    sync.Mutex
	leads []Server // those that have yet to answer
	heard int
	best  *Found
}

// add notes that a server has answered or failed.
func (o *opinions) add(s Server, found *Found, valid bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.leads = slices.DeleteFunc(o.leads, func(lead Server) bool { return lead == s })
	if found != nil && (o.best == nil || found.Head.Epoch > o.best.Head.Epoch) {
		o.best = found
	}
	if valid {
		if o.heard++; o.heard == 1 {
			time.AfterFunc(secondOpinion, o.stop)
		}
	}
	if o.heard >= o.wanted && (o.best != nil || len(o.leads) == 0) {
		o.stop()
	}
}

func (o *opinions) awaitsLead() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.leads) > 0
}

func (o *opinions) result() (best *Found, heard bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.best, o.heard > 0
}
