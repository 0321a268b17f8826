// Package line keeps one command's transfers from starving each other.
//
// Each transfer has a limit on the time without progress. Many at once, on a slow
// line or under a peer's limit on rate, can all miss it although the peer is sound.
// So a transfer that starved in company is tried again alone. If it then gets
// through, fewer run at once from then on. If not, the fault is the peer's.
// Beside transfers that take long, another peer's prompt answers stand in for an empty line.
package line

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// capacity is the room on a line, and how many transfers it takes at first.
	// Each takes an equal part, by how many are allowed when it asks.
	capacity = 1 << 20
	// backOff divides the number of transfers that starved each other.
	backOff = 4
	// turn is how long a transfer that can be resumed may keep others waiting for room.
	turn = 5 * time.Second
)

// Line admits transfers in the order that they ask. It is safe for concurrent use.
type Line struct {
	// Mute, if set, spares transfers the wait for each other's trials, and for long transfers.
	Mute Mute

	room *semaphore.Weighted
	// trials is held whole by a trial that runs alone, and in part by one beside other transfers.
	trials  *semaphore.Weighted
	starved atomic.Int64 // transfers that are at a trial or await one

	mu      sync.Mutex
	allowed float64 // transfers at once
	running map[*attempt]struct{}
	peers   map[string]*peer
}

// An attempt is one try of a transfer.
type attempt struct {
	crowd int // the most that ran at once while it did, itself included
}

type peer struct {
	// trial is held by the one transfer that finds out for all whether the peer is at fault.
	trial   *semaphore.Weighted
	awaited int  // by transfers that have starved
	running int  // transfers
	answers bool // its last transfer succeeded
	cleared int  // how often one has found that it is not
	silent  bool // it starved a transfer that ran alone, and has answered none since
}

// New returns a line that holds nothing back until transfers starve.
func New() *Line {
	return &Line{room: semaphore.NewWeighted(capacity), trials: semaphore.NewWeighted(capacity), allowed: capacity, running: map[*attempt]struct{}{}, peers: map[string]*peer{}}
}

// TimedOut reports whether err is a missed time limit, which is how most transfers starve.
func TimedOut(err error) bool {
	e, ok := errors.AsType[net.Error](err)
	return ok && e.Timeout()
}

// Carry runs a transfer with the named peer when there is room, and returns its last
// error. It calls try again only after an error that starved accepts, and only alone
// or after another transfer got through, so it ends. Try must not call Carry.
//
// A dead peer holds up the line for one time limit, however many transfers wait for it.
func (l *Line) Carry(ctx context.Context, name string, starved func(error) bool, try func() error) error {
	for {
		l.mu.Lock()
		p := l.peer(name)
		cleared, allowed := p.cleared, int64(l.allowed)
		l.mu.Unlock()
		crowd, err := l.run(ctx, p, allowed, try)
		if ctx.Err() != nil {
			return err
		}
		if hungry := err != nil && starved(err); !hungry || crowd == 1 {
			l.note(p, hungry, err == nil)
			return err
		}
		if again, err := l.judge(ctx, trial{p, crowd, err, starved, try}, cleared); !again {
			return err
		}
	}
}

func (l *Line) await(p *peer, change int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	p.awaited += change
	l.starved.Add(int64(change))
}

// Wanted reports whether a transfer that has run for so long, and has just made progress,
// should end as a success and ask for room again. Otherwise a trial stops the line until the
// slowest transfer is over, and a racer may wait behind the very read that it is to race.
func (l *Line) Wanted(ran time.Duration) bool {
	return l.starved.Load() > 0 || ran >= turn && !l.room.TryAcquire(0) // which fails only if some wait
}

// run calls try among at most so many transfers, and returns the most that there were.
func (l *Line) run(ctx context.Context, p *peer, among int64, try func() error) (crowd int, err error) {
	if err := l.room.Acquire(ctx, capacity/among); err != nil {
		return 0, err
	}
	defer l.room.Release(capacity / among)
	a := new(attempt)
	l.mu.Lock()
	l.running[a] = struct{}{}
	p.running++
	for other := range l.running {
		other.crowd = max(other.crowd, len(l.running))
	}
	l.mu.Unlock()
	err = try()
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.running, a)
	p.running, p.answers = p.running-1, err == nil
	return a.crowd, err
}

// note records how a transfer ended. Each round of successes allows one more at
// once, so that a passing jam does not slow the rest of a long command.
func (l *Line) note(p *peer, silent, succeeded bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if p.silent = silent; succeeded {
		l.allowed = min(l.allowed+1/l.allowed, capacity)
	}
}

// Silent reports whether the named peer starved a transfer that ran alone, and has answered none since.
func (l *Line) Silent(name string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.peer(name).silent
}

// peer returns the record of a name. The caller holds the lock.
func (l *Line) peer(name string) *peer {
	if l.peers[name] == nil {
		l.peers[name] = &peer{trial: semaphore.NewWeighted(1)}
	}
	return l.peers[name]
}
