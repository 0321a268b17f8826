package shards

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/line"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/oserr"
)

const (
	// The window moves in this many steps of its length, so that requests stay long behind a slow reader.
	windowSteps = 4
	// In a read of spreadRows or more, fetching a whole row for a few cells costs less than finding that their holder is silent.
	spreadRows = 8
	// refusals is how often a holder must refuse a block before it is asked no more.
	refusals = 2
	// mostExcused is how many of a holder's timeouts at one block may be put down to the reader's line. So many cuts end at minWidth.
	mostExcused = 5
)

// A plan decides who fetches what in one range of one stripe. It reads no clock and opens no connection.
type plan struct {
	code     stripe.Code
	stripe   mesh.ItemID // its first shard
	patience time.Duration
	spread   bool      // no block waits for its own data shards
	holders  []*holder // best first
	blocks   []*block  // the window, in order
	window   int       // the most blocks that it may have now
	room     *room
	long     bool // it does not fit the least window
	// The payload from planned to end is in no block yet.
	planned, end uint64

	width  *width
	memory *memory
	// These are the read's places in the queues for requests and for spare cells.
	forRequests, forSpare ticket
	// narrow is the width's, as of the present round of assigning.
	narrow bool
	// paused says that too many holders pause, as of that round. pausedSince is when the read first met a pause since its last block.
	paused      bool
	pausedSince time.Time
	pausing     []*holder // those with a pausedUntil
	starting    []*transfer
}

// An order says what to fetch of a stripe.
type order struct {
	offset, end uint64 // in the payload
	patience    time.Duration
	// dataFirst prefers the data shards, since a row that has all of those needs no decoding.
	dataFirst bool
	// partOf is the length of the whole read that this serves.
	partOf uint64
}

func newPlan(s Stripe, o order, r *Reader, turn chan struct{}, now time.Time) *plan {
	p := &plan{code: s.Code, stripe: s.Shards[0], patience: o.patience, spread: o.partOf >= spreadRows*s.Code.RowSize(), planned: o.offset, end: o.end, width: r.width, memory: r.memory, room: r.room}
	p.forRequests.turn, p.forSpare.turn = turn, turn
	if p.long = o.end-o.offset > leastRows*s.Code.RowSize(); p.long {
		p.room.longReads.Add(1)
	}
	all := make([]holder, len(s.Holders))
	for i, h := range s.Holders {
		all[i].Holder, all[i].ID, all[i].record = h, s.Shards[h.Shard], r.memory.recall(h.URL, now)
		p.holders = append(p.holders, &all[i])
	}
	rank := func(h *holder) int {
		if o.dataFirst && h.Shard >= s.Code.K {
			return 2*int(h.Tier) + 1
		}
		return 2 * int(h.Tier)
	}
	slices.SortStableFunc(p.holders, func(a, b *holder) int { return rank(a) - rank(b) })
	p.extend()
	return p
}

// extend fills the window, if a step of it is free.
func (p *plan) extend() {
	p.window = p.room.window(int64(p.code.RowSize()))
	if len(p.blocks) > p.window-p.window/windowSteps {
		return
	}
	for len(p.blocks) < p.window && p.planned < p.end {
		b := blockAt(p.code, p.planned, p.end, p.spread)
		if !p.room.claim(b, len(p.blocks)) {
			return
		}
		p.blocks, p.planned = append(p.blocks, b), p.planned+b.length
	}
}

// take removes and returns the first block, if it is done. Otherwise the caller waits for it.
func (p *plan) take(now time.Time) *block {
	b := p.blocks[0]
	if !b.done {
		if p.forRequests.since.IsZero() {
			p.forRequests.since, p.forSpare.since = now, now
		}
		return nil
	}
	p.leaveQueues()
	p.pausedSince = time.Time{}
	p.blocks = slices.Delete(p.blocks, 0, 1)
	p.room.free(b)
	p.extend()
	return b
}

func (p *plan) leaveQueues() {
	p.width.leave(&p.forRequests)
	p.room.spare.leave(&p.forSpare)
	p.forRequests.since, p.forSpare.since = time.Time{}, time.Time{}
}

