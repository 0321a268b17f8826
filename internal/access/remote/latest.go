package remote

import (
	"context"
	"errors"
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
func (p *Pool) Latest(ctx context.Context, trusted *verdict.Header) (*Found, error) {
	return p.Survey(ctx, trusted, mesh.MaxAuditors)
}

// Survey is Latest, but hears no more than so many auditors. It is for the times
// when honest ones may well lack the verdict that is due, and every client asks.
func (p *Pool) Survey(ctx context.Context, trusted *verdict.Header, auditors int) (*Found, error) {
	search, stop := context.WithCancel(ctx)
	defer stop()
	p.mu.Lock()
	poll := &opinions{wanted: min(p.faulty+1, auditors) + len(p.options.Servers), stop: stop}
	p.mu.Unlock()
	due := p.Due()
	_, err := Race(search, p, Pace{Hedge: Small.Hedge / 2, Width: Small.Width}, func(ctx context.Context, s Server) (struct{}, error) {
		found, err := p.ask(ctx, s, layout.Latest, trusted, patience)
		if err != nil && !errors.Is(err, ErrNothingNewer) {
			return struct{}{}, err
		}
		if poll.add(found); found != nil && found.Head.Epoch >= due || found == nil && trusted.Epoch >= due {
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
	heard int
	best  *Found
}

func (o *opinions) add(found *Found) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if found != nil && (o.best == nil || found.Head.Epoch > o.best.Head.Epoch) {
		o.best = found
	}
	switch o.heard++; o.heard {
	case o.wanted:
		o.stop()
	case 1:
		time.AfterFunc(secondOpinion, o.stop)
	}
}

func (o *opinions) result() (best *Found, heard bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.best, o.heard > 0
}
