package audit

import (
	"context"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// probe makes one read within the view's time to answer.
type probe func(context.Context, View, batch.Target) ([]byte, mesh.Outcome, error)

// prober is a Transport that gives each read a goroutine.
type prober struct {
	probe   probe
	workers sync.WaitGroup
	done    chan probed
	// noStore makes bad data that of a daemon with no store, which only a challenge takes for such.
	noStore bool
	// relayed makes all bad data come only through relays.
	relayed bool
	// declines makes bad data a daemon's word that it does not serve the copy.
	declines bool
	// passive has an admission tested by a plain read, as if another machine had made it. Otherwise an address that answers confirms it.
	passive bool
	// confirmsSilent has the address confirm one even of a copy whose other reads it leaves unanswered.
	confirmsSilent bool
}

func probing(p probe) *prober { return &prober{probe: p, done: make(chan probed, DefaultMaxInFlight)} }

// start runs a runner whose Transport is a prober, until stop is called.
func start(r *Runner) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { r.Run(ctx) })
	return func() {
		cancel()
		running.Wait()
		r.config.Transport.(*prober).workers.Wait()
	}
}

func (p *prober) Reset() {
	p.workers.Wait()
	p.done = make(chan probed, DefaultMaxInFlight)
}

type probed struct {
	id      ReadID
	outcome mesh.Outcome
	data    []byte
	ways    Ways
}

func (p *prober) Begin(ctx context.Context, reads []Read) {
	for _, r := range reads {
		p.workers.Go(func() { p.read(ctx, r) })
	}
}

func (p *prober) read(ctx context.Context, r Read) {
	if r.Knock { // every provider takes connections
		p.done <- probed{id: r.ID, outcome: mesh.Pass}
		return
	}
	view := *r.View
	if r.Patience != view.Charter.Params.AnswerTime() {
		view.Charter = new(*view.Charter)
		view.Charter.Params.AnswerMillis = uint64(r.Patience.Milliseconds())
	}
	data, outcome, _ := p.probe(ctx, view, r.Target)
	if r.Admission != nil && !p.passive && (outcome != mesh.NoAnswer || p.confirmsSilent) {
		data, outcome = nil, r.Admission.Expects()
	}
	if p.noStore && outcome == mesh.BadData && !r.Kind.Challenge() {
		outcome = mesh.NoAnswer
	}
	ways := Ways{Hearsay: p.relayed}
	if p.declines && outcome == mesh.BadData {
		outcome, ways.Declined = mesh.NoAnswer, true
	}
	select {
	case p.done <- probed{r.ID, outcome, data, ways}:
	case <-ctx.Done():
	}
}

func (p *prober) Wait(ctx context.Context, d time.Duration, answer func(ReadID, mesh.Outcome, []byte, Ways)) {
	timer := time.NewTimer(d)
	defer timer.Stop()
	for {
		select {
		case r := <-p.done:
			answer(r.id, r.outcome, r.data, r.ways)
		case <-timer.C:
			for range len(p.done) {
				r := <-p.done
				answer(r.id, r.outcome, r.data, r.ways)
			}
			return
		case <-ctx.Done():
			return
		}
	}
}
