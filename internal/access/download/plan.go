package download

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
)

const (
	// A piece is what its holder should deliver in pieceTime, within these sizes.
	pieceTime          = 2 * time.Second
	minPiece, maxPiece = 1 << 20, 8 << 20
	// window bounds the bytes that are fetched ahead of the writer.
	window = 4 * maxPiece
	// MaxBuffered is the most bytes that a download holds: its window, and the piece that is being written.
	MaxBuffered = window + maxPiece
	// patience is how long a piece may keep an idle holder waiting before that
	// races for it, and raceTime how long it then has to get ahead.
	patience = 250 * time.Millisecond
	raceTime = time.Second
	// A holder that lost a race or failed may race again after a rest, which doubles
	// from minRest to maxRest until it finishes a piece.
	minRest, maxRest = time.Second, time.Minute
	// A holder is slow if another is slowFactor times as fast.
	slowFactor = 4
)

// A plan decides who fetches what. It reads no clock and opens no connection.
type plan struct {
	holders []*holder // best first
	asked   []*holder // in order of first use
	pieces  []*piece  // not yet wholly written, in order
	noRaces bool
	// Bytes up to written have been taken, and those up to planned are in pieces.
	written, planned, end uint64
	// The buffer of a piece that was taken whole is lent until the next take, and then spare.
	lent  []byte
	spare [][]byte
}

type holder struct {
	Holder
	share    Share
	received uint64
	spent    time.Duration // on transfers that have ended
	doing    *transfer     // nil while it is idle
	failing  bool          // it has finished no piece since it last failed
	rest     time.Duration
	rested   time.Time // when its rest is over
}

type piece struct {
	start, end uint64
	data       []byte      // from start, as far as it has come
	transfers  []*transfer // the one that leads, then any that race it
	raced      []*holder   // have had their first turn
	failures   map[*holder]failure
}

type failure struct {
	at  uint64
	err error
}

// A transfer is one holder's read of the rest of a piece.
type transfer struct {
	holder          *holder
	piece           *piece
	from, at        uint64
	began, answered time.Time
	cancel          func()
}

func newPlan(holders []Holder, start, end uint64) *plan {
	p := &plan{written: start, planned: start, end: end}
	for i, h := range holders {
		p.holders = append(p.holders, &holder{Holder: h, share: Share{Holder: i}})
	}
	return p
}

func (p *plan) done() bool { return p.written == p.end }

// take returns the next bytes to write, if any have come. They last until the next call.
func (p *plan) take() []byte {
	if cap(p.lent) == maxPiece {
		p.spare, p.lent = append(p.spare, p.lent[:0]), nil
	}
	if len(p.pieces) == 0 {
		return nil
	}
	first := p.pieces[0]
	ready := first.data[p.written-first.start:]
	if p.written = first.filled(); p.written == first.end {
		p.pieces, p.lent = slices.Delete(p.pieces, 0, 1), first.data
	}
	return ready
}

// stuck returns why the next byte cannot be had, once every holder has failed it.
func (p *plan) stuck() error {
	if len(p.pieces) == 0 || slices.ContainsFunc(p.holders, p.pieces[0].mayAsk) {
		return nil
	}
	var why []error
	for _, h := range p.holders {
		why = append(why, fmt.Errorf("%s: %w", h.Name, p.pieces[0].failures[h].err))
	}
	return fmt.Errorf("%w at byte %d:\n%w", ErrUnreadable, p.pieces[0].filled(), errors.Join(why...))
}

// assign returns the transfers to start: for pieces that have none, then for new
// pieces, and last for races. It calls off races that are lost.
func (p *plan) assign(now time.Time) (started []*transfer) {
	begin := func(h *holder, c *piece) {
		if !slices.Contains(p.asked, h) {
			p.asked = append(p.asked, h)
		}
		h.doing = &transfer{holder: h, piece: c, from: c.filled(), at: c.filled(), began: now}
		c.transfers, c.raced, started = append(c.transfers, h.doing), append(c.raced, h), append(started, h.doing)
	}
	for _, c := range p.pieces {
		if c.endLostRaces(now); len(c.transfers) == 0 && c.filled() < c.end {
			if h := p.bestIdle(now, c.mayAsk); h != nil {
				begin(h, c)
			}
		}
	}
	for p.planned < p.end && p.planned-p.written+maxPiece <= window {
		h := p.bestIdle(now, func(*holder) bool { return true })
		if h == nil {
			break
		}
		size := min(max(uint64(h.rate(now)*pieceTime.Seconds()), minPiece), maxPiece)
		c := &piece{start: p.planned, end: min((p.planned+size)/minPiece*minPiece, p.end)}
		if last := len(p.spare) - 1; last >= 0 {
			c.data, p.spare = p.spare[last], p.spare[:last]
		} else {
			c.data = make([]byte, 0, c.end-c.start)
		}
		p.pieces, p.planned = append(p.pieces, c), c.end
		begin(h, c)
	}
	for _, c := range p.pieces {
		if h := p.racer(now, c); h != nil {
			begin(h, c)
		}
	}
	return started
}

