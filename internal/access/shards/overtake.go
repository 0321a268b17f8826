package shards

import (
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Slow holders look like a full line, and cut the width as that does. But on a full line every holder is slow.
// So while the width is cut, a read that waits may go beyond it, to holders that have not been slow.
// Each such request that is quick shows that the line has room, and allows one more. One that is not is called off.

const (
	// overtakeTime is how long a request beyond the width may take. On a full line a cell takes over quickCell.
	overtakeTime = quickCell / 4
	// So many such requests are allowed at first, after a rest, and at most.
	firstOvertakes, restedOvertakes, mostOvertakes = 4, 1, 64
	// Once none is allowed, the next come after a rest, which doubles within these bounds.
	minOvertakeRest, maxOvertakeRest = time.Second, 16 * time.Second
)

// An allowance is how many overtaking requests may be under way.
type allowance struct {
	used, allowed int
	rest          time.Duration // the last, or zero if requests have been quick since
	restsUntil    time.Time
}

func (a *allowance) hasRoom(now time.Time) bool {
	if now.Sub(a.restsUntil) > 2*maxOvertakeRest { // it is new, or no longer knows the line
		a.rest, a.restsUntil, a.allowed = 0, now, max(a.allowed, firstOvertakes)
	} else if a.allowed == 0 && !now.Before(a.restsUntil) {
		a.allowed = restedOvertakes
	}
	return a.used < a.allowed
}

// end takes back a request's place. One that failed early, or that its read no longer needs, was neither quick nor late.
func (a *allowance) end(quick, late bool, now time.Time) {
	switch a.used--; {
	case quick:
		if a.allowed = min(a.allowed+1, mostOvertakes); a.allowed > firstOvertakes {
			a.rest = 0
		}
	case late && a.allowed > 0:
		if a.allowed--; a.allowed == 0 {
			a.rest = min(max(2*a.rest, minOvertakeRest), maxOvertakeRest)
			a.restsUntil = now.Add(a.rest)
		}
	}
}

// overtakes has an allowance for each stripe, and one for all of a Reader. The second bounds what a full line loses.
// A stripe that has had to rest takes no more from it, or one slow stripe would use it up for all others.
type overtakes struct {
	mu       sync.Mutex
	all      allowance
	byStripe *lru.Cache[mesh.ItemID, *allowance]
}

func newOvertakes() *overtakes {
	byStripe, _ := lru.New[mesh.ItemID, *allowance](maxRemembered) // it fails only for a size under 1
	return &overtakes{byStripe: byStripe}
}

// take returns the stripe's allowance if it has taken a place, and else nil.
func (o *overtakes) take(stripe mesh.ItemID, now time.Time) *allowance {
	o.mu.Lock()
	defer o.mu.Unlock()
	own, known := o.byStripe.Get(stripe)
	if !known {
		own = new(allowance)
		o.byStripe.Add(stripe, own)
	}
	if !own.hasRoom(now) || !o.all.hasRoom(now) {
		return nil
	}
	own.used, o.all.used = own.used+1, o.all.used+1
	return own
}

func (o *overtakes) end(own *allowance, quick, late bool, now time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.all.end(quick, late && own.rest == 0, now)
	own.end(quick, late, now)
}

// overtake asks holders that have not been slow for the first block: for its own data shards if they have those, and else for any k.
func (p *plan) overtake(now time.Time) {
	b := p.blocks[0]
	timely, able := make([]bool, p.code.N), make([]*holder, p.code.N)
	for shard, cell := range b.cells {
		timely[shard] = cell != nil
	}
	for _, t := range b.coming {
		timely[t.holder.Shard] = timely[t.holder.Shard] || !t.doubtful && !t.overdue(now) && !p.memory.lagged(t.holder.URL, now)
	}
	var all []*holder
	for _, h := range p.holders {
		if h.idle() && h.sound() && b.open(h) && !timely[h.Shard] && able[h.Shard] == nil && !p.memory.lagged(h.URL, now) {
			able[h.Shard], all = h, append(all, h)
		}
	}
	chosen := slices.DeleteFunc(slices.Clone(able[b.first:b.last+1]), func(h *holder) bool { return h == nil })
	decodes := len(chosen)+count(timely[b.first:b.last+1]) < b.wanted()
	if lacking := max(p.code.K-count(timely), 0); decodes && len(all) < lacking {
		return
	} else if decodes {
		chosen = all[:lacking]
	}
	for _, h := range chosen {
		place := p.width.overtakes.take(p.stripe, now)
		if place == nil {
			return
		}
		if decodes && !p.takeSpare(b) {
			p.width.overtakes.end(place, false, false, now)
			return
		}
		p.begin(&transfer{holder: h, overtakes: place}, p.blocks[:1], now)
	}
}
