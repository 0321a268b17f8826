// Package scrub reads every byte of a store once in a set time, so that damage is found before a reader meets it.
// It decides what to read and when. The store does the reading, and acts on what that finds.
package scrub

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	// DefaultEvery is the usual Config.Every.
	DefaultEvery = 30 * 24 * time.Hour
	// maxUnread bounds State.Unread. Further copies wait for the next pass.
	maxUnread = 1 << 14
	// reportsPerPass is how often a pass logs its progress.
	reportsPerPass = 16
)

// ErrLost is the store's error for a copy that it has proved lost.
var ErrLost = errors.New("the copy is lost")

// Store is what a scrubber reads.
type Store interface {
	// List returns the copies whose IDs begin with a byte, in any order. It fails if the store is not there.
	List(ctx context.Context, first byte) ([]mesh.ItemID, error)
	// Verify checks a few megabytes of a copy from an offset. It returns how many, and whether the copy
	// has more. A copy that is no longer in the store has none. Errors other than ErrLost prove nothing.
	Verify(ctx context.Context, id mesh.ItemID, offset uint64) (length uint64, more bool, err error)
}

// Config sets up a Scrubber.
type Config struct {
	Store Store
	// Every is the time within which every byte is to be read.
	Every time.Duration
	// Save keeps the state for the next run. It must not hold on to it.
	Save func(*State)
	Log  *slog.Logger
}

// Progress is what a scrubber shows of its work.
type Progress struct {
	// Share is the part of the pass that is done, from 0 to 1.
	Share float64
	// Due is when the read that it is at, or waits for, should begin.
	Due time.Time
	// Damaged counts the copies that this pass has proved lost, and Unread those that could not be read.
	Damaged, Unread int
}

// A Scrubber reads a store in passes, for ever.
type Scrubber struct {
	config   Config
	interval interval
	state    State
	progress atomic.Pointer[Progress]

	unsaved            bool
	savedAt, retriedAt time.Time
}

// New returns a scrubber that goes on from a saved state. The zero State begins a pass now.
func New(config Config, state State) *Scrubber {
	if state.Began.IsZero() {
		state = State{Began: wallClock()}
	}
	if state.Unread == nil {
		state.Unread = map[mesh.ItemID]uint64{}
	}
	s := &Scrubber{config: config, interval: interval(config.Every), state: state, unsaved: true}
	s.publish(state.Next)
	return s
}

// Progress may be called from any goroutine.
func (s *Scrubber) Progress() Progress { return *s.progress.Load() }

// Run scrubs until ctx ends.
func (s *Scrubber) Run(ctx context.Context) {
	defer s.config.Save(&s.state)
	for failing := false; ctx.Err() == nil; {
		err := s.scrubGroup(ctx, s.state.Next[0])
		if err != nil && !failing && ctx.Err() == nil {
			s.config.Log.Warn("the scrub waits for the store", "error", err)
		}
		if failing = err != nil; failing {
			wait.For(ctx, s.interval.lookEvery())
		}
	}
}

// scrubGroup reads what is left of the copies whose IDs begin with a byte, and moves on to the next such group.
func (s *Scrubber) scrubGroup(ctx context.Context, first byte) error {
	ids, err := s.config.Store.List(ctx, first)
	if err != nil {
		return err
	}
	compare := func(a, b mesh.ItemID) int { return bytes.Compare(a[:], b[:]) }
	slices.SortFunc(ids, compare)
	for _, id := range ids {
		if compare(id, s.state.Next) >= 0 && s.await(ctx, id) {
			s.scrubCopy(ctx, id)
		}
	}
	last := mesh.ItemID(bytes.Repeat([]byte{0xff}, len(mesh.ItemID{})))
	last[0] = first
	if !s.await(ctx, last) {
		return nil
	}
	if (int(first)+1)%(256/reportsPerPass) == 0 {
		s.report(last)
	}
	if first == 0xff {
		s.state = State{Began: s.state.Began.Add(s.interval.pass()), Unread: s.state.Unread}
	} else {
		s.state.Next, s.state.Offset = successor(last), 0
	}
	s.unsaved = true
	return nil
}

// await does the chores and waits, until the pass is due at an ID. It reports false if ctx ends first.
func (s *Scrubber) await(ctx context.Context, id mesh.ItemID) bool {
	for {
		s.retryUnread(ctx)
		s.state.followClock(s.interval, wallClock())
		s.publish(id)
		s.saveNowAndThen()
		left := s.state.due(s.interval, id).Sub(wallClock())
		if left <= 0 || !wait.For(ctx, min(left, s.interval.lookEvery())) {
			return ctx.Err() == nil
		}
	}
}

