package route

import (
	"context"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// greetingSlots is for how many slots before a mesh's first epoch its daemons are
// greeted. Otherwise the first slot would take two exchanges for each challenge,
// from all auditors at once.
const greetingSlots = 5

// viewTries is how many times in a slot the first epoch's view is tried for.
const viewTries = 4

// greeting is how far that has come.
type greeting struct {
	view   *audit.View
	plan   *challenge.Plan // of view; after a step of the clock the open slot has another
	since  time.Time
	retry  time.Time // after the view could not be had
	passed int       // providers, counting each round anew
}

func noneFailed(mesh.ProviderID) int { return 0 }

// greet asks for the cookies that are due and missing. Each provider's turn comes
// once a slot, so it is less than the load of auditing.
func (r *Router) greet(ctx context.Context, now time.Time) {
	schedule, g := r.config.Schedule, &r.greeting
	if left := schedule.Start(schedule.First).Sub(now); r.config.View == nil || left <= 0 || left > greetingSlots*schedule.SlotLength() {
		return
	}
	if g.view == nil {
		if now.Before(g.retry) {
			return
		}
		g.retry = now.Add(schedule.SlotLength() / viewTries)
		view, err := r.config.View(schedule.First, 0)
		if err != nil { // the Runner reports it, if it lasts
			return
		}
		plan, err := challenge.NewPlan(view.Catalog, schedule.First)
		if err != nil {
			return
		}
		g.view, g.plan, g.since = &view, plan, now
		r.Open(0, plan, noneFailed)
	}
	if !r.suspicion.cheap {
		return
	}
	for due := int(float64(len(r.daemons)) * now.Sub(g.since).Seconds() / schedule.SlotLength().Seconds()); g.passed < due; g.passed++ {
		read := audit.Read{View: g.view, Patience: g.view.Charter.Params.AnswerTime()} // of nothing
		if read.Provider = mesh.ProviderID(g.passed % len(r.daemons)); g.plan.RunsOf(read.Provider) == 0 {
			continue
		}
		if d := r.daemon(&read); d.peer != nil && !r.expects(d) {
			exchange := r.prepare(now, &read, d)
			exchange.Greeting = true
			r.send(ctx, now, exchange, d)
		}
	}
}
