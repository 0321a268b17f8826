package remote

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"
)

// Pace says how a race adds servers. A server that fails is replaced at once.
// While those in flight stay silent, their number doubles every Hedge, up to Width.
type Pace struct {
	Hedge time.Duration
	Width int
	// First is how many servers are asked at the start. Zero means one.
	First int
	// Needed is how many answers the caller must have. So many servers are asked after the first Hedge.
	Needed int
	// All, once it is closed, has all the remaining servers asked at once, whatever Width is.
	All <-chan struct{}
	// Turn, unless 0, is how long a server may keep others waiting. It then goes
	// to the back of the queue, and turns double each time that Width servers
	// have run out. So servers that drip cannot block a download, and a slow
	// link still completes one.
	Turn time.Duration
}

// Paces for small answers, and for downloads that are costly to duplicate.
var (
	Small = Pace{Hedge: 400 * time.Millisecond, Width: 16}
	Large = Pace{Hedge: 3 * time.Second, Width: 3, Turn: 30 * time.Second}
)

// Race runs attempt on the pool's servers, best first, and returns the first
// success. So an attempt must verify what it fetches. Attempts run
// concurrently, and losers may still be ending when Race returns. If all fail,
// the error is an *Unserved. It does not wait for servers that hung a moment ago,
// if most lack the file. It is then Absent only if the user named none of those.
func Race[T any](ctx context.Context, p *Pool, pace Pace, attempt func(context.Context, Server) (T, error)) (T, error) {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	c := p.newCanvass(end)
	return race(ctx, p, slices.Concat(c.prompt, c.hung), pace, func(ctx context.Context, s Server) (T, error) {
		endProbe := probe(ctx, s)
		value, err := attempt(ctx, s)
		alive := endProbe()
		if ctx.Err() != nil { // the server is not to blame
			return value, err
		}
		return value, c.hear(s, err, alive)
	})
}

// Seek is Race for what few servers have. It asks in random order and ranks none.
// Otherwise the honest ones that lack it would go to the back, and leave the front to liars that stall.
func Seek[T any](ctx context.Context, p *Pool, pace Pace, attempt func(context.Context, Server) (T, error)) (T, error) {
	servers := p.Servers()
	shuffle(servers)
	return race(ctx, new(Pool), servers, pace, attempt)
}

// race is Race, in the given order. It ranks those of the servers that are in p.
func race[T any](ctx context.Context, p *Pool, waiting []Server, pace Pace, attempt func(context.Context, Server) (T, error)) (winner T, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		server Server
		value  T
		err    error
		cutOff bool
	}
	results := make(chan result, len(waiting))
	hedge := time.NewTimer(pace.Hedge)
	defer hedge.Stop()
	failures := new(Unserved)
	width, least := newWidth(pace), 0
	for flying, cutOff := 0, 0; ; {
		for ; flying < max(width.now(), least) && len(waiting) > 0; flying, waiting = flying+1, waiting[1:] {
			s := waiting[0]
			turn, end := pace.turn(ctx, cutOff, len(waiting)-1)
			go func() {
				defer end()
				value, err := attempt(turn, s)
				results <- result{s, value, err, turn.Err() != nil}
			}()
		}
		if flying == 0 {
			return winner, failures
		}
		select {
		case r := <-results:
			if r.err != nil && ctx.Err() != nil {
				return winner, context.Cause(ctx)
			}
			if p.rank(r.server, r.err == nil); r.err == nil {
				return r.value, nil
			}
			if flying--; r.cutOff {
				if cutOff == 0 { // liars can hold all the first places, and only a third of random ones
					shuffle(waiting)
				}
				waiting, cutOff = append(waiting, r.server), cutOff+1
			} else {
				failures.add(r.server, r.err)
			}
		case <-pace.All:
			pace.All, least = nil, flying+len(waiting)
		case due := <-hedge.C:
			width.double(due)
			hedge.Reset(pace.Hedge)
		case <-ctx.Done():
			return winner, context.Cause(ctx)
		}
	}
}

func shuffle(servers []Server) {
	rand.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
}

// turn returns the context of an attempt that keeps some others waiting.
func (pace Pace) turn(ctx context.Context, cutOff, others int) (context.Context, context.CancelFunc) {
	if pace.Turn == 0 || others == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, pace.Turn<<min(cutOff/pace.Width, 16))
}
