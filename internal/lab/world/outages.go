package world

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/lab/synth"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// An Outage is a time in which a provider refuses at least a tenth of honest reads, so that clients should avoid it.
type Outage struct{ From, Until time.Time }

// Covers reports whether t is in the outage.
func (o Outage) Covers(t time.Time) bool { return !t.Before(o.From) && t.Before(o.Until) }

// Outages returns those of provider p, cut to the time between Begins and Ends.
func (w *World) Outages(p mesh.ProviderID) (outages []Outage) {
	for _, act := range w.Conduct(p) {
		drops := (act.Do == scenario.Drop || act.Do == scenario.Shirk) && act.Share() >= 1.0/mesh.FailLine
		if !drops && act.Do != scenario.AnswerOnly {
			continue
		}
		o, delay := Outage{w.Begins(), w.Ends()}, w.delay(act, p)
		if from := act.From.Time(w.Schedule).Add(delay); act.From.Set() && from.After(o.From) {
			o.From = from
		}
		if until := act.Until.Time(w.Schedule).Add(delay); act.Until.Set() && until.Before(o.Until) {
			o.Until = until
		}
		if o.From.Before(o.Until) {
			outages = append(outages, o)
		}
	}
	return outages
}

// delay returns provider p's part of an act's spread.
func (w *World) delay(act *scenario.Act, p mesh.ProviderID) time.Duration {
	return time.Duration(synth.Uniform(w.Seed, streamSpread, uint64(p)) * float64(act.Spread))
}

// active reports whether an act applies to provider p at time t.
func (w *World) active(act *scenario.Act, p mesh.ProviderID, t time.Time) bool {
	return act.Active(w.Schedule, t.Add(-w.delay(act, p)))
}
