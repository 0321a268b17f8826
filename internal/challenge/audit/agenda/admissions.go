package agenda

import (
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A Statement is an admission or a withdrawal that a batch has carried, under rules that need it confirmed.
type Statement struct {
	batch.Admission
	digest     mesh.Hash
	confirmers map[mesh.AuditorID]bool
	// sure says that a quorum has confirmed it, so more than f honest auditors.
	sure bool
	// denied says that this auditor has asked the address, and got no confirmation.
	denied bool
}

// admissions is what the auditor knows of those of one epoch.
type admissions struct {
	used       map[mesh.ProviderID]int // the weight that batches have carried
	statements map[mesh.Hash]*Statement
	untested   map[mesh.ProviderID][]*Statement
	unsaid     []mesh.Hash // confirmed to this auditor, and not yet in its batch
}

func (a *Agenda) admissionsOf(epoch mesh.Epoch) *admissions {
	if a.admissions[epoch] == nil {
		a.admissions[epoch] = &admissions{
			used: map[mesh.ProviderID]int{}, statements: map[mesh.Hash]*Statement{}, untested: map[mesh.ProviderID][]*Statement{},
		}
	}
	return a.admissions[epoch]
}

// hearAdmissions takes the admissions and confirmations of a batch.
func (a *Agenda) hearAdmissions(plan *challenge.Plan, roster mesh.Roster, b *batch.Batch) {
	known, params := a.admissionsOf(b.Epoch), &plan.Catalog.Charter().Params
	for admission := range a.account(b.Epoch, b.Author, len(roster)).Admitted(a.mesh, params, plan, b, a.vouchers) {
		known.used[admission.Provider] += docket.Weight(&admission)
		if a.noteAdmission(&admission, params); params.Row().ConfirmsAdmissions {
			a.noteConfirmer(known.add(admission, admission.Digest(a.mesh)), b.Author, roster)
		}
	}
	for _, digest := range docket.Confirmations(b) {
		if s := known.statements[digest]; s != nil {
			a.noteConfirmer(s, b.Author, roster)
		}
	}
}

// add queues an admission for its test. One that was denied is tested anew, since its daemon may have been restarting.
func (known *admissions) add(admission batch.Admission, digest mesh.Hash) *Statement {
	s, heard := known.statements[digest]
	if !heard {
		s = &Statement{Admission: admission, digest: digest, confirmers: map[mesh.AuditorID]bool{}}
		known.statements[digest] = s
	}
	if !heard || s.denied {
		s.denied, known.untested[s.Provider] = false, append(known.untested[s.Provider], s)
	}
	return s
}

func (a *Agenda) noteConfirmer(s *Statement, confirmer mesh.AuditorID, roster mesh.Roster) {
	if s.confirmers[confirmer] = true; s.sure || len(s.confirmers) < roster.Quorum() {
		return
	}
	if s.sure = true; s.Catalog != batch.Withdrawal {
		for _, item := range s.Items {
			a.expect(copyID{s.Provider, item}, s.Epoch)
		}
	}
}

// RoomToAdmit returns the weight of the admissions that the auditor's next batch may carry,
// and a new map with the weight that all batches of the epoch have carried for each provider.
func (a *Agenda) RoomToAdmit(at Occasion) (room int, used map[mesh.ProviderID]int) {
	return a.account(at.Epoch, at.Author, at.Auditors).RoomToAdmit(&at.Plan.Catalog.Charter().Params), maps.Clone(a.admissionsOf(at.Epoch).used)
}

// Untested returns the providers that have statements of an epoch for NextToTest.
func (a *Agenda) Untested(epoch mesh.Epoch) []mesh.ProviderID {
	return slices.Sorted(maps.Keys(a.admissionsOf(epoch).untested))
}

// NextToTest hands out one of p's statements that still needs confirming, or nil. Answer it with Tested.
func (a *Agenda) NextToTest(epoch mesh.Epoch, p mesh.ProviderID) *Statement {
	untested := a.admissionsOf(epoch).untested
	at := slices.IndexFunc(untested[p], func(s *Statement) bool { return !s.sure })
	if at < 0 {
		delete(untested, p)
		return nil
	}
	s := untested[p][at]
	untested[p] = untested[p][at+1:]
	return s
}

// Tested takes whether the provider's address has confirmed a statement. If it has not, its copies
// are drawn again and lapse at once. Otherwise a provider could keep copies unasked, and paid for.
func (a *Agenda) Tested(s *Statement, confirmed bool) {
	if confirmed {
		known := a.admissionsOf(s.Epoch)
		known.unsaid = append(known.unsaid, s.digest)
		a.carryIfMissed(&s.Admission)
		return
	}
	if s.denied = true; s.sure || s.Catalog == batch.Withdrawal {
		return
	}
	for _, item := range s.Items {
		c := copyID{s.Provider, item}
		if a.expected[c].first == 0 || a.state.Loss(c.provider, c.item) != nil || a.released[c] != 0 {
			continue
		}
		a.lapses.losses[c.loss()] = s.Epoch
		a.losses.count[c.provider]--
		delete(a.expected, c)
		delete(a.remaining, c.provider)
	}
}

// Confirmations returns, once, up to so many digests of the statements that were confirmed to this auditor.
func (a *Agenda) Confirmations(epoch mesh.Epoch, most int) []mesh.Hash {
	known := a.admissionsOf(epoch)
	digests := known.unsaid[:min(most, len(known.unsaid))]
	known.unsaid = known.unsaid[len(digests):]
	return digests
}

// admittedLate returns the copies whose admissions in the latest verdict's epoch left no time to confirm them.
// Their daemons admit them again, and should not fail for them meanwhile.
func (a *Agenda) admittedLate() map[copyID]bool {
	late := map[copyID]bool{}
	for _, s := range a.admissionsOf(a.settled).statements {
		if !s.denied && len(s.confirmers) <= a.faulty && s.Catalog != batch.Withdrawal {
			for _, item := range s.Items {
				late[copyID{s.Provider, item}] = true
			}
		}
	}
	return late
}
