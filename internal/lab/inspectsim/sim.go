// Package inspectsim runs the product's inspections against a mesh of modelled providers, in virtual time.
//
// The rule, the planning of pauses within the daemons' caps, and the daily limits on penalties are the product's own.
// What each test would see, and what auditors would, is drawn from the models in honest.go and cheats.go, whose rates are
// assumptions. The service's own line never fails, and no copy moves.
package inspectsim

import (
	"math/rand/v2"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/inspector"
	"github.com/auditmesh/auditmesh/internal/archive/inspector/pauses"
	"github.com/auditmesh/auditmesh/internal/archive/inspector/rule"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// liars is the share of witnesses that lie. They get every cheat a pass, and fail honest providers.
	liars = 0.1
	// mostDown is the most that auditors pass. It takes a third of them to cover for the provider; otherwise it is 5.8%.
	mostDown = 0.106
	// stepsInAGap is how often the simulated service looks for work. The real one does at least as often.
	stepsInAGap = 64
)

// A Layout is the shape and pace of a mesh.
type Layout struct {
	// Each item or stripe has so many Holders, of which a borrower needs Need. A provider has about so many Copies.
	Holders, Need, Copies int
	Gap, Answer, Epoch    time.Duration
	// RootSigns says that a person signs at once whatever is over the daily limits.
	RootSigns bool
}

// The layouts of a large archive with default settings.
var (
	Stripes     = Layout{Holders: 80, Need: 32, Copies: 200, Gap: rule.DefaultGap, Answer: 5 * time.Second, Epoch: time.Hour}
	WholeCopies = Layout{Holders: 4, Need: 1, Copies: 200, Gap: rule.DefaultGap, Answer: 5 * time.Second, Epoch: time.Hour}
)

// A world is a mesh and its service.
type world struct {
	Layout
	random  *rand.Rand
	rule    rule.Rule
	lives   []*life
	planner pauses.Planner
	placed  placement

	now   time.Duration
	epoch mesh.Epoch // of the last verdict
	// running has the tests that have begun, by the step in which they end.
	running map[int64][]func()
	// undecided says that a penalty may be due, and signed has those of the last day.
	undecided bool
	signed    []signature
}

type signature struct {
	at      time.Duration
	amounts catalog.Amounts
}

func newWorld(layout Layout, models []model, random *rand.Rand) *world {
	w := &world{Layout: layout, random: random, rule: rule.Rule{Gap: layout.Gap}, running: map[int64][]func(){}}
	w.planner, w.placed = pauses.Planner{Gap: layout.Gap, Answer: layout.Answer}, place(layout, len(models), random)
	for _, m := range models {
		l := &life{model: m, Entry: inspector.Entry{Record: rule.NewRecord(0)}}
		first := func(test rule.Test) time.Duration {
			return time.Duration(random.Float64() * float64(w.wait(l, test)))
		}
		l.due = [...]time.Duration{first(rule.Witness), first(rule.Download)}
		w.planner.Add(w.clock(), w.clock().Add(first(rule.Pause)))
		w.lives = append(w.lives, l)
	}
	return w
}

func (w *world) clock() time.Time { return time.Unix(0, int64(w.now)) }

// runEpoch runs up to the next verdict.
func (w *world) runEpoch() {
	end := time.Duration(w.epoch+1) * w.Epoch
	w.runUntil(end - 3*w.Answer) // a later decision does not reach the auditors in time
	for _, l := range w.lives {
		l.adopted = l.Listed
	}
	w.runUntil(end + w.verdictLag())
	w.epoch++
	for _, l := range w.lives {
		l.failed = l.down(end) > mostDown
		l.Settle(w.epoch, !l.failed)
		l.count(w.epoch)
		w.decide(l)
	}
}

// verdictLag is from an epoch's end until the service has its verdict.
func (w *world) verdictLag() time.Duration { return min(6*w.Answer, w.Epoch/3) }

func (w *world) step() time.Duration { return w.Gap / stepsInAGap }

func (w *world) runUntil(end time.Duration) {
	for ; w.now <= end; w.now += w.step() {
		step := int64(w.now / w.step())
		for _, finish := range w.running[step] {
			finish()
		}
		delete(w.running, step)
		for planned := range w.planner.Start(w, w.clock(), w.random) {
			w.startPause(planned)
		}
		for _, l := range w.lives {
			for i, due := range l.due {
				if due <= w.now && l.Conviction == nil {
					w.startDownload(l, i)
				}
			}
		}
		if w.undecided && step%(stepsInAGap/8) == 0 {
			w.sign()
		}
	}
}

// after calls finish once so much time has passed.
func (w *world) after(d time.Duration, finish func()) {
	step := int64(w.now/w.step()) + 1 + int64(d/w.step())
	w.running[step] = append(w.running[step], finish)
}

func (w *world) decide(l *life) {
	w.rule.Decide(&l.Record, rule.Circumstances{Now: w.clock()})
	w.undecided = w.undecided || l.Due() != l.Listed
}

// sign lists the penalties that the day's limits allow.
func (w *world) sign() {
	var spent catalog.Amounts
	for len(w.signed) > 0 && w.now-w.signed[0].at > day+3*w.Epoch {
		w.signed = w.signed[1:]
	}
	for _, s := range w.signed {
		spent = spent.Plus(s.amounts)
	}
	left := inspector.AllowanceAfter(spent, spent, w.placed.providers)
	w.undecided = false
	for _, l := range w.lives {
		penalty := inspector.Penalty{From: l.Listed, To: l.Due(), Tested: true}
		due := penalty.To
		if !w.RootSigns {
			penalty.To = left.Grant(penalty)
		}
		if w.undecided = w.undecided || penalty.To != due; penalty.To != penalty.From {
			l.list(penalty.To)
			w.signed = append(w.signed, signature{w.now, penalty.Amounts()})
		}
	}
}
