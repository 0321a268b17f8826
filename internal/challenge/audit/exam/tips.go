package exam

import (
	"cmp"
	"errors"
	"net/netip"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// reportsPercent is how much of a slot's budget may go to first reads of reported damage.
const reportsPercent = 25

// ErrFull means that an auditor has no room for a tip. Another may have.
var ErrFull = errors.New("this auditor has no room for it now; ask another")

// Tips holds what others have told an auditor about lost copies, until its examiner
// takes it. It is in memory only: a provider owns up again if a verdict lacks its
// losses. The zero value is ready, and it is safe for concurrent use.
type Tips struct {
	mu         sync.Mutex
	admissions []batch.Admission
	shares     map[mesh.Epoch]*share
	damaged    reportTree
	stated     map[mesh.ProviderID]fetched
}

// Damaged takes someone's word that a range was not served right. It came by way
// of the given addresses, nearest first. Each only divides the share of the one
// before it, so all but the first may be hearsay.
func (t *Tips) Damaged(c batch.Claim, from ...netip.Addr) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.damaged.add(c, from) {
		return ErrFull
	}
	return nil
}

// followTips queues a slot's share of the reports of damage. A report proves
// nothing, so the auditor reads the range itself. One such read may wait for each of
// a provider's runs. The other reports stay where senders take turns, and none expires.
func (x *Examiner) followTips(start time.Time) {
	t := x.Tips
	t.mu.Lock()
	defer t.mu.Unlock()
	left := min(x.budget*reportsPercent/100, x.budget-x.lane[spareLane].waiting.Len())
	for _, r := range t.damaged.inTurn(x.now.Rand) {
		if left <= 0 {
			break
		}
		if n := x.deferred[r.Provider]; n > 0 && n >= x.now.Plan.RunsOf(r.Provider) {
			continue
		}
		target, owed, err := docket.Locate(x.now.Plan, &r.Claim)
		// A client can read a copy before auditors do: it may be new, or its provider just back.
		switch x.Note(err); {
		case !owed:
			if !r.putOff(x.now.Epoch) && !x.listed(&r.Claim) {
				r.remove()
			}
		case !x.unreachable(r.Provider) && x.queue(x.lookAtReport(r.Claim, target, start)):
			r.remove()
			left--
		}
	}
}

// listed reports whether the newest catalog version may have a copy, due or not.
func (x *Examiner) listed(c *batch.Claim) bool {
	item, _, err := cmp.Or(x.Newest(), x.now.Plan.Catalog).Item(c.Item)
	_, holds := item.Holder(c.Provider)
	return holds || err != nil
}

// lookAtReport returns the test of a report. That waits anew if its provider is out of reach by then.
func (x *Examiner) lookAtReport(c batch.Claim, target batch.Target, at time.Time) *Exam {
	e := x.newExam(FollowUp, spareLane, target, at)
	waitAnew := func() { _ = x.Tips.Damaged(c) } // a full tree drops some report in any case
	e.begin = func() {
		switch {
		case x.gone(target) || x.Agenda.Claimed(target):
		case x.unreachable(target.Provider):
			waitAnew()
		default:
			e.test(toClaim, 0, uncontrolled, func(found finding) {
				if e.report(found); found == shutOut {
					waitAnew()
				}
			})
		}
	}
	return e
}