// bestIdle returns an idle holder of the best tier among those that are fit, or nil.
func (p *plan) bestIdle(now time.Time, fit func(*holder) bool) (idle *holder) {
	best := failed + 1
	for _, h := range p.holders {
		if tier := p.tier(now, h); fit(h) && tier <= best {
			if tier < best {
				best, idle = tier, nil
			}
			if idle == nil && h.doing == nil {
				idle = h
			}
		}
	}
	return idle
}

// racer returns a holder to race for a piece that is kept waiting, or nil.
func (p *plan) racer(now time.Time, c *piece) *holder {
	if p.noRaces || len(c.transfers) == 0 || now.Sub(c.transfers[len(c.transfers)-1].began) < patience {
		return nil
	}
	lead := c.transfers[0]
	if rate := float64(lead.at-lead.from) / now.Sub(lead.began).Seconds(); float64(c.end-lead.at) <= rate*patience.Seconds() {
		return nil // it is nearly there
	}
	worst := max(p.tier(now, lead.holder), tooSlow)
	return p.bestIdle(now, func(h *holder) bool {
		if h.doing != nil || !c.mayAsk(h) {
			return false
		}
		firstTurn := p.tier(now, h) <= worst && !slices.Contains(c.raced, h)
		return firstTurn || h.Tier <= worst && !now.Before(h.rested)
	})
}

// tier is a holder's tier by what it has done so far.
func (p *plan) tier(now time.Time, h *holder) Tier {
	switch {
	case h.failing:
		return failed
	case p.slow(now, h):
		return max(h.Tier, tooSlow)
	}
	return h.Tier
}

func (p *plan) slow(now time.Time, h *holder) bool {
	return h.busy(now) >= patience && slices.ContainsFunc(p.holders, func(other *holder) bool {
		return !other.failing && other.rate(now) > slowFactor*h.rate(now)
	})
}

func (p *plan) shares(now time.Time) (shares []Share) {
	for _, h := range p.asked {
		h.share.Slow = p.slow(now, h)
		shares = append(shares, h.share)
	}
	return shares
}

func (h *holder) busy(now time.Time) time.Duration {
	if h.doing == nil {
		return h.spent
	}
	return h.spent + now.Sub(h.doing.began)
}

// rate is in bytes a second, and 0 until some have come.
func (h *holder) rate(now time.Time) float64 {
	return float64(h.received) / max(h.busy(now), time.Microsecond).Seconds()
}

func (c *piece) filled() uint64 { return c.start + uint64(len(c.data)) }

// mayAsk reports whether h has yet to fail at the piece's next byte.
func (c *piece) mayAsk(h *holder) bool {
	f, hasFailed := c.failures[h]
	return !hasFailed || f.at < c.filled()
}

func (c *piece) endLostRaces(now time.Time) {
	c.callOff(func(t *transfer) bool {
		return t != c.transfers[0] && !t.answered.IsZero() && now.Sub(t.answered) > raceTime
	})
}

// callOff cancels and removes those of the piece's transfers that which selects.
func (c *piece) callOff(which func(*transfer) bool) {
	var left []*transfer
	for _, t := range c.transfers {
		if which(t) {
			t.cancel()
		} else {
			left = append(left, t)
		}
	}
	c.transfers = left
}

// receive takes a transfer's next bytes. One that gets ahead has won its race.
func (t *transfer) receive(now time.Time, data []byte) {
	if t.answered.IsZero() {
		t.answered = now
	}
	c := t.piece
	t.at, t.holder.received = t.at+uint64(len(data)), t.holder.received+uint64(len(data))
	if t.at <= c.filled() {
		return
	}
	fresh := t.at - c.filled()
	c.data, t.holder.share.Bytes = append(c.data, data[uint64(len(data))-fresh:]...), t.holder.share.Bytes+fresh
	if t.at == c.end || slices.Index(c.transfers, t) > 0 {
		c.callOff(func(other *transfer) bool { return other != t })
	}
}

// end notes that a transfer is over, and its failure unless err is nil.
func (t *transfer) end(now time.Time, err error) {
	h, c := t.holder, t.piece
	h.spent, h.doing = h.busy(now), nil
	c.transfers = slices.DeleteFunc(c.transfers, func(other *transfer) bool { return other == t })
	if t.at == c.end {
		h.failing, h.rest = false, 0
	} else {
		h.rest = min(max(2*h.rest, minRest), maxRest)
	}
	if h.rested = now.Add(h.rest); err == nil {
		return
	}
	if c.failures == nil {
		c.failures = map[*holder]failure{}
	}
	c.failures[h], h.failing = failure{t.at, err}, true
	if !errors.Is(h.share.Err, content.ErrMismatch) || errors.Is(err, content.ErrMismatch) {
		h.share.Err, h.share.FailedAt = err, t.at
	}
}
