package remote

import (
	"context"
	"slices"
	"sync/atomic"
	"time"
)

// A Copy is one attempt to give something to a server.
type Copy struct {
	Server
	// Rank says which of the copies it is, from 0.
	Rank int
	// Extend says that the server has answered, and that no other should be
	// added for this rank during a further step of the given length.
	Extend func(time.Duration)
}

// Spread runs attempt until it has succeeded for count ranks, each on a server
// of its own, and returns for how many it did. Each rank is a race at pace, so a
// server that is slow may be left with a copy too. Attempts may still be ending
// when Spread returns. If none succeeds, the error is an *Unserved or ctx's.
func Spread(ctx context.Context, servers []Server, count int, pace Pace, attempt func(context.Context, Copy) error) (taken int, err error) {
	type result struct {
		Copy
		err error
	}
	ranks := make([]rankRace, count)
	for i := range ranks {
		ranks[i].ctx, ranks[i].cancel = context.WithCancel(ctx)
		defer ranks[i].cancel()
	}
	waiting, flying := slices.Clip(servers), 0
	results := make(chan result, count*pace.Width)
	hedge := time.NewTimer(pace.Hedge)
	defer hedge.Stop()
	failures, width := new(Unserved), newWidth(pace)
	for taken < count {
		for ; len(waiting) > 0; flying, waiting = flying+1, waiting[1:] {
			rank := neediest(ranks, width.now())
			if rank < 0 {
				break
			}
			r := &ranks[rank]
			r.flying++
			c := Copy{waiting[0], rank, r.extend}
			go func() { results <- result{c, attempt(r.ctx, c)} }()
		}
		if flying == 0 {
			break
		}
		select {
		case got := <-results:
			r := &ranks[got.Rank]
			flying, r.flying = flying-1, r.flying-1
			switch {
			case ctx.Err() != nil && got.err != nil:
				failures.Causes, waiting = []error{context.Cause(ctx)}, nil
			case r.taken: // in a small roster, another rank may need this server
				waiting = append(waiting, got.Server)
			case got.err == nil:
				r.taken, taken = true, taken+1
				r.cancel()
			default:
				failures.add(got.Server, got.err)
			}
		case due := <-hedge.C:
			width.double(due)
			hedge.Reset(pace.Hedge)
		}
	}
	if taken == 0 {
		return 0, failures
	}
	return taken, nil
}

// rankRace is the search for one rank's server.
type rankRace struct {
	ctx      context.Context
	cancel   context.CancelFunc
	flying   int
	taken    bool
	extended atomic.Pointer[time.Time]
}

// extend counts only once, so that liars cannot take turns to hold a rank up.
func (r *rankRace) extend(d time.Duration) { r.extended.CompareAndSwap(nil, new(time.Now().Add(d))) }

// neediest returns the rank with the fewest attempts that may have another, or -1.
func neediest(ranks []rankRace, width int) int {
	best := -1
	for i := range ranks {
		r := &ranks[i]
		if until := r.extended.Load(); r.taken || r.flying >= width || r.flying > 0 && until != nil && time.Now().Before(*until) {
			continue
		}
		if best < 0 || r.flying < ranks[best].flying {
			best = i
		}
	}
	return best
}