// mayWiden reports whether a block may be asked of any k shards.
func (p *plan) mayWiden(b *block) bool { return !b.done && !b.direct && !p.paused && p.takeSpare(b) }

// takeSpare reports whether a block has the memory for any k cells. It takes all at once, so that every block which has begun can finish.
func (p *plan) takeSpare(b *block) bool {
	needs := (p.code.K - b.wanted()) * int(b.width())
	if b.spare < needs && !p.forSpare.refused && p.room.spare.take(&p.forSpare, needs) {
		b.spare = needs
	}
	return b.spare == needs
}

func (p *plan) freeSpare(b *block) {
	p.room.spare.add(-b.spare)
	b.spare = 0
}

// close frees the window, once no transfer is left.
func (p *plan) close() {
	p.leaveQueues()
	for _, b := range p.blocks {
		b.free()
		p.freeSpare(b)
		p.room.free(b)
	}
	if p.long {
		p.room.longReads.Add(-1)
	}
}

// count says whether a transfer takes up a place in the width.
func (p *plan) count(t *transfer, counts bool) {
	if counts && !t.counted {
		p.width.addRequests(p.stripe, t.probe, 1)
	} else if t.counted && !counts {
		p.width.addRequests(p.stripe, t.probe, -1)
	}
	t.counted = counts
}

// passOver gives up the place of a transfer whose holder is silent.
func (p *plan) passOver(t *transfer) {
	if !t.sending {
		p.count(t, false)
	}
}

// beginAnswer notes that a transfer's holder has begun to send.
func (p *plan) beginAnswer(t *transfer) {
	if !t.sending && t.overtakes == nil && t.holder.doing == t {
		t.sending = true
		p.width.addSending(1)
		p.count(t, true)
	}
}

// answer notes that a transfer has brought its first verified bytes.
func (p *plan) answer(t *transfer, now time.Time) {
	p.beginAnswer(t)
	t.holder.latency = blend(t.holder.latency, now.Sub(t.began), 2)
	t.answered, t.heard = true, now
}

// receive takes over a transfer's next cell.
func (p *plan) receive(t *transfer, cell []byte, now time.Time) {
	h, b, took := t.holder, t.blocks[0], now.Sub(t.heard)
	if len(cell) == stripe.CellSize {
		h.cellTime = blend(h.cellTime, took, 4)
	}
	p.memory.noteLag(h.URL, took+h.latency >= overtakeTime, now)
	if t.overtakes == nil {
		p.width.noteCell(took + h.latency)
	}
	h.Bytes, h.strikes = h.Bytes+uint64(len(cell)), 0
	t.blocks, t.heard = t.blocks[1:], now
	t.quickBefore = p.width.quickCells()
	b.coming = slices.DeleteFunc(b.coming, func(other *transfer) bool { return other == t })
	if b.done || b.cells[h.Shard] != nil {
		freeCell(cell)
		return
	}
	b.cells[h.Shard], b.have = cell, b.have+1
	if !b.stalled.IsZero() {
		b.stalled = now
	}
	if b.done = b.have == p.code.K || b.hasWanted(); b.done {
		for _, late := range b.coming {
			late.dropIfUseless()
		}
	}
}

// dropIfUseless ends a transfer whose blocks are all done. That costs its connection, so it may finish a last
// cell. One that has not answered goes on too, since it uses no line, and its failure is worth knowing.
func (t *transfer) dropIfUseless() {
	if t.answered && len(t.blocks) > 1 && !slices.ContainsFunc(t.blocks, func(b *block) bool { return !b.done }) {
		t.cancel()
	}
}

