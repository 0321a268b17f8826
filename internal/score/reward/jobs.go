package reward

import (
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A jobHold is a provider's pay for jobs over the verdicts that hold it.
type jobHold struct {
	shares           map[debt]uint64 // that wait for nothing else
	freed, forfeited bool
}

func (l *Ledger) jobHoldOf(id mesh.ProviderID) *jobHold {
	if l.jobs[id] == nil {
		l.jobs[id] = &jobHold{shares: map[debt]uint64{}}
	}
	return l.jobs[id]
}

// settleJobs ends the holds that a verdict forfeits, or no longer lists. The provider's
// standing in that verdict has no say: each share was earned by that of its own epoch.
func (l *Ledger) settleJobs(jobs verdict.JobPays) {
	for id, h := range l.jobs {
		pay, listed := jobs[id]
		if h.freed, h.forfeited = !listed, pay.Forfeits; h.freed {
			l.pay(h.shares)
		}
		if h.freed || h.forfeited {
			delete(l.jobs, id)
		}
	}
}
