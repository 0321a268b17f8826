package rule

import "github.com/auditmesh/auditmesh/internal/format/inspection"

const (
	// speedMemory is about how many downloads Speed looks back on, which take seven hours.
	speedMemory = 64
	// A provider is taken for slow once nearlyAll of those were, which takes half a day, and until under half are.
	nearlyAll = 0.8
)

// Speed notices a provider whose downloads are slow at all hours. An evening with a full uplink
// does not do that. It may be honest, so it is paid as if it had stated that rate, and never convicted.
type Speed struct {
	// Slow is the share of its recent downloads that ran out of time, and Rate their mean in bytes a second.
	Slow float32 `json:"slow,omitzero"`
	Rate float32 `json:"rate,omitzero"`
	// Limit is the rate that it is paid by, or 0. It follows Rate only in large steps, since each needs a signed change.
	Limit uint64 `json:"limit,omitzero"`
}

// with returns the speed after a download that the provider has served, however slowly.
func (s Speed) with(o Observation) Speed {
	s.Slow -= s.Slow / speedMemory
	if o.Outcome == inspection.Slow && o.Took > 0 {
		s.Slow += 1.0 / speedMemory
		// A lying witness must not raise the mean by much.
		rate := min(float32(o.Served)/float32(o.Took.Seconds()), inspection.LeastDownloadRate)
		s.Rate += (rate - s.Rate) / (s.Slow * speedMemory)
	}
	limit := float32(s.Limit)
	switch {
	case s.Slow < 0.001:
		return Speed{} // which keeps the notes small
	case !s.IsDoubted():
		s.Limit = 0
	case s.Limit == 0 && s.Slow >= nearlyAll, s.Limit > 0 && (s.Rate < limit*4/5 || s.Rate > limit*5/4):
		s.Limit = uint64(s.Rate)
	}
	return s
}

// IsDoubted reports whether most of its recent downloads were slow.
func (s Speed) IsDoubted() bool { return s.Slow >= 0.5 }

// Lower returns a daemon's stated limits, with no higher a rate than it has shown.
func (s Speed) Lower(stated inspection.Limits) inspection.Limits {
	if s.Limit > 0 && (stated.DownloadRate == 0 || s.Limit < stated.DownloadRate) {
		stated.DownloadRate = s.Limit
	}
	return stated
}
