// Package pauses decides who is tested in which pause, and when. It has no sockets, disks or clocks, so a
// simulation can run it for a year.
//
// Pauses are scarce: daemons cap them, and auditors must not meet too many. When more are due than may
// run, each provider waits in inverse proportion to its urgency. So a crowd of suspects slows trials and
// screenings alike, and a trial stays as much quicker than a screening as the rule means it to be.
package pauses

import (
	"cmp"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/inspector/rule"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// draws is how many of a provider's copies are tried before it must wait.
	draws = 8
	// repeats is how often a copy that keeps failing is tested again, and mostDoubts for how many copies that is remembered.
	repeats, mostDoubts = 3, 4
)

// A Copy is one item or shard at one provider.
type Copy struct {
	Provider mesh.ProviderID
	Item     mesh.ItemID
	Size     uint64
	// Owed says that the provider must serve it, and Obeys that the provider takes orders to pause.
	Owed, Obeys bool
}

// A Group is all the copies of an item, or of a stripe's shards.
type Group struct {
	// Name is the item, or the stripe's first shard.
	Name   mesh.ItemID
	Copies []Copy
	// Need is how many of them a borrower needs.
	Need int
}

// Mesh is what a planner must know of the catalog and the providers' records. The planner changes no Group.
type Mesh interface {
	// Draw returns the group of a copy that a provider owes, with a chance in proportion to the copy's size.
	Draw(mesh.ProviderID) (_ Group, found bool)
	// GroupOf returns the group of a copy, unless the provider no longer owes that.
	GroupOf(Copy) (_ Group, found bool)
	// Copies returns how many a provider holds, and AllCopies how many all do.
	Copies(mesh.ProviderID) uint64
	AllCopies() uint64
	// Urgency is 0 for a provider that is not tested.
	Urgency(mesh.ProviderID) rule.Urgency
}

// A Pause is a planned test.
type Pause struct {
	Subjects []Subject
	// Others are the remaining holders that will pause.
	Others []Copy
	// Need is how many of all those a borrower needs. It is not positive if enough were left out.
	Need int
	// Knock means that the lone subject did not answer last time. Only ask whether it does now, and pause nobody.
	Knock bool

	group   mesh.ItemID
	ordered []mesh.ProviderID
	ends    time.Time
}

// A Subject is a copy to test.
type Subject struct {
	Copy
	// Repeated says that the copy was chosen because it has failed before.
	Repeated bool
}

// A Planner plans the pauses of one archive. Its state is secret, and is drawn anew after a restart.
type Planner struct {
	// Gap is the rule's, and Answer the charter's time to answer.
	Gap, Answer time.Duration

	providers []provider
	ledger    ledger
	queue     []waiting
}

type provider struct {
	running bool
	// last is when its last test began, and due when the next should.
	last, due time.Time
	// putOff is since when it has waited for other holders, or zero. It tries again at retry.
	putOff, retry time.Time
	// silent says that it did not answer its last test, and passed that it passed the last of a fresh copy.
	silent, passed bool
	doubts         []doubt
	// failures and passes count the tests of fresh copies, from the first failure of its trial.
	failures, passes int
	// awaited is a fresh copy that was drawn, and whose holders must rest first. It is nil if there is none.
	awaited *Copy
}

// A doubt is a copy that has failed, and may be tested so many more times.
type doubt struct {
	Copy
	left int
}

type waiting struct {
	id      mesh.ProviderID
	urgency rule.Urgency
	// priority is how long it has waited since its last test, times its urgency.
	priority float64
}

// isPressing reports whether a provider may use the part of its lenders' allowance that screenings leave.
func (pl *Planner) isPressing(w waiting) bool {
	const lateScreening = 4 // in gaps
	return w.urgency > rule.Routine || w.priority > lateScreening*float64(pl.Gap)
}

// Add takes the next provider, whose first test is due at some time.
func (pl *Planner) Add(now, due time.Time) {
	pl.providers = append(pl.providers, provider{last: now, due: due})
	pl.ledger.holders = append(pl.ledger.holders, holder{})
}

