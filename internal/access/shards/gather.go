package shards

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// reviewEvery is how often a read that is kept waiting reviews its plan.
const reviewEvery = 25 * time.Millisecond

// A gathering carries out a plan. One goroutine takes its blocks, while transfers fetch the next ones.
type gathering struct {
	reader    *Reader
	shardSize uint64
	ctx       context.Context
	stop      func()
	news      chan struct{} // a block is done, a transfer has failed, or it is the read's turn in a queue
	transfers sync.WaitGroup
	coder     func() (*stripe.Coder, error) // is made when it is first needed
	taken     *block                        // the last one, whose cells are lent until the next

	mu       sync.Mutex
	plan     *plan
	reviewed time.Time // zero after a failure
}

// gather starts to fetch from a checked stripe.
func (r *Reader) gather(ctx context.Context, s Stripe, o order) *gathering {
	now := time.Now()
	g := &gathering{reader: r, shardSize: s.ShardSize(), news: make(chan struct{}, 1)}
	g.ctx, g.stop = context.WithCancel(ctx)
	g.plan, g.coder = newPlan(s, o, r, g.news, now), sync.OnceValues(func() (*stripe.Coder, error) { return stripe.NewCoder(s.Code) })
	g.mu.Lock()
	defer g.mu.Unlock()
	g.assign(now)
	return g
}

// next waits for the next block, or returns io.EOF. Its cells are valid until the next call.
func (g *gathering) next() (*block, error) {
	g.release()
	var review <-chan time.Time
	for g.ctx.Err() == nil {
		var err error
		if g.taken, err = g.take(); g.taken != nil || err != nil {
			return g.taken, err
		}
		if review == nil {
			review = time.Tick(reviewEvery)
		}
		select {
		case <-g.news:
		case <-review:
		case <-g.ctx.Done():
		}
	}
	return nil, context.Cause(g.ctx)
}

func (g *gathering) take() (*block, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.plan.blocks) == 0 {
		return nil, io.EOF
	}
	now := time.Now()
	b := g.plan.take(now)
	if g.assign(now); b != nil {
		return b, nil
	}
	return nil, g.plan.stuck()
}

func (g *gathering) release() {
	if g.taken != nil {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.taken.free()
		g.taken = nil
	}
}

// assign starts the transfers that the plan wants. The caller holds the lock.
func (g *gathering) assign(now time.Time) {
	if g.ctx.Err() != nil {
		return
	}
	review := now.Sub(g.reviewed) >= reviewEvery/2
	if review {
		g.reviewed = now
	}
	for _, t := range g.plan.assign(now, review) {
		g.start(t)
	}
}

func (g *gathering) start(t *transfer) {
	ctx, cancel := context.WithCancel(g.ctx)
	t.cancel = cancel
	first, last := t.blocks[0], t.blocks[len(t.blocks)-1]
	offset, length := first.at(), last.at()+last.width()-first.at()
	g.transfers.Go(func() {
		defer cancel()
		defer time.AfterFunc(slowAnswer, func() { g.locked(func() { g.plan.passOver(t) }) }).Stop()
		if t.overtakes != nil {
			defer time.AfterFunc(overtakeTime, cancel).Stop()
		}
		ctx := fetch.OnAnswer(ctx, func() { g.locked(func() { g.plan.beginAnswer(t) }) })
		ctx = fetch.OnPause(ctx, func(lasts time.Duration) {
			g.locked(func() {
				if g.plan.pause(t, lasts, time.Now()) {
					cancel()
				}
			})
		})
		in := &receiver{gathering: g, transfer: t}
		n, err := g.reader.from.Read(ctx, in, t.holder.Source, t.holder.ID, g.shardSize, offset, length)
		if ctx.Err() != nil {
			err = nil // it was called off
		}
		freeCell(in.cell)
		g.mu.Lock()
		defer g.mu.Unlock()
		now := time.Now()
		if g.plan.finish(t, offset+n, err, now); err != nil {
			g.reviewed = time.Time{}
			wait.Signal(g.news)
		}
		g.assign(now)
	})
}

func (g *gathering) locked(do func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	do()
}

// trim leaves a block that is done with the cells that it wants, and no others. No transfer touches such a block's cells.
func (g *gathering) trim(b *block) error {
	if !b.hasWanted() {
		coder, err := g.coder()
		if err != nil {
			return err
		}
		if err := b.decode(coder, g.plan.code.K); err != nil {
			return err
		}
	}
	b.freeUnwanted()
	return nil
}

// close ends the transfers, and returns the shares of the holders that were asked.
func (g *gathering) close() []Share {
	g.stop()
	g.transfers.Wait()
	g.release()
	g.locked(g.plan.close)
	now := time.Now()
	for _, h := range g.plan.holders {
		if fetch.OutcomeOf(h.Err) == mesh.BadData { // that says nothing of its other shards
			h.strikes = 0
		}
		if h.asked {
			g.reader.memory.note(h.URL, h.record, now)
		}
	}
	return g.plan.shares()
}

// A receiver cuts a transfer's bytes into cells. Only it changes the transfer's blocks, so it may read them without the lock.
type receiver struct {
	*gathering
	transfer *transfer
	cell     []byte
}

func (r *receiver) Write(data []byte) (int, error) {
	t := r.transfer
	if !t.answered {
		r.locked(func() { r.plan.answer(t, time.Now()) })
	}
	for rest := data; len(rest) > 0; {
		if len(t.blocks) == 0 {
			return 0, errExcess
		}
		b := t.blocks[0]
		if r.cell == nil {
			r.cell = b.newCell()
		}
		n := min(len(rest), int(b.width())-len(r.cell))
		r.cell, rest = append(r.cell, rest[:n]...), rest[n:]
		if len(r.cell) == int(b.width()) {
			r.deliver(b)
		}
	}
	t.got.Store(int64(len(r.cell)))
	return len(data), nil
}

var errExcess = errors.New("more bytes came than were asked for")

func (r *receiver) deliver(b *block) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.plan.receive(r.transfer, r.cell, time.Now())
	if r.cell = nil; b.done && b.spare > 0 {
		_ = r.trim(b) // an error comes again when the block is taken
		r.plan.freeSpare(b)
	}
	if b.done {
		wait.Signal(r.news)
	}
}
