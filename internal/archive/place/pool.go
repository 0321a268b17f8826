package place

import (
	"cmp"
	"container/heap"
	"context"
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// lookForOtherPayee bounds the search for a provider under another owner.
	lookForOtherPayee = 64
	// maxStrikes is how many uploads in a row may fail before a provider is left alone.
	maxStrikes = 3
	// trialCopies is how many copies a provider on trial gets: enough to be audited
	// again, and few to make anew if it fails.
	trialCopies = 16
	// uploadsEach is how many uploads one provider gets at once. It refuses more
	// than its limit, which others may be using too.
	uploadsEach = upload.MaxAtOnce / 2
)

// A pool chooses providers for new copies: the one that holds least among
// those with room, and if it can, one whose payee has no copy of the item yet.
// It is safe for concurrent use.
type pool struct {
	mu        sync.Mutex
	providers []catalog.Provider
	// Seats that were too full for some item wait apart until a smaller one
	// comes, or every choice would first step over all the small, full providers.
	open, full queue
	seats      map[mesh.ProviderID]*seat
	onTrial    []*seat
	holding    []bool // by provider: whether it has copies that are known to be complete; never changed
	uploading  map[mesh.ProviderID]chan struct{}
	health     *health.Health
	out        map[mesh.ProviderID]bool         // the providers that were given up on
	struck     archive.Listing[archive.Problem] // the same, and why
}

type seat struct {
	*catalog.Provider
	used    uint64
	strikes int
	trial   bool
	drained bool   // see avoidDrained
	given   int    // copies reserved
	in      *queue // nil once struck out
	index   int
}

func (s *seat) room() uint64 {
	if s.Capacity == 0 {
		return math.MaxUint64
	}
	return s.Capacity - min(s.used, s.Capacity)
}

// newPool takes the providers that can accept uploads and that allow admits, or
// that hold nothing and trial admits.
func newPool(v *catalog.Version, allow, trial func(mesh.ProviderID) bool) (*pool, error) {
	p := &pool{providers: v.Providers(), seats: map[mesh.ProviderID]*seat{}, uploading: map[mesh.ProviderID]chan struct{}{}}
	p.health, p.out = new(health.Health), map[mesh.ProviderID]bool{}
	p.open.less = func(a, b *seat) bool {
		if a.trial != b.trial {
			return b.trial
		}
		if a.drained != b.drained {
			return b.drained
		}
		return cmp.Or(cmp.Compare(a.used, b.used), cmp.Compare(a.ID, b.ID)) < 0
	}
	p.full.less = func(a, b *seat) bool { return a.room() > b.room() }
	p.holding = make([]bool, len(p.providers))
	for i := range p.providers {
		host := &p.providers[i]
		if host.Retired || host.Kind != catalog.Daemon {
			continue
		}
		held, err := v.Holdings(host.ID, catalog.Eventually)
		if err != nil {
			return nil, err
		}
		complete, err := v.Holdings(host.ID, 0)
		if err != nil {
			return nil, err
		}
		p.holding[i] = complete.Placements > 0
		allowed := allow == nil || allow(host.ID)
		onTrial := trial != nil && held.Placements == 0 && trial(host.ID)
		if !allowed && !onTrial {
			continue
		}
		p.seats[host.ID] = &seat{Provider: host, used: held.Bytes, trial: !allowed}
		heap.Push(&p.open, p.seats[host.ID])
		if !allowed {
			p.onTrial = append(p.onTrial, p.seats[host.ID])
		}
	}
	return p, nil
}

// avoidDrained puts last the providers that have had copies released since a change.
// Being emptiest, they would get back just what a move has taken off them.
func (p *pool) avoidDrained(v *catalog.Version, since uint64) {
	for id, s := range p.seats {
		s.drained = v.ReleasedSince(id, since)
	}
	heap.Init(&p.open)
}

