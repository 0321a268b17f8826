package inspector

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/inspect"
	"github.com/auditmesh/auditmesh/internal/archive/inspector/rule"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// These keep a little under what daemons allow, in times to answer.
const (
	pauseLasts  = 5   // with the time that its order may take
	itemRest    = 44  // between two pauses of one item
	holderRest  = 4.5 // between two at one holder, on average
	holderBurst = 100
)

// pauses keeps the inspector within the daemons' limits on pausing. A daemon that refused an order would lend to a borrower.
type pauses struct {
	// itemsFree says when each item that was paused lately may be paused again. A stripe goes by its first shard.
	itemsFree map[mesh.ItemID]time.Time
	// holdersFree says until when each holder's pauses would last, if they were taken one after the other.
	holdersFree map[mesh.ProviderID]time.Time
	// running has the pauses that may not have ended, oldest first. paused counts them by holder, and copies all that they pause.
	running []runningPause
	paused  map[mesh.ProviderID]int
	copies  uint64
}

type runningPause struct {
	ends    time.Time
	holders []mesh.ProviderID
}

// crowded is one in how many of the mesh's copies may be paused. If auditors met too many pauses, they would count no read of that slot.
const crowded = 20

func (ps *pauses) endBy(now time.Time) {
	for ; len(ps.running) > 0 && ps.running[0].ends.Before(now); ps.running = ps.running[1:] {
		for _, p := range ps.running[0].holders {
			ps.paused[p]--
			ps.copies--
		}
	}
}

// isTired reports whether a holder should get no further order now.
func (ps *pauses) isTired(v *view, p mesh.ProviderID, now time.Time, burst time.Duration) bool {
	if ps.paused[p] > 0 {
		if held, _ := v.Holdings(p, v.health.Epoch); ps.paused[p] >= inspection.PausesAtOnce(int(held.Placements)) {
			return true
		}
	}
	return ps.holdersFree[p].Sub(now) > burst
}

func (ps *pauses) forget(now time.Time) {
	maps.DeleteFunc(ps.itemsFree, func(_ mesh.ItemID, free time.Time) bool { return free.Before(now) })
	maps.DeleteFunc(ps.holdersFree, func(_ mesh.ProviderID, free time.Time) bool { return free.Before(now) })
}

// A lender is a copy from which a subject of the same item or stripe could borrow.
type lender struct {
	inspect.Copy
	catalog.Holder
}

// A group is all the copies of an item, or of a stripe's shards.
type group struct {
	name    mesh.ItemID
	lenders []lender
	need    int // how many of them a borrower needs
}

func (v *view) groupOf(c inspect.Copy) (group, error) {
	g, ids := group{name: c.Item, need: 1}, []mesh.ItemID{c.Item}
	s, _, isShard, err := stripe.ShardOf(v.Version, c.Item, c.Size)
	if err != nil {
		return g, err
	} else if isShard {
		g.name, g.need, ids = s.Shards[0], s.Code.K, s.Shards
	}
	err = v.Find(ids, func(_ int, it catalog.Item) {
		for _, h := range it.Holders {
			g.lenders = append(g.lenders, lender{inspect.Copy{At: v.source(h.Provider), Item: it.ID, Size: it.Size}, h})
		}
	})
	return g, err
}

// A pause is a planned test, with the providers of its subjects.
type pause struct {
	inspect.Pause
	providers []mesh.ProviderID
	// name and ordered are those of its group, and of the holders whose allowance it has spent.
	name    mesh.ItemID
	ordered []mesh.ProviderID
}

// A request asks for a pause that tests one provider.
type request struct {
	provider mesh.ProviderID
	// joins reports whether another holder is to be tested too.
	joins func(mesh.ProviderID) bool
	// overdue means that it must not wait for holders that have paused too much.
	overdue bool
	onTrial bool
}

