package health

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// RebootTime is how long a provider may be down before its outage counts as long.
const RebootTime = 5 * time.Minute

// News is what a fresh bulletin adds to a verdict about one provider. It never makes a copy
// good, so it can block a release and cannot permit one.
type News struct {
	// Suspended means that it gets no copies, and that its own are not good.
	Suspended bool
	// Answering means that the verdict has failed it, and that it is up again.
	Answering bool
	Outage    plan.Outage
}

// Outages remembers since when providers have been down, which one bulletin does not say.
// The zero value knows of none.
type Outages struct{ since map[mesh.ProviderID]time.Time }

// News takes a fresh bulletin's entries and time, and returns what it adds to a verdict. A provider that the
// verdict has failed is down unless the bulletin says that it answers.
func (o *Outages) News(h *Health, entries []bulletin.Entry, now time.Time) map[mesh.ProviderID]News {
	news, since := map[mesh.ProviderID]News{}, map[mesh.ProviderID]time.Time{}
	outage := func(p mesh.ProviderID) plan.Outage {
		began, known := o.since[p]
		if !known {
			began = now
		}
		since[p] = began
		if now.Sub(began) >= RebootTime {
			return plan.LongOutage
		}
		return plan.BriefOutage
	}
	for _, e := range entries {
		n := News{Suspended: e.Reason.Suspends(), Answering: e.Reason == bulletin.Answering}
		if e.Reason == bulletin.Down {
			n.Outage = outage(e.Provider)
		}
		news[e.Provider] = n
	}
	for p := range mesh.ProviderID(len(h.Providers)) {
		if h.unserved(p, finding{}) > 0 && news[p] == (News{}) {
			news[p] = News{Outage: outage(p)}
		}
	}
	o.since = since
	return news
}