// scrubCopy reads the pass's next copy.
func (s *Scrubber) scrubCopy(ctx context.Context, id mesh.ItemID) {
	if id != s.state.Next {
		s.state.Next, s.state.Offset = id, 0
	}
	err := s.readFrom(ctx, id, s.state.Offset, func(offset uint64) { s.state.Offset = offset })
	if ctx.Err() != nil {
		return
	}
	delete(s.state.Unread, id)
	if err != nil && len(s.state.Unread) == 0 {
		s.config.Log.Warn("the scrub cannot read a copy, and will try again", "item", id, "error", err)
	}
	if err != nil && len(s.state.Unread) < maxUnread {
		s.state.Unread[id] = s.state.Offset
	} else if err != nil {
		s.state.Skipped++
	}
	s.state.Next, s.state.Offset, s.unsaved = successor(id), 0, true
}

// retryUnread returns to the copies that could not be read, if it is time for that. Failures
// can be slow, so they get a tenth of the time at most. The map's order gives each copy its turn.
func (s *Scrubber) retryUnread(ctx context.Context) {
	if wallClock().Sub(s.retriedAt).Abs() < s.interval.retryEvery() {
		return
	}
	var failing time.Duration
	for id, offset := range maps.Clone(s.state.Unread) {
		began := time.Now()
		if s.readFrom(ctx, id, offset, func(offset uint64) { s.state.Unread[id] = offset }) == nil {
			delete(s.state.Unread, id)
			s.unsaved = true
		} else if failing += time.Since(began); failing > s.interval.retryEvery()/10 || ctx.Err() != nil {
			break
		}
	}
	s.retriedAt = wallClock()
}

// readFrom reads a copy to its end, and tells reached of each offset on the way.
// It returns nil once the copy is known to be sound, lost or gone.
func (s *Scrubber) readFrom(ctx context.Context, id mesh.ItemID, offset uint64, reached func(uint64)) error {
	for ctx.Err() == nil {
		began := time.Now()
		length, more, err := s.config.Store.Verify(ctx, id, offset)
		s.rest(ctx, time.Since(began))
		if errors.Is(err, ErrLost) {
			s.config.Log.Warn("the scrub found a lost copy", "item", id, "error", err)
			s.state.Damaged++
			return nil
		} else if err != nil || !more {
			return err
		}
		offset += length
		reached(offset)
		s.unsaved = true
		s.saveNowAndThen()
	}
	return ctx.Err()
}

// rest leaves the disk to others, after a read that took so long. A busy disk is slow, so it gets longer rests.
func (s *Scrubber) rest(ctx context.Context, took time.Duration) {
	factor := time.Duration(restFactor)
	if s.state.behind(s.interval, wallClock()) > s.interval.hurryAfter() {
		factor = hurriedRestFactor
	}
	wait.For(ctx, min(factor*took, longestRest))
}

func (s *Scrubber) saveNowAndThen() {
	if s.unsaved && time.Since(s.savedAt) >= s.interval.lookEvery() {
		s.config.Save(&s.state)
		s.unsaved, s.savedAt = false, time.Now()
	}
}

// publish makes Progress current. at is the ID that is read next.
func (s *Scrubber) publish(at mesh.ItemID) {
	s.progress.Store(&Progress{
		Share: share(s.state.Next), Due: s.state.due(s.interval, at),
		Damaged: s.state.Damaged, Unread: len(s.state.Unread) + s.state.Skipped,
	})
}

// report logs that the pass has reached an ID.
func (s *Scrubber) report(reached mesh.ItemID) {
	p := s.Progress()
	behind := wallClock().Sub(p.Due)
	details := []any{"percent", int(100 * share(reached)), "damaged", p.Damaged, "unread", p.Unread, "behind", behind.Round(time.Second).String()}
	if behind > s.interval.slack() {
		s.config.Log.Warn("the scrub is late: the daemon was off, or the disk is too slow or busy", details...)
	} else {
		s.config.Log.Info("scrubbing", details...)
	}
}

// wallClock returns the time without its monotonic reading, which stands still while the machine sleeps.
func wallClock() time.Time { return time.Now().Round(0) }
