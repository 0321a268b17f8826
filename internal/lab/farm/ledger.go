package farm

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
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
	// inSlot counts each provider's requests from auditors, in even and in odd slots. Many
	// come just after a slot begins, and must not count for the last because its end is noticed late.
	inSlot [][2]atomic.Uint32

	mu       sync.Mutex
	refusals map[providerEpoch]*record.Refusals
	lost     map[record.Copy]bool
	missed   []time.Time // by provider, when a miss was last logged
}

type providerEpoch struct {
	provider mesh.ProviderID
	epoch    mesh.Epoch
}

func newLedger(w *world.World, farm int, log *record.Log) *ledger {
	l := &ledger{world: w, farm: farm, log: log, refusals: map[providerEpoch]*record.Refusals{}, lost: map[record.Copy]bool{}}
	l.inSlot = make([][2]atomic.Uint32, w.Providers)
	l.missed = make([]time.Time, w.Providers)
	for door := range world.Door(w.Doors()) {
		l.honest = append(l.honest, w.HonestDoor(door))
	}
	return l
}

// longestAudit is the most that an auditor's read asks for. Clients read whole items, which are longer.
const longestAudit = 4 * content.ChunkSize

// isAudit reports whether a request is for a small part of an item.
func isAudit(req world.Request) bool {
	return req.Range.Length <= longestAudit && req.Range.Length < req.Size
}

// miss logs that a provider failed a read, if the reader was honest.
func (l *ledger) miss(req world.Request) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.honest[req.Door] && req.Time.Sub(l.missed[req.Provider]) >= record.MissedPace {
		l.missed[req.Provider] = req.Time
		l.log.Add(record.Entry{Time: req.Time, Kind: record.Missed, Who: l.farm, Provider: req.Provider})
	}
}

// count takes a request for so many bytes.
func (l *ledger) count(p mesh.ProviderID, length uint64, at time.Time) {
	if l.served.Add(1); length <= longestAudit {
		epoch, slot, _ := l.world.Schedule.At(at)
		l.inSlot[p][l.world.Schedule.Number(epoch, slot)&1].Add(1)
	}
}

func (l *ledger) note(req world.Request, reaction world.Reaction, outcome mesh.Outcome) {
	l.count(req.Provider, req.Range.Length, req.Time)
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

// watchSlots returns at the end of an epoch. It logs the busiest slot of each
// provider that got over half as much again as the least plan.
func (l *ledger) watchSlots(ctx context.Context, epoch mesh.Epoch) {
	peaks := make([]int, len(l.inSlot))
	for slot := range mesh.Slot(l.world.Slots) {
		wait.Until(ctx, l.world.Schedule.SlotStart(epoch, slot+1))
		for p := range peaks {
			peaks[p] = max(peaks[p], int(l.inSlot[p][l.world.Schedule.Number(epoch, slot)&1].Swap(0)))
		}
	}
	for p, peak := range peaks {
		if 2*peak > 3*l.world.Auditors {
			l.log.Add(record.Entry{Kind: record.Peak, Who: l.farm, Epoch: epoch, Provider: mesh.ProviderID(p), Count: peak})
		}
	}
}

// keep logs the counts at the end of each epoch, and when ctx ends.
func (l *ledger) keep(ctx context.Context) {
	l.log.Add(record.Entry{Kind: record.FarmStarted, Who: l.farm})
	now, _, _ := l.world.Schedule.At(time.Now())
	for epoch := max(now, l.world.Schedule.First); ctx.Err() == nil; epoch++ {
		l.watchSlots(ctx, epoch)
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
