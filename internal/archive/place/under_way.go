package place

import (
	"maps"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Tasks is the set of tasks that are under way, by item. The service keeps one for its whole life, so that a round
// need not wait for the last: it starts only what is not in the set. The limits on providers and on the
// archive's line are here too, since they hold for all rounds together.
//
// The zero value is empty. It is safe for concurrent use.
type Tasks struct {
	turns turns

	mu sync.Mutex
	// items has each task from its start until its result is signed, with the copier that runs it.
	items map[claim]*copier
	// filling has the providers that are getting extra copies.
	filling map[mesh.ProviderID]*copier
	// load counts the running tasks by what they wait for.
	load  map[bottleneck]int
	lines map[class]*semaphore.Weighted
	// rounds numbers the rounds. newest has the highest that has begun to start tasks, of those with upkeep and those without.
	rounds uint64
	newest map[bool]uint64
}

// A claim stands for one task. An item that comes down to its last copy gets an urgent task beside any other, which may be slow.
type claim struct {
	item   mesh.ItemID
	urgent bool
}

func (s *Tasks) lock() (unlock func()) {
	s.mu.Lock()
	if s.items == nil {
		s.items, s.filling, s.load = map[claim]*copier{}, map[mesh.ProviderID]*copier{}, map[bottleneck]int{}
		s.lines, s.newest = map[class]*semaphore.Weighted{}, map[bool]uint64{}
	}
	return s.mu.Unlock
}

func (s *Tasks) isTaken(k claim) bool {
	return s.items[k] != nil || s.items[claim{k.item, true}] != nil
}

// has reports whether another task already does a claim's work.
func (s *Tasks) has(k claim) bool {
	defer s.lock()()
	return s.isTaken(k)
}

// add enters a task, unless another does its work.
func (s *Tasks) add(k claim, by *copier) (added bool) {
	defer s.lock()()
	if added = !s.isTaken(k); added {
		s.items[k] = by
	}
	return added
}

func (s *Tasks) remove(k claim) {
	defer s.lock()()
	delete(s.items, k)
}

// mayFill reports whether a copier is the one that gives a provider extra copies. The first to ask is.
func (s *Tasks) mayFill(p mesh.ProviderID, by *copier) bool {
	defer s.lock()()
	if s.filling[p] == nil {
		s.filling[p] = by
	}
	return s.filling[p] == by
}

// removeAll takes out what a copier has left, as when it could not sign.
func (s *Tasks) removeAll(of *copier) {
	defer s.lock()()
	maps.DeleteFunc(s.items, func(_ claim, by *copier) bool { return by == of })
	maps.DeleteFunc(s.filling, func(_ mesh.ProviderID, by *copier) bool { return by == of })
}

// newRound returns a function for a round to call before each task. It reports whether a later round of
// the same kind has begun to start tasks. That one has planned the same items again, so this one leaves the rest to it.
func (s *Tasks) newRound(upkeep bool) (superseded func() bool) {
	defer s.lock()()
	s.rounds++
	number := s.rounds
	return func() bool {
		defer s.lock()()
		s.newest[upkeep] = max(s.newest[upkeep], number)
		return s.newest[upkeep] > number
	}
}

// line returns the room on the archive's line for a class of tasks.
func (s *Tasks) line(k class, parallel int) *semaphore.Weighted {
	defer s.lock()()
	if s.lines[k] == nil {
		s.lines[k] = semaphore.NewWeighted(transfer.AtOnce(parallel))
	}
	return s.lines[k]
}

// leastLoaded returns the one of some holders that fewest tasks of a class wait for, and how many do.
func (s *Tasks) leastLoaded(holders []mesh.ProviderID, k class) (least bottleneck, tasks int) {
	defer s.lock()()
	for i, p := range holders {
		if b := (bottleneck{holder: p, class: k}); i == 0 || s.load[b] < s.load[least] {
			least = b
		}
	}
	return least, s.load[least]
}

func (s *Tasks) addLoad(b bottleneck, tasks int) {
	defer s.lock()()
	if s.load[b] += tasks; s.load[b] == 0 {
		delete(s.load, b)
	}
}

// A Budget is how many bytes may still be copied. It is safe for concurrent use.
type Budget struct {
	mu   sync.Mutex
	left uint64
}

// NewBudget returns a budget of so many bytes.
func NewBudget(bytes uint64) *Budget { return &Budget{left: bytes} }

// take sets aside the bytes of as many copies as fit, and returns how many that is.
func (b *Budget) take(size uint64, copies int) int {
	b.mu.Lock()
	defer b.mu.Unlock()
	fit := min(b.left/size, uint64(copies))
	b.left -= fit * size
	return int(fit)
}

// Take sets aside the bytes of one copy, and reports whether they fit.
func (b *Budget) Take(size uint64) bool { return b.take(size, 1) == 1 }

// GiveBack returns bytes that were set aside and not copied.
func (b *Budget) GiveBack(bytes uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.left += bytes
}
