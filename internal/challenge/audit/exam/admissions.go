package exam

import (
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// share is what an auditor has taken of the admissions for an epoch.
type share struct {
	waiting map[mesh.ProviderID]int // the weight of those that it has yet to carry
	copies  map[word]bool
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

// Admit takes an admission whose signature has been checked, on a roster of that many. One that names
// no new copy is dropped. Each provider may have half of a batch's share waiting, whatever others have.
func (t *Tips) Admit(a batch.Admission, auditors int) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.shares == nil {
		t.shares = map[mesh.Epoch]*share{}
	}
	if t.shares[a.Epoch] == nil {
		t.shares[a.Epoch] = &share{waiting: map[mesh.ProviderID]int{}, copies: map[word]bool{}}
	}
	s := t.shares[a.Epoch]
	if !slices.ContainsFunc(a.Items, func(item mesh.ItemID) bool { return !s.copies[wordOn(&a, item)] }) {
		return nil
	}
	if s.waiting[a.Provider]+docket.Weight(&a) > max(batch.MaxAdmitted, docket.AdmissionShare(auditors)/2) {
		return ErrFull
	}
	s.waiting[a.Provider] += docket.Weight(&a)
	for _, item := range a.Items {
		s.copies[wordOn(&a, item)] = true
	}
	t.admissions = append(t.admissions, a)
	return nil
}

// confirmationBytes bounds what a digest takes in a batch, and entryBytes what the last of their entries adds.
const confirmationBytes, entryBytes = 33, 80

// Admissions returns the confirmations and admissions for a slot's batch, within room bytes.
func (x *Examiner) Admissions(s Slot, room int) batch.AdmissionList {
	var entries []batch.Admission
	for digests := range slices.Chunk(x.Agenda.Confirmations(s.Epoch, max(0, room/2-entryBytes)/confirmationBytes), batch.MaxAdmitted) {
		entries = append(entries, batch.NewConfirmation(digests))
	}
	return batch.NewAdmissionList(append(entries, x.takeAdmissions(s, room-batch.NewAdmissionList(entries...).Size())...)...)
}

// takeAdmissions returns those to carry in a slot's batch. Providers go in the order of how little the whole
// mesh has carried for them, and equals in random order, so that those who send many delay nobody else for long.
func (x *Examiner) takeAdmissions(s Slot, room int) (taken []batch.Admission) {
	t := x.Tips
	t.mu.Lock()
	defer t.mu.Unlock()
	left, used := x.Agenda.RoomToAdmit(x.occasion(s))
	x.now.Rand.Shuffle(len(t.admissions), func(i, j int) { t.admissions[i], t.admissions[j] = t.admissions[j], t.admissions[i] })
	t.admissions = slices.DeleteFunc(docket.LeastUsedFirst(t.admissions, used), func(a batch.Admission) bool {
		switch size := len(a.Encode()); {
		case a.Epoch < s.Epoch || x.Agenda.Admitted(&a):
			for _, item := range a.Items { // the other batch may yet fail, and the provider ask again
				delete(t.shares[a.Epoch].copies, wordOn(&a, item))
			}
		case a.Epoch > s.Epoch || size > room || docket.Weight(&a) > left || s.Plan.Version() < batch.V2:
			return false
		default:
			taken, room, left = append(taken, a), room-size, left-docket.Weight(&a)
		}
		t.shares[a.Epoch].waiting[a.Provider] -= docket.Weight(&a)
		return true
	})
	maps.DeleteFunc(t.shares, func(epoch mesh.Epoch, _ *share) bool { return epoch < s.Epoch })
	return taken
}
