package shards

import (
	"maps"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
)

// An inspection pauses all holders of a stripe at once. They are then neither slow nor down, and no others can stand in.
// So a request that meets a pause is called off, and leaves no mark on its holder or on the width. Once too few holders
// are left, all reads of that stripe ask only for their own data shards, and hold no memory for other cells.

// longestPause is for how long a read heeds pauses while it waits for one block. Anybody can claim one,
// so after that its requests wait by themselves, and fail in the end.
const longestPause = inspection.LongestPause * fetch.DefaultTimeout

// notePauses brings paused and the holders' pauses up to date, before a round of assigning.
func (p *plan) notePauses(now time.Time) {
	if p.paused = now.Before(p.memory.pausedUntil(p.stripe)) && p.heedsPauses(now); p.paused {
		for _, b := range p.blocks {
			if !b.done {
				p.freeSpare(b)
			}
		}
	}
	heeds := p.pausedSince.IsZero() || p.heedsPauses(now)
	p.pausing = slices.DeleteFunc(p.pausing, func(h *holder) bool {
		if !heeds || !now.Before(h.pausedUntil) {
			h.pausedUntil = time.Time{}
		}
		return h.pausedUntil.IsZero()
	})
}

// heedsPauses is called when a read meets a pause.
func (p *plan) heedsPauses(now time.Time) bool {
	if p.pausedSince.IsZero() {
		p.pausedSince = now
	}
	return now.Sub(p.pausedSince) < longestPause
}

// pause takes a holder's word that it pauses for some time, and reports whether to call its transfer off.
func (p *plan) pause(t *transfer, lasts time.Duration, now time.Time) bool {
	if !p.heedsPauses(now) {
		return false
	}
	t.holder.pausedUntil, p.pausing = now.Add(min(lasts, longestPause)), append(p.pausing, t.holder)
	t.holder.pauses++
	backAt := map[int]time.Time{} // by shard
	for _, h := range p.holders {
		if other, held := backAt[h.Shard]; !held || h.pausedUntil.Before(other) {
			backAt[h.Shard] = h.pausedUntil
		}
	}
	if times := slices.SortedFunc(maps.Values(backAt), time.Time.Compare); len(times) >= p.code.K && times[p.code.K-1].After(now) {
		p.memory.pauses.Add(p.stripe, times[p.code.K-1])
	}
	return true
}

// pausesLong reports whether a holder's pause is worth going round. Pauses are told in whole seconds, so
// those of one stripe's holders seem to end up to a second apart. One that claims a second pause may go on doing so.
func (h *holder) pausesLong(now time.Time) bool {
	return h.pausedUntil.Sub(now) > slowAnswer || h.pauses > 1 && h.pausedUntil.After(now)
}
