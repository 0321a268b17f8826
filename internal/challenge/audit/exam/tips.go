package exam

import (
	"errors"
	"net/netip"
	"slices"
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
}

// share is what the admissions that an auditor has taken for an epoch use of its share.
type share struct {
	used   int
	usedBy map[mesh.ProviderID]int
	copies map[word]int // how many of them say each
}

// word is what an admission says of one copy.
type word struct {
	provider  mesh.ProviderID
	item      mesh.ItemID
	withdrawn bool
}

func wordOn(a *batch.Admission, item mesh.ItemID) word {
	return word{a.Provider, item, a.Catalog == batch.Withdrawal}
}

// count adds an admission, or with a sign of -1 takes it away.
func (s *share) count(a *batch.Admission, sign int) {
	s.used += sign * docket.Weight(a)
	s.usedBy[a.Provider] += sign * docket.Weight(a)
	for _, item := range a.Items {
		t := wordOn(a, item)
		if s.copies[t] += sign; s.copies[t] == 0 {
			delete(s.copies, t)
		}
	}
}

// Admit takes an admission whose signature has been checked, if it is within the
// share of one auditor on a roster of that many. One that names no new copy takes none
// of it. A provider is given more only while it has less than would be left for others.
func (t *Tips) Admit(a batch.Admission, auditors int) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.shares == nil {
		t.shares = map[mesh.Epoch]*share{}
	}
	if t.shares[a.Epoch] == nil {
		t.shares[a.Epoch] = &share{usedBy: map[mesh.ProviderID]int{}, copies: map[word]int{}}
	}
	s := t.shares[a.Epoch]
	if !slices.ContainsFunc(a.Items, func(item mesh.ItemID) bool { return s.copies[wordOn(&a, item)] == 0 }) {
		return nil
	}
	if s.usedBy[a.Provider] > docket.AdmissionShare(auditors)-s.used-docket.Weight(&a) {
		return ErrFull
	}
	s.count(&a, 1)
	t.admissions = append(t.admissions, a)
	return nil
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

// Admissions returns those for a slot's batch, within room bytes.
// Those that another batch has carried give their part of the share back.
func (x *Examiner) Admissions(s Slot, room int) batch.AdmissionList {
	t := x.Tips
	t.mu.Lock()
	defer t.mu.Unlock()
	var taken []batch.Admission
	t.admissions = slices.DeleteFunc(t.admissions, func(a batch.Admission) bool {
		switch size := len(a.Encode()); {
		case a.Epoch < s.Epoch || x.Agenda.Admitted(&a):
			t.shares[a.Epoch].count(&a, -1)
		case a.Epoch > s.Epoch || size > room || s.Plan.Version() < batch.V2:
			return false
		default:
			taken, room = append(taken, a), room-size
		}
		return true
	})
	for epoch := range t.shares {
		if epoch < s.Epoch {
			delete(t.shares, epoch)
		}
	}
	return batch.NewAdmissionList(taken...)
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
		r.remove()
		target, owed, err := docket.Locate(x.now.Plan, &r.Claim)
		if x.Note(err); owed && x.queue(x.look(FollowUp, target, start)) {
			left--
		}
	}
}
