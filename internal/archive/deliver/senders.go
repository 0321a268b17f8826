package deliver

import (
	"context"
	"sync"
	"time"
)

const (
	// ParallelAuditors is how many auditors are sent one change at once.
	ParallelAuditors = 32
	// PlaceTime is how long a sender keeps its place, beyond what its bytes may take.
	PlaceTime = 2 * time.Second
)

// SendingPlaces keeps uploads of changes from crowding the archive's link. Each change
// has places of its own, so an auditor that claims to lack the whole chain holds up none
// that lacks only the newest. It is safe for concurrent use.
type SendingPlaces struct {
	byChange sync.Map // of a channel with a token for each sender
}

// Take waits for a place to send so many bytes of a change. A sender that is slow
// goes on, but loses its place, so auditors that stall cannot keep them all.
func (p *SendingPlaces) Take(ctx context.Context, seq uint64, size int64) (leave func(), err error) {
	stored, _ := p.byChange.LoadOrStore(seq, make(chan struct{}, ParallelAuditors))
	places := stored.(chan struct{})
	select {
	case places <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	free := sync.OnceFunc(func() { <-places })
	overdue := time.AfterFunc(PlaceTime+time.Duration(size)*slowestPerByte, free)
	return func() { overdue.Stop(); free() }, nil
}
