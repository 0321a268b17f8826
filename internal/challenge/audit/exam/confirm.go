package exam

import (
	"cmp"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/audit/agenda"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Every auditor asks a provider's listed address to confirm each admission that it hears, with one read.
// It tests one of a provider's at a time, so that a provider with many delays no other's.

// confirmTries is in how many slots an address may stay silent on an admission.
const confirmTries = 3

// confirmations is the state of those tests.
type confirmations struct {
	confirming map[mesh.ProviderID]bool // a test waits or is running
	// next has the providers whose test has just ended, and unseen says that the agenda may have new admissions.
	next   []mesh.ProviderID
	unseen bool
}

// HeardAdmissions says that the agenda may have new admissions.
func (x *Examiner) HeardAdmissions() { x.unseen = true }

// queueConfirmations queues the next test at each provider that has none.
func (x *Examiner) queueConfirmations(now time.Time) {
	for _, p := range x.next {
		delete(x.confirming, p)
		x.confirmNext(p, now)
	}
	if x.next = x.next[:0]; !x.unseen {
		return
	}
	x.unseen = false
	for _, p := range x.Agenda.Untested(x.now.Epoch) {
		if !x.confirming[p] {
			x.confirmNext(p, x.within(now, max(0, x.slotEnd().Sub(now)/3)))
		}
	}
}

func (x *Examiner) confirmNext(p mesh.ProviderID, at time.Time) {
	s := x.Agenda.NextToTest(x.now.Epoch, p)
	if s == nil {
		return
	}
	e := x.newExam(FollowUp, followUpLane, batch.Target{Provider: p}, at)
	e.Admission = &s.Admission
	e.begin = func() {
		if e.Under = cmp.Or(x.Newest(), x.now.Plan.Catalog); s.Epoch != x.now.Epoch || !e.drawAdmitted(e.Under) {
			x.next = append(x.next, p)
			return
		}
		e.Ask(e.target, x.answerTime(), func(a Answer) { e.confirm(s, a.Outcome) })
	}
	if x.queue(e) {
		x.confirming[p] = true
	}
}

// drawAdmitted aims the exam at the end of a random copy of its admission. It reports false if the version lists none.
func (e *Exam) drawAdmitted(version challenge.Catalog) bool {
	a := e.Admission
	for _, i := range e.x.now.Rand.Perm(len(a.Items)) {
		item, _, err := version.Item(a.Items[i])
		e.x.Note(err)
		if _, held := item.Holder(a.Provider); held && item.Size > 0 {
			e.target = batch.Target{Provider: a.Provider, Item: item.ID, Size: item.Size}.Around(item.Size-1, 1)
			return true
		}
	}
	return false
}

// confirm takes what the read for a statement met.
func (e *Exam) confirm(s *agenda.Statement, outcome mesh.Outcome) {
	x := e.x
	if outcome == mesh.NoAnswer {
		e.retries++
	}
	if outcome == mesh.NotAsked || outcome == mesh.NoAnswer && e.retries < confirmTries {
		if e.at = x.within(x.slotEnd(), x.Schedule.SlotLength()/3); x.queue(e) {
			return
		}
	}
	x.Agenda.Tested(s, outcome == s.Expects())
	x.next = append(x.next, s.Provider)
}