// Hasten brings a provider's next test forward.
func (pl *Planner) Hasten(id mesh.ProviderID, to time.Time) {
	if p := &pl.providers[id]; to.Before(p.due) {
		p.due = to
	}
}

// Start yields the pauses that are to begin now, the most pressing first. Each must be reported to End.
func (pl *Planner) Start(m Mesh, now time.Time, random *rand.Rand) iter.Seq[*Pause] {
	return func(yield func(*Pause) bool) {
		pl.ledger.endBy(now)
		full := false
		for _, w := range pl.waiting(m, now) {
			p := &pl.providers[w.id]
			if p.running || full && !p.silent {
				continue
			}
			planned, obstacle := pl.plan(m, w, now)
			switch obstacle {
			case none:
				pl.begin(planned, now)
				if !yield(planned) {
					return
				}
			case noCopy:
				p.last, p.due, p.putOff = now, now.Add(time.Duration((0.5+random.Float64())*float64(pl.Gap))), time.Time{}
			case crowd:
				full = true // so that nobody less pressing takes the next free place
			case tired:
				p.putOff = cmp.Or(p.putOff, now)
				p.retry = pl.nextTry(w, now)
			}
		}
	}
}

// waiting returns the providers that are due, the most pressing first.
func (pl *Planner) waiting(m Mesh, now time.Time) []waiting {
	pl.queue = pl.queue[:0]
	for i := range pl.providers {
		if p, id := &pl.providers[i], mesh.ProviderID(i); !p.running && !p.due.After(now) && !p.retry.After(now) {
			if urgency := m.Urgency(id); urgency > 0 {
				pl.queue = append(pl.queue, waiting{id, urgency, float64(urgency) * float64(now.Sub(p.last))})
			}
		}
	}
	slices.SortFunc(pl.queue, func(a, b waiting) int { return cmp.Compare(b.priority, a.priority) })
	return pl.queue
}

// nextTry gives all that wait for holders the same moments, so that their order decides and not chance.
func (pl *Planner) nextTry(w waiting, now time.Time) time.Time {
	every := 2 * pl.Answer
	if pl.isPressing(w) {
		every = pl.Answer / 2
	}
	return now.Truncate(every).Add(every)
}

func (pl *Planner) begin(planned *Pause, now time.Time) {
	for _, s := range planned.Subjects {
		p := &pl.providers[s.Provider]
		p.running, p.last, p.putOff, p.awaited = true, now, time.Time{}, nil
	}
	pl.ledger.spend(planned, now, pl.Answer)
}

// Unsent takes back a pause in which no order went out, since no subject answered.
// A borrower that ignores the service would otherwise use up its lenders' allowance.
func (pl *Planner) Unsent(p *Pause) { pl.ledger.refund(p, pl.Answer) }

// End takes what a pause saw of one subject, and the wait that the rule gives from its start to the next.
func (pl *Planner) End(pause *Pause, s Subject, o rule.Observation, wait time.Duration) {
	p := &pl.providers[s.Provider]
	p.running, p.silent, p.due = false, o.Outcome == inspection.Absent, p.last.Add(wait)
	if pause.Knock && o.Awake {
		p.due = p.last
	}
	if p.silent || pause.Knock {
		return
	}
	i := slices.IndexFunc(p.doubts, func(d doubt) bool { return d.Item == s.Item })
	if s.Repeated && i >= 0 {
		if p.doubts[i].left--; p.doubts[i].left == 0 || !o.CastsDoubt() {
			p.doubts = slices.Delete(p.doubts, i, i+1)
		}
		return
	}
	if p.passed = o.Passed(); o.CastsDoubt() {
		p.failures++
	} else if p.passed && p.failures > 0 {
		p.passes++
	}
	if o.CastsDoubt() && i < 0 {
		p.doubts = append(p.doubts[max(len(p.doubts)+1-mostDoubts, 0):], doubt{s.Copy, repeats})
	}
}
