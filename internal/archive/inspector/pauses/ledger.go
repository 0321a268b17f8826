package pauses

import (
	"maps"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// These keep a little under what daemons allow. They are in times to answer, and itemBurst in pauses.
const (
	pauseLasts  = 5   // with the time that its order may take
	itemRest    = 44  // between two pauses of one item, on average
	holderRest  = 4.5 // between two at one holder, on average
	holderBurst = 100
	itemBurst   = 3
)

// crowded is one in how many of the mesh's copies may be paused, or about to be. About one challenge in twenty then
// meets a pause. If one in ten did, the auditors would count no read of that slot.
const crowded = 15

// A ledger keeps the planner within the daemons' limits on pausing. A daemon that refused an order would lend to a borrower.
type ledger struct {
	// items has the groups that were paused lately.
	items map[mesh.ItemID]item
	// forgetAt is the size of items at which those that have rested are removed.
	forgetAt int
	holders  []holder
	// running has the pauses that may not have ended, oldest first. copies counts all that they pause.
	running []*Pause
	copies  uint64
}

type item struct {
	// ends is when its last pause does, and rested when all its pauses will have been made up for.
	ends, rested time.Time
}

type holder struct {
	// paused counts its running pauses. They and the earlier ones would last until rested, if they were taken one after the other.
	paused int
	rested time.Time
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func (l *ledger) endBy(now time.Time) {
	for ; len(l.running) > 0 && l.running[0].ends.Before(now); l.running = l.running[1:] {
		l.release(l.running[0])
	}
	if len(l.items) > l.forgetAt {
		maps.DeleteFunc(l.items, func(_ mesh.ItemID, it item) bool { return it.rested.Before(now) })
		l.forgetAt = 2*len(l.items) + 64
	}
}

func (l *ledger) release(p *Pause) {
	for _, id := range p.ordered {
		l.holders[id].paused--
	}
	l.copies -= uint64(len(p.ordered))
}

// hasRoom reports whether so many more copies may be paused, of all that the mesh has.
func (l *ledger) hasRoom(copies int, all uint64) bool {
	return l.copies == 0 || l.copies+uint64(copies) <= all/crowded
}

// isResting reports whether a group must not be paused now, if it may be ahead of its allowance by so many pauses.
func (l *ledger) isResting(name mesh.ItemID, ahead int, now time.Time, answer time.Duration) bool {
	it := l.items[name]
	return it.ends.After(now) || it.rested.After(now.Add(time.Duration(ahead)*itemRest*answer))
}

// isTired reports whether a holder should get no further order now.
func (l *ledger) isTired(m Mesh, id mesh.ProviderID, now time.Time, burst time.Duration) bool {
	if int(id) >= len(l.holders) {
		return false
	}
	h := &l.holders[id]
	return h.rested.After(now.Add(burst)) || h.paused > 0 && h.paused >= inspection.PausesAtOnce(int(m.Copies(id)))
}

func (l *ledger) spend(p *Pause, now time.Time, answer time.Duration) {
	for _, c := range p.Others {
		p.ordered = append(p.ordered, c.Provider)
	}
	for i := 0; i < len(p.Subjects) && len(p.Subjects) > 1; i++ { // a lone subject gets no order
		p.ordered = append(p.ordered, p.Subjects[i].Provider)
	}
	if len(p.ordered) == 0 {
		return
	}
	for _, id := range p.ordered {
		h := &l.holders[id]
		h.rested = later(h.rested, now).Add(time.Duration(holderRest * float64(answer)))
		h.paused++
	}
	if l.items == nil {
		l.items = map[mesh.ItemID]item{}
	}
	p.ends = now.Add(pauseLasts * answer)
	l.items[p.group] = item{ends: p.ends, rested: later(l.items[p.group].rested, now).Add(itemRest * answer)}
	l.running, l.copies = append(l.running, p), l.copies+uint64(len(p.ordered))
}

func (l *ledger) refund(p *Pause, answer time.Duration) {
	if len(p.ordered) == 0 {
		return
	}
	if i := slices.Index(l.running, p); i >= 0 {
		l.running = slices.Delete(l.running, i, i+1)
		l.release(p)
	}
	l.items[p.group] = item{rested: l.items[p.group].rested.Add(-itemRest * answer)}
	for _, id := range p.ordered {
		l.holders[id].rested = l.holders[id].rested.Add(-time.Duration(holderRest * float64(answer)))
	}
}