// reserve picks a provider for a copy of it, other than its holders and those
// tried, and counts the bytes against it. It returns nil if there is none.
// Only a spare copy may go to a provider that fails or has lapsed, and to one on trial only if no other can take it.
func (p *pool) reserve(it catalog.Item, tried []mesh.ProviderID, spare bool) *catalog.Provider {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.full.Len() > 0 && p.full.seats[0].room() >= it.Size {
		heap.Push(&p.open, heap.Pop(&p.full))
	}
	var best *seat
	var seen []*seat
	for p.open.Len() > 0 && (best == nil || len(seen) < lookForOtherPayee && !p.open.seats[0].trial) {
		s := heap.Pop(&p.open).(*seat)
		if s.trial && s.given == trialCopies {
			continue // and stays out
		}
		if s.room() < it.Size {
			heap.Push(&p.full, s)
			continue
		}
		seen = append(seen, s)
		if _, holds := it.Holder(s.ID); holds || slices.Contains(tried, s.ID) || !spare && !p.health.Trusted(s.ID) {
			continue
		}
		samePayee := func(h catalog.Holder) bool { return payee(&p.providers[h.Provider]) == payee(s.Provider) }
		if !slices.ContainsFunc(it.Holders, samePayee) {
			best = s
			break
		}
		best = cmp.Or(best, s)
	}
	if best != nil {
		best.used, best.given = best.used+it.Size, best.given+1
	}
	for _, s := range seen {
		heap.Push(&p.open, s)
	}
	if best == nil {
		return nil
	}
	return best.Provider
}

// reserveTrial is reserve among the providers on trial alone, for a copy beyond those needed.
func (p *pool) reserveTrial(it catalog.Item) *catalog.Provider {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range p.onTrial {
		if _, holds := it.Holder(s.ID); !holds && s.in != nil && s.given < trialCopies && s.room() >= it.Size {
			s.used, s.given = s.used+it.Size, s.given+1
			heap.Fix(s.in, s.index)
			return s.Provider
		}
	}
	return nil
}

// cancel gives back the bytes of a reservation that was not used.
func (p *pool) cancel(id mesh.ProviderID, size uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := p.seats[id]
	if s.used -= size; s.in != nil {
		heap.Fix(s.in, s.index)
	}
}

// takeTurn waits until a provider may be sent another upload. The caller must
// then tell end why it was not stored, or nil.
func (p *pool) takeTurn(ctx context.Context, id mesh.ProviderID) (end func(failure error), err error) {
	p.mu.Lock()
	if p.uploading[id] == nil {
		p.uploading[id] = make(chan struct{}, uploadsEach)
	}
	turns := p.uploading[id]
	p.mu.Unlock()
	select {
	case turns <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if p.struckOut(id) {
		<-turns
		return nil, errors.New("its last uploads failed")
	}
	return func(failure error) {
		if ctx.Err() == nil && !errors.Is(failure, errSpoiled) { // otherwise the fault is on this side
			p.judge(id, failure)
		}
		<-turns
	}, nil
}

func (p *pool) struckOut(id mesh.ProviderID) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.out[id]
}

// judge records whether a provider stored an upload. One that only has a lost
// copy overwritten may have had no seat, and gets one that is in no queue.
func (p *pool) judge(id mesh.ProviderID, failure error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := p.seats[id]
	if s == nil {
		s = &seat{Provider: &p.providers[id]}
		p.seats[id] = s
	}
	if s.strikes++; failure == nil {
		s.strikes = 0
	}
	if s.strikes >= maxStrikes {
		p.strikeOut(s, failure)
	}
}

// strikeOut gives up on a provider. The caller holds the lock.
func (p *pool) strikeOut(s *seat, why error) {
	if s.in != nil {
		heap.Remove(s.in, s.index)
	}
	if !p.out[s.ID] {
		p.out[s.ID] = true
		p.struck.Add(archive.Problem{What: s.Name, Why: why.Error()})
	}
}

// unseatRetired gives up on the providers that a later version has retired.
func (p *pool) unseatRetired(providers []catalog.Provider) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for id, s := range p.seats {
		if providers[id].Retired {
			p.strikeOut(s, errors.New("it was retired meanwhile"))
		}
	}
}

func payee(p *catalog.Provider) string { return cmp.Or(p.Payee, p.Name) }

// queue is a heap of seats.
type queue struct {
	seats []*seat
	less  func(a, b *seat) bool
}

func (q *queue) Len() int { return len(q.seats) }

func (q *queue) Less(i, j int) bool { return q.less(q.seats[i], q.seats[j]) }

func (q *queue) Swap(i, j int) {
	q.seats[i], q.seats[j] = q.seats[j], q.seats[i]
	q.seats[i].index, q.seats[j].index = i, j
}

func (q *queue) Push(x any) {
	s := x.(*seat)
	s.in, s.index = q, len(q.seats)
	q.seats = append(q.seats, s)
}

func (q *queue) Pop() any {
	s := q.seats[len(q.seats)-1]
	q.seats, s.in = q.seats[:len(q.seats)-1], nil
	return s
}
