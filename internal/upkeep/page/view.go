package page

import (
	"errors"
	"html/template"
	"slices"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/common/model"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/inspected"
	"github.com/auditmesh/auditmesh/internal/score/reward"
)

// view is what page.html reads.
type view struct {
	Config
	// Budget and the range of epochs are as the visitor typed them.
	Budget, From, To string
	// Unfinished means that some figure is still being fetched.
	Unfinished bool

	Overview   result[provider.Overview]
	Space      result[provider.Space]
	Standing   result[Standing]
	Suspension result[client.Reason]
	Reach      result[struct{}]
	Lost       result[[]client.ItemID]
	Earnings   result[[]period]
	Chosen     result[period]
}

var formats = template.FuncMap{
	"bytes":    func(n uint64) string { return humanize.BytesN(n, 3) },
	"percent":  percent,
	"duration": func(d time.Duration) model.Duration { return model.Duration(d) },
	"hundred":  func(share float64) int { return int(100 * share) },
	"daysAgo":  func(t time.Time) int { return int(max(time.Since(t), 0) / (24 * time.Hour)) },
	"untested": func(err error) bool { return errors.Is(err, ErrUntested) },
	"leaving":  func(s Standing) bool { return s.Stage == Leaving && s.Row.Standing == client.Retired },
	"deed":     deed,
}

// deed says what the daemon did for an inspection.
func deed(t inspected.Test) string {
	amount := humanize.BytesN(t.Bytes, 3)
	switch t.Kind {
	case inspection.Read:
		return "served " + amount + " of samples"
	case inspection.Hash:
		return "hashed " + amount
	case inspection.Witness:
		return "fetched " + amount + " to test another provider"
	}
	return "paused the item for some seconds"
}

// percent gives three significant digits, since one of 40,000 providers earns about 0.0025%.
func percent(part, whole uint64) string {
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(100*float64(part)/float64(whole), 'g', 3, 64), 64)
	return strconv.FormatFloat(rounded, 'f', -1, 64) + "%"
}

// Start returns when a period began, in this machine's time zone.
func (v view) Start(p period) string {
	return v.Genesis.Schedule.Start(p.From).Local().Format("Jan 2, 15:04")
}

// Chooses reports whether the visitor has asked for a range of epochs.
func (v view) Chooses() bool { return v.From != "" || v.To != "" }

// Total is the chosen range, or else adds up the periods. It spreads their unseen slots over them all, as `auditmesh rewards` does for that range.
func (v view) Total() period {
	if v.Chooses() {
		return v.Chosen.Value
	}
	all := v.Earnings.Value
	total := period{From: all[len(all)-1].From, To: all[0].To}
	for _, p := range all {
		total.Paid, total.Held = total.Paid+p.Paid-p.spread, total.Held+p.Held
		total.Withheld += p.Withheld - p.basis.WithheldSpread()
		total.basis = total.basis.Plus(p.basis)
	}
	total.Paid += total.basis.Spread()
	total.Withheld += total.basis.WithheldSpread()
	return total
}

// AnyWithheld reports whether a conviction withholds pay of any period.
func (v view) AnyWithheld() bool {
	return slices.ContainsFunc(v.Earnings.Value, func(p period) bool { return p.Withheld > 0 })
}

// Bar returns a period's pay for each epoch, as a part of the best period's.
func (v view) Bar(p period) float64 {
	rate := func(p period) float64 { return float64(p.Paid) / float64(p.Whole()) }
	best := 0.0
	for _, other := range v.Earnings.Value {
		best = max(best, rate(other))
	}
	if best == 0 {
		return 0
	}
	return rate(p) / best
}

// Money returns the provider's part of the budget, as `auditmesh rewards --provider` counts it for one payee.
func (v view) Money() result[*reward.Slip] {
	budget, err := reward.ParseAmount(v.Budget)
	total := v.Total()
	earned := &client.Earnings{From: total.From, To: total.To, Paid: map[string]uint64{"": total.Paid}, Held: total.Held, Withheld: total.Withheld}
	return result[*reward.Slip]{err == nil, reward.SlipOf(earned, budget), err}
}
