package shards

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
)

const (
	// A holder that has failed is tried again after a rest, which doubles from minRest to
	// maxRest. A row that cannot do without it waits for at most shortRest.
	minRest, maxRest = 250 * time.Millisecond, 30 * time.Second
	shortRest        = 500 * time.Millisecond
	// slowAnswer is the latency beyond which no read relies on one holder alone.
	slowAnswer = time.Second
)

type holder struct {
	Share
	record
	asked   bool
	lastRun int       // cells in its last request
	doing   *transfer // nil while it is idle
	// pausedUntil is zero unless it is in a pause, as of the present round of assigning.
	pausedUntil time.Time
	pauses      int // that it has claimed in this read
}

// idle reports whether the holder can be asked now.
func (h *holder) idle() bool { return h.doing == nil && h.pausedUntil.IsZero() }

// sound reports whether the holder is counted on to send what it is asked for.
func (h *holder) sound() bool {
	return h.strikes == 0 && (h.Tier != download.LastResort || h.Bytes > 0)
}

func (h *holder) rested(now time.Time, longest time.Duration) bool {
	return h.strikes == 0 || now.Sub(h.failedAt) >= min(minRest<<min(h.strikes-1, 10), longest)
}

// or fills what is unknown of a holder's speed from a guess.
func (r record) or(guess record) record {
	r.latency, r.cellTime = cmp.Or(r.latency, guess.latency), cmp.Or(r.cellTime, guess.cellTime)
	return r
}

// timeFor returns how long the holder takes to send a block, once it has begun to answer.
func (r record) timeFor(b *block) time.Duration {
	return r.cellTime * time.Duration(b.width()) / stripe.CellSize
}

// blend moves an estimate a part of the way to a sample.
func blend(estimate, sample time.Duration, parts time.Duration) time.Duration {
	if estimate == 0 {
		return max(sample, 1)
	}
	return max(estimate+(sample-estimate)/parts, 1)
}

// A transfer is one request to one holder, for its cells of consecutive blocks.
type transfer struct {
	holder *holder
	blocks []*block // those that it has yet to send
	// doubtful means that others are asked as if this were not, since its holder was not sound.
	doubtful bool
	// sending means that the answer has begun, and answered that some of it has been verified.
	sending, answered bool
	counted, probe    bool         // towards the width, and beyond it
	overtakes         *allowance   // if not nil, it is outside the width, and ends after overtakeTime
	got               atomic.Int64 // of its next cell
	quickBefore       int          // the width's count of quick cells when it was last heard
	began             time.Time
	heard             time.Time // when it began, answered or last sent a cell
	cancel            func()
}

// overdue reports whether the holder has kept the read waiting for a long time.
func (t *transfer) overdue(now time.Time) bool { return now.Sub(t.heard) > slowAnswer }

// remaining returns how long a block's cell is likely to take from now. A holder
// that is late is expected to take as long again as it has been silent.
func (t *transfer) remaining(b *block, now time.Time, guess record) time.Duration {
	speed, silent := t.holder.or(guess), now.Sub(t.heard)
	next := speed.timeFor(t.blocks[0])
	if !t.answered {
		next += speed.latency
	}
	if next -= silent; next < 0 {
		next, speed.cellTime = silent, max(speed.cellTime, silent)
	}
	return next + time.Duration(b.row-t.blocks[0].row)*speed.cellTime
}
