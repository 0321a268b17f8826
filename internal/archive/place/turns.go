package place

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// uploadsEach is how many uploads one provider gets at once, and how many fetches of small items. It refuses more
	// than its limit, which others may be using too.
	uploadsEach = upload.MaxAtOnce / 2
	// fetchesEach is how many other fetches it gets, and how many checks. A daemon runs no more, and a long wait in its queue would look like a stall.
	fetchesEach = 4
	// slowEach is how many fetches of one provider may be so slow that they do not count.
	slowEach = 16
	// servedEach is how many fetches one holder serves at once. On a line of 2 Mbit/s each then gets twice slowFetch.
	servedEach = 8
)

// A class sets apart the tasks that must not wait for long transfers: those for an item's last copy, and those for a small item.
type class struct{ urgent, small bool }

// A gate bounds transfers of one kind at one provider. Beyond its limit it has one turn for each class but the usual.
type gate struct {
	usual chan struct{}
	spare map[class]chan struct{}
}

func newGate(limit int) gate {
	g := gate{make(chan struct{}, limit), map[class]chan struct{}{}}
	for _, k := range []class{{urgent: true}, {small: true}, {urgent: true, small: true}} {
		g.spare[k] = make(chan struct{}, 1)
	}
	return g
}

// enter waits for a turn. leave gives it back, and may be called more than once.
func (g gate) enter(ctx context.Context, k class) (leave func(), err error) {
	if leave, free := g.tryEnter(); free {
		return leave, nil
	}
	taken := g.usual
	select {
	case g.usual <- struct{}{}:
	case g.spare[k] <- struct{}{}:
		taken = g.spare[k]
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	return sync.OnceFunc(func() { <-taken }), nil
}

// tryEnter takes a usual turn, if one is free.
func (g gate) tryEnter() (leave func(), free bool) {
	select {
	case g.usual <- struct{}{}:
		return sync.OnceFunc(func() { <-g.usual }), true
	default:
		return nil, false
	}
}

// gates are those of one provider.
type gates struct {
	// checks are the orders to verify its own copies, and serving the fetches that others make from it.
	uploads, fetches, smallFetches, slowFetches, checks, serving gate
	// toServe counts the fetches from it that run or wait.
	toServe atomic.Int64
}

// turns has the gates of all providers. The zero value is ready, and is safe for concurrent use.
type turns struct {
	mu sync.Mutex
	of map[mesh.ProviderID]*gates
	// choosing makes the choice of a holder one step with counting it.
	choosing sync.Mutex
}

func (t *turns) at(id mesh.ProviderID) *gates {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.of == nil {
		t.of = map[mesh.ProviderID]*gates{}
	}
	if t.of[id] == nil {
		t.of[id] = &gates{
			uploads: newGate(uploadsEach), fetches: newGate(fetchesEach), smallFetches: newGate(uploadsEach), slowFetches: newGate(slowEach),
			checks: newGate(fetchesEach), serving: newGate(servedEach),
		}
	}
	return t.of[id]
}

// takeHolder picks the least busy of an item's holders, and waits until it may serve another fetch. The caller must call served afterwards.
func (t *turns) takeHolder(ctx context.Context, holders []mesh.ProviderID, k class) (_ mesh.ProviderID, served func(), err error) {
	t.choosing.Lock()
	id := slices.MinFunc(holders, func(a, b mesh.ProviderID) int { return int(t.at(a).toServe.Load() - t.at(b).toServe.Load()) })
	g := t.at(id)
	g.toServe.Add(1)
	t.choosing.Unlock()
	leave, err := g.serving.enter(ctx, k)
	if err != nil {
		g.toServe.Add(-1)
		return 0, nil, err
	}
	return id, func() { g.toServe.Add(-1); leave() }, nil
}

// tryHolder is takeHolder for one holder, if that may serve another fetch now.
func (t *turns) tryHolder(id mesh.ProviderID) (served func(), free bool) {
	g := t.at(id)
	leave, free := g.serving.tryEnter()
	if !free {
		return nil, false
	}
	g.toServe.Add(1)
	return func() { g.toServe.Add(-1); leave() }, true
}
