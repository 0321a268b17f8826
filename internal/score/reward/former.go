package reward

import (
	"fmt"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// payFormerPayees moves the pay for late jobs, which count has just given to their providers' present payees.
func (l *Ledger) payFormerPayees(e *Epoch) {
	for _, former := range e.FormerPayees {
		if former.Share == 0 {
			continue
		}
		if _, held := e.JobPay[former.Provider]; held {
			h := l.jobHoldOf(former.Provider)
			h.shares[debt{payee(&e.Rows[former.Provider]), h}] -= former.Share
			h.shares[debt{former.Payee, h}] += former.Share
		} else {
			l.direct[former.Provider].share -= former.Share
			l.shares[former.Payee] += former.Share
		}
	}
}

// checkFormerPayees refuses an epoch that gives former payees more than their providers' jobs have earned.
func (e *Epoch) checkFormerPayees() error {
	moved := map[mesh.ProviderID]uint64{}
	for _, former := range e.FormerPayees {
		p := former.Provider
		if int(p) >= len(e.Rows) {
			return fmt.Errorf("epoch %d has a former payee of provider %d, which has no row", e.Number, p)
		}
		earned := e.Rows[p].Share - e.storageShare(int(p))
		if pay, held := e.JobPay[p]; held {
			earned = pay.Share
		}
		if former.Share > earned-moved[p] {
			return fmt.Errorf("epoch %d pays the former payees of provider %d more than its jobs have earned", e.Number, p)
		}
		moved[p] += former.Share
	}
	return nil
}
