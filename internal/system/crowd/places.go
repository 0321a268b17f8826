package crowd

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// Places bounds how much each party has under way at once. It keeps nothing
// about a party that has nothing under way. It is safe for concurrent use.
type Places struct {
	each int64

	mu      sync.Mutex
	parties map[any]*callers
}

// callers are those of one party that have a place or wait for one.
type callers struct {
	places *semaphore.Weighted
	count  int
}

// NewPlaces returns Places that give each party so many.
func NewPlaces(each int) *Places { return &Places{each: int64(each), parties: map[any]*callers{}} }

// Do calls work once one of a party's places is free, unless ctx ends first. Any comparable value can name a party.
func (p *Places) Do(ctx context.Context, who any, work func() error) error {
	own := p.join(who)
	defer p.leave(who, own)
	if err := own.places.Acquire(ctx, 1); err != nil {
		return err
	}
	defer own.places.Release(1)
	return work()
}

func (p *Places) join(who any) *callers {
	p.mu.Lock()
	defer p.mu.Unlock()
	own := p.parties[who]
	if own == nil {
		own = &callers{places: semaphore.NewWeighted(p.each)}
		p.parties[who] = own
	}
	own.count++
	return own
}

func (p *Places) leave(who any, own *callers) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if own.count--; own.count == 0 {
		delete(p.parties, who)
	}
}