// finish ends a transfer. The error is nil if it was complete or called off, and at is the byte that it failed.
func (p *plan) finish(t *transfer, at uint64, err error, now time.Time) {
	h := t.holder
	h.doing = nil
	waitingSince := t.heard
	if t.overtakes != nil {
		waitingSince = t.began
	}
	late := len(t.blocks) > 0 && now.Sub(waitingSince) >= overtakeTime
	if late {
		p.memory.noteLag(h.URL, true, now)
	}
	if t.overtakes != nil {
		p.width.overtakes.end(t.overtakes, len(t.blocks) == 0, late, now)
	}
	defer func() { // a timeout is judged with the transfer still counted
		if p.count(t, false); t.sending {
			p.width.addSending(-1)
		}
	}()
	for _, b := range t.blocks {
		b.coming = slices.DeleteFunc(b.coming, func(other *transfer) bool { return other == t })
	}
	switch silent := now.Sub(t.heard); {
	case len(t.blocks) == 0:
	case err != nil:
		p.fail(t, at, err, now)
	case t.answered:
		h.cellTime = max(h.cellTime, silent)
	default:
		h.latency = max(h.latency, silent)
	}
}

func (p *plan) fail(t *transfer, at uint64, err error, now time.Time) {
	h, b, damaged := t.holder, t.blocks[0], fetch.OutcomeOf(err) == mesh.BadData
	if b.failures == nil {
		b.failures = map[*holder]failure{}
	}
	f := b.failures[h]
	f.err, f.best = err, max(f.best, int(t.got.Load()))
	if line.TimedOut(err) && p.width.starved(t, 1, now) && f.excused < mostExcused {
		f.excused++
		b.failures[h] = f
		return
	}
	h.strikes, h.failedAt = h.strikes+1, now
	if damaged || fetch.OutcomeOf(h.Err) != mesh.BadData {
		h.Err, h.FailedAt = err, at
	}
	if f.tries++; b.stalled.IsZero() {
		b.stalled = now
	}
	refused := fetch.Denied(err) || oserr.Is(err, syscall.ECONNREFUSED)
	f.final = damaged || refused && f.tries >= refusals
	b.failures[h] = f
	if p.outOfPatience(b, now) {
		for other, f := range b.failures {
			f.final = f.final || !other.sound()
			b.failures[other] = f
		}
	}
}

// outOfPatience reports whether to give up the holders that have failed a block.
// That waits while one of them gets further with a cell than it did before.
func (p *plan) outOfPatience(b *block, now time.Time) bool {
	arriving := slices.ContainsFunc(b.coming, func(t *transfer) bool { return int(t.got.Load()) > b.failures[t.holder].best })
	return p.patience == 0 || now.Sub(b.stalled) >= p.patience && !arriving
}

// stuck returns an error if the first block can no longer be done.
func (p *plan) stuck() error {
	b := p.blocks[0]
	possible := p.shardsFor(b, func(*holder) bool { return true })
	if b.done || count(possible) >= p.code.K || !slices.Contains(possible[b.first:b.last+1], false) {
		return nil
	}
	held := make([]bool, p.code.N)
	for _, h := range p.holders {
		held[h.Shard] = true
	}
	return fmt.Errorf("%w: row %d needs %d of the stripe's %d, and at most %d are left; %d have no holder%s",
		ErrTooFew, b.row, p.code.K, p.code.N, count(possible), p.code.N-count(held), describe(b.failures))
}

// shardsFor returns, by shard, whether a block has its cell or a holder that passes a test might send it.
func (p *plan) shardsFor(b *block, test func(*holder) bool) []bool {
	shards := make([]bool, p.code.N)
	for i, cell := range b.cells {
		shards[i] = cell != nil
	}
	for _, h := range p.holders {
		shards[h.Shard] = shards[h.Shard] || b.open(h) && test(h)
	}
	return shards
}

func count(set []bool) (n int) {
	for _, in := range set {
		if in {
			n++
		}
	}
	return n
}

// describe lists the first few failures.
func describe(failures map[*holder]failure) string {
	const shown = 4
	var text strings.Builder
	for i, h := range slices.SortedFunc(maps.Keys(failures), func(a, b *holder) int { return cmp.Compare(a.Shard, b.Shard) }) {
		if i == shown {
			fmt.Fprintf(&text, "; and %d more failed", len(failures)-shown)
			break
		}
		fmt.Fprintf(&text, "; %s: %v", h.Name, failures[h].err)
	}
	return text.String()
}

// shares returns those of the holders that were asked.
func (p *plan) shares() (shares []Share) {
	for _, h := range p.holders {
		if h.asked {
			shares = append(shares, h.Share)
		}
	}
	return shares
}
