package shards

import (
	"cmp"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/download"
)

const (
	// A request is for what its holder should send in requestTime. The first is for firstRun cells,
	// and each is at most runGrowth times as long as the one before.
	requestTime         = 500 * time.Millisecond
	firstRun, runGrowth = 2, 4
	// An idle holder races for a block if that should gain raceMargin, even when it takes twice as long as expected.
	raceMargin = 50 * time.Millisecond
	// slowDirect is how long a block waits for a data shard that has begun to answer.
	slowDirect = 3 * time.Second
	// unknownLatency stands for that of all holders until one has answered.
	unknownLatency = 250 * time.Millisecond
)

// assign gives idle holders the cells that nobody is fetching, and returns the transfers to start. A review
// costs more: it also replaces holders that are late, and tries those that are not sound.
func (p *plan) assign(now time.Time, review bool) []*transfer {
	p.starting, p.narrow, p.forRequests.refused, p.forSpare.refused = p.starting[:0], p.width.isNarrow(), false, false
	p.notePauses(now)
	for i, b := range p.blocks {
		if !b.done && (b.direct || p.patient() && b.wanted() < p.code.K) {
			b.direct = p.askDirectly(i, now)
		}
		if !p.mayWiden(b) {
			continue
		}
		lacking := p.code.K - b.expected()
		for _, h := range p.holders {
			if lacking <= 0 || p.forRequests.refused {
				break
			}
			if p.free(h) && h.sound() && p.lacks(b, h) && p.start(h, p.run(i, h), now) {
				lacking--
			}
		}
	}
	if review && !p.paused && len(p.blocks) > 0 && !p.blocks[0].done {
		// A thousand reads may be waiting their turn, or for their own data shards. None of those has a use for other holders.
		if !p.forRequests.refused && slices.ContainsFunc(p.blocks, p.mayWiden) {
			p.askEveryone(now)
			if !p.narrow {
				p.race(now)
				p.retry(now)
			}
		}
		if !p.forRequests.since.IsZero() && p.width.isCut() {
			p.overtake(now)
		}
	}
	if !p.forRequests.refused {
		p.width.leave(&p.forRequests)
	}
	if !p.forSpare.refused {
		p.room.spare.leave(&p.forSpare)
	}
	return p.starting
}

func (p *plan) free(h *holder) bool { return h.idle() && !p.forRequests.refused }

// patient reports whether other shards would come no sooner than a block's own.
func (p *plan) patient() bool { return p.narrow || p.paused }

func (p *plan) lacks(b *block, h *holder) bool { return b.open(h) && !b.expects(h.Shard) }

// start begins a transfer, and reports whether the width has room for it.
func (p *plan) start(h *holder, blocks []*block, now time.Time) bool {
	admitted, probe := p.width.admit(&p.forRequests, p.stripe)
	if admitted {
		p.begin(&transfer{holder: h, counted: true, probe: probe}, blocks, now)
	}
	return admitted
}

func (p *plan) begin(t *transfer, blocks []*block, now time.Time) {
	h := t.holder
	t.blocks, t.doubtful, t.quickBefore, t.began, t.heard = slices.Clone(blocks), !h.sound(), p.width.quickCells(), now, now
	for _, b := range blocks {
		b.coming = append(b.coming, t)
	}
	h.doing, h.asked, h.lastRun = t, true, max(h.lastRun, len(blocks))
	p.starting = append(p.starting, t)
}

// NextRun returns the most cells that a reader asks of a holder at once, after so many
// that took cellTime each. That time is zero if the holder has sent none.
func NextRun(last int, cellTime time.Duration) int {
	if cellTime <= 0 {
		return firstRun
	}
	return max(min(int(requestTime/cellTime), runGrowth*max(last, firstRun)), 1)
}

// run returns the blocks from the ith on that a holder should send in one request.
func (p *plan) run(i int, h *holder) []*block {
	most := firstRun
	if h.cellTime > 0 {
		most = min(NextRun(h.lastRun, h.cellTime), p.window/2)
	}
	end := i + 1
	for ; end < min(i+most, len(p.blocks)); end++ {
		before, b := p.blocks[end-1], p.blocks[end]
		if before.at()+before.width() != b.at() || b.expected() >= p.code.K || !p.lacks(b, h) || !p.mayWiden(b) {
			break
		}
	}
	return p.blocks[i:end]
}

