package audit

import (
	"context"
	"log/slog"
	"runtime"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Transport makes a Runner's reads. It is called on one goroutine.
type Transport interface {
	// Begin starts reads, and waits for no provider. It must not keep the slice.
	Begin(ctx context.Context, reads []Read)
	// Wait hands over outcomes as they arrive, those that already have included.
	// It returns after the given time, or when ctx ends. Each read gets one
	// outcome, within its patience. Data is valid only during the call.
	Wait(ctx context.Context, d time.Duration, answer func(id ReadID, outcome mesh.Outcome, data []byte))
}

// A Watch follows the mesh's suspicion of providers that refuse ordinary reads, for
// a Transport that has cheaper ones. It is called on the Transport's goroutine.
type Watch interface {
	// Open is told of each slot before its first challenge. Failing reports whether
	// the batches so far fail a provider by its ended runs.
	Open(slot mesh.Slot, plan *challenge.Plan, failing func(mesh.ProviderID) bool)
	// Hear takes each batch once.
	Hear(*batch.Batch)
	// Learn takes the rows of the latest verdict.
	Learn([]verdict.ProviderRow)
	// Suspects returns what to report in the batch that is being closed.
	Suspects() batch.Set
}

// failing is for Watch.Open. Until this epoch's first reports are in, the last's stand in.
func (d *Desk) failing(p mesh.ProviderID) bool {
	return d.now.tally.failedPercent(p) > mesh.EndedPercent ||
		d.before != nil && d.slot <= unheardSlots && d.before.tally.failedPercent(p) > mesh.EndedPercent
}

// A Probe makes one verified read within the view's time to answer. It gives
// NotAsked for trouble of its own, such as a lack of sockets.
type Probe func(context.Context, View, batch.Target) ([]byte, mesh.Outcome, error)

// startsPerTurn is how many reads begin before Begin yields. Each runs about four
// times, and the scheduler brings Begin back within 61 runs.
const startsPerTurn = 8

// prober is the Transport that gives each read a goroutine.
type prober struct {
	probe   Probe
	log     *slog.Logger
	workers *sync.WaitGroup
	done    chan probed
}

type probed struct {
	id      ReadID
	outcome mesh.Outcome
	data    []byte
}

// Begin waits its turn behind the other goroutines after every few reads. So a
// process that is short of processor time starts only what it can finish, and
// peers' messages never queue behind thousands of challenges.
func (p *prober) Begin(ctx context.Context, reads []Read) {
	for i, r := range reads {
		p.workers.Go(func() { p.read(ctx, r) })
		if (i+1)%startsPerTurn == 0 {
			runtime.Gosched()
		}
	}
}

func (p *prober) read(ctx context.Context, r Read) {
	view := *r.View
	if r.Patience != view.Charter.Params.AnswerTime() {
		view.Charter = new(*view.Charter)
		view.Charter.Params.AnswerMillis = uint64(r.Patience.Milliseconds())
	}
	data, outcome, err := p.probe(ctx, view, r.Target)
	if err != nil {
		p.log.Debug("a read did not pass", "provider", r.Provider, "item", r.Item, "outcome", outcome, "error", err)
	}
	select {
	case p.done <- probed{r.ID, outcome, data}:
	case <-ctx.Done():
	}
}

func (p *prober) Wait(ctx context.Context, d time.Duration, answer func(ReadID, mesh.Outcome, []byte)) {
	timer := time.NewTimer(d)
	defer timer.Stop()
	for {
		select {
		case r := <-p.done:
			answer(r.id, r.outcome, r.data)
		case <-timer.C:
			for range len(p.done) {
				r := <-p.done
				answer(r.id, r.outcome, r.data)
			}
			return
		case <-ctx.Done():
			return
		}
	}
}
