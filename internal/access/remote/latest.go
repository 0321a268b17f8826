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
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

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
// Any server may be holding a newer one back, and our clock may be too slow to
// tell. So Latest hears more than f servers, and takes the newest. If trusted
// is Outdated it asks them all, since any but one may be retired auditors.
//
// A verdict may be on one server alone. So leads, which are thought to have a
// newer one, are asked first, and no number of other answers makes up for theirs.
func (p *Pool) Latest(ctx context.Context, trusted *verdict.Header, leads ...Server) (*Found, error) {
	return p.search(ctx, trusted, &poll{wanted: mesh.MaxAuditors, leads: slices.Clone(leads)})
}

// LatestOfAll is Latest, but asks every server before it takes a newer verdict.
// A slow clock would hide that trusted is Outdated, and that retired auditors could have signed it.
// It is for a caller that is waiting, so it begins with all the servers that it must hear.
func (p *Pool) LatestOfAll(ctx context.Context, trusted *verdict.Header) (*Found, error) {
	return p.search(ctx, trusted, &poll{wanted: mesh.MaxAuditors, doubtsClock: true, inWaves: true})
}

// Survey is Latest for a caller that will look again, and so loses little by a verdict that
// is not the newest. It hears no more than so many auditors, and one that has the verdict that is due.
func (p *Pool) Survey(ctx context.Context, trusted *verdict.Header, auditors int, leads ...Server) (*Found, error) {
	return p.search(ctx, trusted, &poll{wanted: auditors, leads: slices.Clone(leads), believesClock: true})
}

// A searched verdict is one that Latest gave at some time.
type searched struct {
	root mesh.Hash
	at   time.Time
}

// CatchUp is Survey, unless trusted is Outdated, so that the quickest server may be a retired auditor.
// What all were asked about just now is not: with short epochs, that search alone takes as long as the notice.
//
// Once it has a newer verdict, it waits only briefly for the proof of a still newer one. The next call goes on from there.
func (p *Pool) CatchUp(ctx context.Context, trusted *verdict.Header, leads ...Server) (*Found, error) {
	last := p.searched.Load()
	current := !p.Outdated(trusted) || last != nil && last.root == trusted.Root() && time.Since(last.at) < patience
	found, err := p.search(ctx, trusted, &poll{wanted: mesh.MaxAuditors, leads: slices.Clone(leads), believesClock: current, looksAgain: true})
	if err == nil && !current {
		p.searched.Store(&searched{found.Head.Certificate.Root, time.Now()})
	}
	return found, err
}

func (p *Pool) search(outer context.Context, trusted *verdict.Header, o *poll) (*Found, error) {
	p.Forget(trusted)
	ctx, stop := context.WithCancel(outer)
	defer stop()
	all, askAll := context.WithCancel(context.Background())
	o.stop, o.askAll = stop, askAll
	p.mu.Lock()
	faulty := p.faulty
	p.mu.Unlock()
	o.wanted, o.doubted = min(faulty+1, o.wanted)+len(p.options.Servers), faulty+len(p.options.Servers)
	o.announced = trusted.Epoch + notice
	o.faulty, o.chosen = faulty, p.Named()
	o.newest, o.due, o.walks, o.cut = trusted.Epoch, max(o.due, p.Due()), map[Server]*walk{}, map[Server]mesh.Epoch{}

	pace := Pace{Hedge: Small.Hedge / 2, Width: Small.Width + faulty, All: all.Done()} // faulty auditors cannot take all the places
	if !o.believesClock {
		pace.Needed = o.wanted
	}
	for _, found := range o.earlier {
		o.weigh(found)
	}
	servers := slices.Concat(o.leads, slices.DeleteFunc(p.Servers(), func(s Server) bool { return slices.Contains(o.leads, s) }))
	if o.inWaves {
		pace.First, o.waves = pace.Width, newWaves(ctx, servers, o.wanted)
		if o.outdated() {
			o.waves.askRest()
		}
		if o.best != nil {
			o.waves.endTurns()
		}
		go p.Prepare(trusted)
	}

	hear := func(servers []Server) error {
		_, err := race(ctx, new(Pool), servers, pace, func(ctx context.Context, s Server) (struct{}, error) {
			if !o.waves.await(s) {
				<-ctx.Done()
				return struct{}{}, ctx.Err()
			}
			found, err := p.opinion(ctx, s, trusted, o)
			valid := err == nil || errors.Is(err, ErrNothingNewer)
			// Requests that run beside the search go to the quickest server with the newest verdict, and not to those that are silent.
			if place := o.add(s, found, valid); place == 0 || place < 0 && ctx.Err() == nil {
				p.rank(s, place == 0)
			}
			if valid {
				err = ErrStale // the poll ends the race
			}
			return struct{}{}, err
		})
		return err
	}
	go func() { // A long walk may be a liar's, and outlast the others' outage.
		for wait.For(ctx, 2*patience) {
			go hear(o.takeFailed()) //nolint:errcheck // the first round's causes are reported
		}
	}()
	err := errUnsettled
	if o.sampled {
		o.wanted = len(o.leads)
		var asked sync.WaitGroup
		for _, s := range slices.Clone(o.leads) {
			asked.Go(func() { _ = hear([]Server{s}) })
		}
		asked.Wait()
	} else {
		err = hear(servers)
	}

	best, current, conflict := o.result()
	if conflict != nil {
		stop()
		if best = p.arbitrate(outer, o.proved()); best != nil {
			return best, nil
		}
		return nil, conflict
	}
	for _, s := range slices.Backward(current) {
		p.rank(s, true)
	}
	switch {
	case best != nil:
		return best, nil
	case len(current) > 0:
		return nil, ErrNothingNewer
	}
	return nil, err
}

// opinion fetches one server's latest head, and follows it for as long as o has a use for that.
func (p *Pool) opinion(ctx context.Context, s Server, trusted *verdict.Header, o *poll) (*Found, error) {
	offered, err := s.offer(ctx, layout.Latest, trusted, patience)
	if err != nil {
		return nil, err
	}
	p.options.Observer.Offered(s, offered.Head)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	w := &walk{server: s, head: &offered.Head.Header, claim: offered.Head.Epoch, cancel: cancel}
	o.begin(s, w)
	if terms := offered.Head.Terms; terms.CharterSince > trusted.Epoch+1 || p.Remembered(terms.Charter) == nil {
		defer o.waves.takeTurn(ctx)()
	}
	found, err := p.check(trusted, offered.Head, &metered{Source: p.observed(ctx, s, trusted), allow: func() bool { return o.step(w) }})
	if err != nil && errors.Is(err, ctx.Err()) || errors.Is(err, ErrNothingNewer) {
		return nil, context.Cause(ctx)
	}
	return found, err
}
