package remote

import (
	"context"
	"math/bits"
	"sync"
	"time"
)

const (
	// The first wave has one spare server for every spareParts answers that are wanted.
	// With 15 of 300 auditors silent, 113 then give 100 answers in all but one search in 100,000.
	spareParts = 8
	// firstWavePatience is the longest that the other servers are held back.
	firstWavePatience = time.Second
)

// waves pace a search for a caller that is waiting. The first wave is as many servers as must be heard
// and a few more, all asked at once. The others are asked only if those will not do.
//
// Waves only delay requests. The poll alone decides when enough has been heard.
// Nil waves delay nothing.
type waves struct {
	search context.Context
	first  map[Server]bool
	wanted int
	began  time.Time
	// rest ends when the other servers are to be asked.
	rest    context.Context
	askRest context.CancelFunc
	// proved ends with the first valid answer. Until then, walks take turns.
	proved   context.Context
	endTurns context.CancelFunc
	turn     chan struct{}

	mu                    sync.Mutex
	heard, failed, walked int
}

// newWaves takes the servers in the order in which they will be asked. The waves end with ctx.
func newWaves(ctx context.Context, servers []Server, wanted int) *waves {
	w := &waves{search: ctx, first: map[Server]bool{}, wanted: wanted, began: time.Now(), turn: make(chan struct{}, 1)}
	for _, s := range servers[:min(len(servers), wanted+wanted/spareParts+1)] {
		w.first[s] = true
	}
	w.rest, w.askRest = context.WithTimeout(ctx, firstWavePatience)
	w.proved, w.endTurns = context.WithCancel(ctx)
	return w
}

// await returns when a server is to be asked, or else false when the search has ended.
func (w *waves) await(s Server) bool {
	if w == nil || w.first[s] {
		return true
	}
	<-w.rest.Done()
	return w.search.Err() == nil
}

// hear notes that a server has answered or failed. needsAll says that the poll will not end with the wanted answers.
func (w *waves) hear(valid, needsAll bool) {
	if w == nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if !valid {
		w.failed++
	} else if w.heard++; w.heard == (w.wanted+1)/2 {
		time.AfterFunc(time.Since(w.began)/2, w.askRest) // the other half is late by then
	}
	if valid {
		w.endTurns()
	}
	if needsAll || len(w.first)-w.failed < w.wanted {
		w.askRest()
	}
}

// takeTurn delays a walk through changes of charter, which are large, since the first to end makes the same
// walk free for all other servers. The number of walks doubles with each Small.Hedge. After the first
// valid answer none is delayed, since the poll's time limits begin no sooner.
func (w *waves) takeTurn(ctx context.Context) (end func()) {
	if w == nil {
		return func() {}
	}
	w.mu.Lock()
	w.walked++
	delay := Small.Hedge * time.Duration(bits.Len(uint(w.walked)))
	w.mu.Unlock()
	select {
	case w.turn <- struct{}{}:
		return func() { <-w.turn }
	case <-time.After(delay):
	case <-w.proved.Done():
	case <-ctx.Done():
	}
	return func() {}
}
