package farm

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/auditmesh/auditmesh/internal/lab/record"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// ledger counts what a farm's providers did, and logs it an epoch at a time.
type ledger struct {
	world  *world.World
	farm   int
	log    *record.Log
	honest []bool // by door
	served atomic.Int64

	mu       sync.Mutex
	refusals map[providerEpoch]*record.Refusals
	lost     map[record.Copy]bool
}

type providerEpoch struct {
	provider mesh.ProviderID
	epoch    mesh.Epoch
}

func newLedger(w *world.World, farm int, log *record.Log) *ledger {
	l := &ledger{world: w, farm: farm, log: log, refusals: map[providerEpoch]*record.Refusals{}, lost: map[record.Copy]bool{}}
	for door := range world.Door(w.Doors()) {
		l.honest = append(l.honest, w.HonestDoor(door))
	}
	return l
}

func (l *ledger) note(req world.Request, reaction world.Reaction, outcome mesh.Outcome) {
	l.served.Add(1)
	if len(l.world.Conduct(req.Provider)) == 0 {
		return
	}
	epoch, slot, _ := l.world.Schedule.At(req.Time)
	l.mu.Lock()
	defer l.mu.Unlock()
	r := l.refusals[providerEpoch{req.Provider, epoch}]
	if r == nil {
		r = new(record.Refusals)
		l.refusals[providerEpoch{req.Provider, epoch}] = r
	}
	if reaction != (world.Reaction{}) {
		r.Slots |= 1 << slot
	}
	switch placement := (record.Copy{Provider: req.Provider, Item: req.Item}); {
	case reaction.Lost && !l.lost[placement]:
		l.lost[placement] = true
		l.log.Add(record.Entry{Kind: record.LostCopy, Who: l.farm, Epoch: epoch, Provider: req.Provider, Item: req.Item})
	case !reaction.Lost && l.honest[req.Door]:
		r.Asked++
		if outcome.Failed() {
			r.Refused++
		}
	}
}

// keep logs the counts at the end of each epoch, and when ctx ends.
func (l *ledger) keep(ctx context.Context) {
	for epoch := l.world.Schedule.First; ctx.Err() == nil; epoch++ {
		wait.Until(ctx, l.world.Schedule.Start(epoch+1))
		l.log.Add(record.Entry{Kind: record.Served, Who: l.farm, Epoch: epoch, Count: int(l.served.Swap(0))})
		l.mu.Lock()
		refusals := l.refusals
		l.refusals = map[providerEpoch]*record.Refusals{}
		l.mu.Unlock()
		for key, r := range refusals {
			if r.Slots != 0 {
				l.log.Add(record.Entry{Kind: record.Refused, Who: l.farm, Epoch: key.epoch, Provider: key.provider, Refusals: r})
			}
		}
	}
}