// plan returns a pause, or nil if the provider owes no copy or must wait for other holders, as busy says.
//
// It prefers an item whose holders can all pause. Failing that it pauses those that can, which still
// finds holes, and a borrower that relies on them.
func (ps *pauses) plan(v *view, r request, now time.Time, random *rand.Rand) (_ *pause, busy bool) {
	answer := v.Charter().Params.AnswerTime()
	ps.endBy(now)
	burst := holderBurst * answer
	if !r.onTrial {
		burst /= 4 // the rest is kept for trials
	}
	var best group
	var waits, unhindered bool // whether some item's holders must rest, and whether some item's need not
	for try := 0; try < draws && best.need <= 0; try++ {
		c, found := v.drawCopy(r.provider, random)
		if !found {
			break
		}
		g, err := v.groupOf(c)
		if err != nil {
			return nil, false
		}
		g.leaveOut(r.provider, func(p mesh.ProviderID) bool { return !takesOrders(&v.Providers()[p]) })
		resting := ps.itemsFree[g.name].After(now) || ps.copies > 0 && ps.copies+uint64(len(g.lenders)) > v.Totals().Placements/crowded
		if g.leaveOut(r.provider, func(p mesh.ProviderID) bool { return resting || ps.isTired(v, p, now, burst) }) {
			waits = true
		} else {
			unhindered = true
		}
		if best.lenders == nil || g.need > 0 || len(g.lenders) > len(best.lenders) {
			best = g
		}
	}
	if busy = waits && !unhindered && best.need <= 0 && !r.overdue; busy || best.lenders == nil {
		return nil, busy
	}
	planned := v.pauseOf(best, r.provider, r.joins, random)
	ps.spend(best, planned, now, answer)
	return planned, false
}

// leaveOut drops the lenders other than p that will not pause, and reports whether there were any. A borrower needs that many fewer.
func (g *group) leaveOut(p mesh.ProviderID, serves func(mesh.ProviderID) bool) bool {
	before := len(g.lenders)
	g.lenders = slices.DeleteFunc(g.lenders, func(l lender) bool { return l.Provider != p && serves(l.Provider) })
	g.need -= before - len(g.lenders)
	return len(g.lenders) < before
}

func (v *view) pauseOf(g group, p mesh.ProviderID, joins func(mesh.ProviderID) bool, random *rand.Rand) *pause {
	planned := &pause{Pause: inspect.Pause{Need: max(g.need, 1), Chunks: rule.Chunks}}
	alone := !takesOrders(&v.Providers()[p]) // it could not pause for the others
	for _, l := range g.lenders {
		tested := l.Provider == p || !alone && joins(l.Provider)
		if !tested || !v.owes(l.Item, l.Holder) || slices.Contains(planned.providers, l.Provider) {
			planned.Others = append(planned.Others, l.Copy)
			continue
		}
		subject := inspect.Subject{Copy: l.Copy}
		subject.Control, _ = v.drawCopy(l.Provider, random)
		planned.Subjects, planned.providers = append(planned.Subjects, subject), append(planned.providers, l.Provider)
	}
	return planned
}

func (ps *pauses) spend(g group, planned *pause, now time.Time, answer time.Duration) {
	if len(g.lenders) == 1 {
		return
	}
	if ps.itemsFree == nil {
		ps.itemsFree, ps.holdersFree = map[mesh.ItemID]time.Time{}, map[mesh.ProviderID]time.Time{}
		ps.paused = map[mesh.ProviderID]int{}
	}
	ps.itemsFree[g.name] = now.Add(itemRest * answer)
	started := runningPause{ends: now.Add(pauseLasts * answer)}
	for _, l := range g.lenders {
		if len(planned.providers) == 1 && planned.providers[0] == l.Provider {
			continue // a lone subject gets no order
		}
		free := ps.holdersFree[l.Provider]
		if free.Before(now) {
			free = now
		}
		ps.holdersFree[l.Provider] = free.Add(time.Duration(holderRest * float64(answer)))
		ps.paused[l.Provider]++
		started.holders = append(started.holders, l.Provider)
	}
	ps.running, ps.copies = append(ps.running, started), ps.copies+uint64(len(started.holders))
	planned.name, planned.ordered = g.name, started.holders
}

// refund gives back the allowance of a pause that sent no order, since no subject answered. A
// borrower that ignores the service would otherwise use up its lenders' allowance, and so slow its own trial.
func (ps *pauses) refund(unsent *pause, answer time.Duration) {
	if len(unsent.ordered) > 0 {
		delete(ps.itemsFree, unsent.name)
	}
	for _, p := range unsent.ordered {
		if free, spent := ps.holdersFree[p]; spent {
			ps.holdersFree[p] = free.Add(-time.Duration(holderRest * float64(answer)))
		}
	}
}
