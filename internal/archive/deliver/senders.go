package deliver

import (
	"context"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	// ParallelAuditors is how many auditors are sent one change at once, until uploads show that the link has room for more.
	ParallelAuditors = 32
	// mostGrowth bounds how many places take the place of one upload that was quick.
	mostGrowth = 8
	// PlaceTime is how long a sender keeps its place, beyond what its bytes may take.
	PlaceTime = 2 * time.Second
)

// SendingPlaces keeps uploads of changes from crowding the archive's link. Each change
// has places of its own, so an auditor that claims to lack the whole chain holds up none
// that lacks only the newest. It is safe for concurrent use.
type SendingPlaces struct {
	byChange sync.Map // of a channel with a token for each free place
}

func (p *SendingPlaces) of(seq uint64) chan struct{} {
	places := make(chan struct{}, mesh.MaxAuditors)
	open(places, ParallelAuditors)
	stored, _ := p.byChange.LoadOrStore(seq, places)
	return stored.(chan struct{})
}

// open frees some places, as far as any auditor could use them.
func open(places chan<- struct{}, count int) {
	for range count {
		wait.Signal(places)
	}
}

// Widen opens more places after an auditor has taken a whole change. If that took a quarter
// of PlaceTime, then four such uploads at once would still end within it.
func (p *SendingPlaces) Widen(seq uint64, took time.Duration) {
	open(p.of(seq), int(PlaceTime/max(took, PlaceTime/mostGrowth))-1)
}

// Take waits for a place to send so many bytes of a change. A sender that is slow
// goes on, but loses its place, so auditors that stall cannot keep them all.
func (p *SendingPlaces) Take(ctx context.Context, seq uint64, size int64) (leave func(), err error) {
	places := p.of(seq)
	select {
	case <-places:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	free := sync.OnceFunc(func() { open(places, 1) })
	overdue := time.AfterFunc(PlaceTime+time.Duration(size)*slowestPerByte, free)
	return func() { overdue.Stop(); free() }, nil
}