// askDirectly asks for the data cells of the ith block. It returns false if one of them cannot be relied on.
func (p *plan) askDirectly(i int, now time.Time) bool {
	b := p.blocks[i]
	var chosen []*holder
	for shard := b.first; shard <= b.last; shard++ {
		if b.expects(shard) {
			continue
		}
		found := slices.IndexFunc(p.holders, func(h *holder) bool {
			return h.Shard == shard && b.open(h) && h.sound() && (p.paused || !h.pausesLong(now)) &&
				(p.patient() || h.latency < slowAnswer && (h.doing == nil || !h.doing.overdue(now)))
		})
		if found < 0 {
			return false
		}
		chosen = append(chosen, p.holders[found])
	}
	for _, h := range chosen {
		if p.free(h) {
			p.start(h, p.blocks[i:i+1], now)
		}
	}
	return p.patient() || !slices.ContainsFunc(b.coming, func(t *transfer) bool {
		return (!t.answered && t.overdue(now) || now.Sub(t.began) > slowDirect) && !p.width.starved(t, manySending, now)
	})
}

// askEveryone turns to the holders that are not sound, for the first block that the sound ones cannot finish.
func (p *plan) askEveryone(now time.Time) {
	reliable := func(h *holder) bool {
		return h.sound() && !h.pausesLong(now) && (h.doing == nil || !h.doing.overdue(now))
	}
	i := slices.IndexFunc(p.blocks, func(b *block) bool {
		return !b.done && !b.direct && count(p.shardsFor(b, reliable)) < p.code.K
	})
	if i < 0 || !p.mayWiden(p.blocks[i]) {
		return
	}
	b := p.blocks[i]
	// Those that have failed least go first, or dead ones could fill a narrow line's places.
	for _, h := range slices.SortedStableFunc(slices.Values(p.holders), func(x, y *holder) int { return cmp.Compare(x.strikes, y.strikes) }) {
		if p.free(h) && !h.sound() && b.open(h) && (b.failures[h].tries == 0 || h.rested(now, shortRest)) {
			p.start(h, p.blocks[i:i+1], now)
		}
	}
}

// race has idle holders fetch the cells that they should bring well before those that are on their way.
func (p *plan) race(now time.Time) {
	guess := p.typical()
	idle := slices.DeleteFunc(slices.Clone(p.holders), func(h *holder) bool { return !h.idle() || !h.sound() })
	needs := func(h *holder, b *block) time.Duration { return h.or(guess).latency + h.or(guess).timeFor(b) }
	slices.SortStableFunc(idle, func(x, y *holder) int { return cmp.Compare(needs(x, p.blocks[0]), needs(y, p.blocks[0])) })
	for i, b := range p.blocks {
		if len(idle) == 0 || !p.mayWiden(b) {
			continue
		}
		var waits []time.Duration
		for _, t := range b.coming {
			if !t.doubtful && b.cells[t.holder.Shard] == nil {
				waits = append(waits, t.remaining(b, now, guess))
			}
		}
		slices.Sort(waits)
		waits = waits[:min(len(waits), p.code.K-b.have)] // the rest have been raced already
		for _, h := range idle {
			if len(waits) == 0 || 2*needs(h, b)+raceMargin >= waits[len(waits)-1] {
				break
			}
			if p.free(h) && b.open(h) && p.start(h, p.blocks[i:i+1], now) {
				waits = waits[:len(waits)-1]
			}
		}
	}
}

// typical returns the mean speed of the holders that have answered.
func (p *plan) typical() record {
	var sum record
	var answered, timed time.Duration
	for _, h := range p.holders {
		if h.Bytes > 0 || h.doing != nil && h.doing.answered {
			sum.latency, answered = sum.latency+h.latency, answered+1
		}
		if h.Bytes > 0 && h.cellTime > 0 {
			sum.cellTime, timed = sum.cellTime+h.cellTime, timed+1
		}
	}
	mean := record{latency: sum.latency / max(answered, 1), cellTime: sum.cellTime / max(timed, 1)}
	mean.latency = cmp.Or(mean.latency, unknownLatency)
	mean.cellTime = cmp.Or(mean.cellTime, mean.latency)
	return mean
}

// retry gives each holder that has failed and rested one cell, late in the window, to show that it is back.
func (p *plan) retry(now time.Time) {
	i := len(p.blocks) - 1
	for i > 0 && p.blocks[i].direct {
		i--
	}
	if i < 1 || !p.mayWiden(p.blocks[i]) {
		return
	}
	for _, h := range p.holders {
		if h.strikes > 0 && h.Tier != download.LastResort && p.free(h) && p.blocks[i].open(h) && h.rested(now, maxRest) {
			p.start(h, p.blocks[i:i+1], now)
		}
	}
}
