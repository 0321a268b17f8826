package agenda

import (
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Refuting a claim takes over f reads, and a small provider has room for about 15 claims an epoch.
// So one false claim from each liar could keep its real losses from ever being rechecked.
//
// Once a claim of loss at a provider has proved false, the others there are screened: a few
// auditors, whom the accuser cannot choose, recheck each before anything else. If most of them
// refute it, the accuser's claims of loss at that provider go last, until the screening is over and one of them
// proves true. Time alone would let the same liars begin again. Screening decides no claim.
const (
	// screeners is how many auditors screen a claim. A third of the roster is most of them one time in 12.
	screeners = 15
	// screeningEpochs is for how long after the last false one a provider's claims are screened.
	screeningEpochs = 24
)

// screening is what the auditor knows of false claims of loss at one provider.
type screening struct {
	until    mesh.Epoch
	accusers map[mesh.AuditorID]mesh.Epoch // who made them, and when they first did
	// paused says that its time is over, or that all of those go last at every provider anyway. Screening would only slow the votes.
	paused bool
}

// noteFalseClaim records that an accuser was wrong about a loss at p.
func (a *Agenda) noteFalseClaim(p mesh.ProviderID, accuser mesh.AuditorID, epoch mesh.Epoch) {
	if epoch < a.repaired[p] {
		return
	}
	s := a.screenings[p]
	// A provider can make honest accusers wrong, by refusing a copy once. Some must stay in good standing.
	if s == nil || len(s.accusers) >= 2*a.faulty {
		s = &screening{accusers: map[mesh.AuditorID]mesh.Epoch{}}
		a.screenings[p] = s
	}
	if _, known := s.accusers[accuser]; !known {
		s.accusers[accuser], s.until = epoch, max(s.until, epoch+screeningEpochs)
	}
}

// noteTrueClaim puts an accuser back in good standing at p, once the screening there is over.
func (a *Agenda) noteTrueClaim(p mesh.ProviderID, accuser mesh.AuditorID) {
	if s := a.screenings[p]; s != nil && a.settled >= s.until {
		delete(s.accusers, accuser)
	}
}

// noteRepair takes the epoch in which p has withdrawn losses. Claims from shortly
// before may have been true when they were made, so they count against nobody.
func (a *Agenda) noteRepair(p mesh.ProviderID, epoch mesh.Epoch) {
	if a.repaired[p] = epoch; a.screenings[p] != nil {
		maps.DeleteFunc(a.screenings[p].accusers, func(_ mesh.AuditorID, in mesh.Epoch) bool { return in+1 >= epoch })
	}
}

// screenedOut reports whether c is a claim of loss whose accuser has been wrong about that provider.
func (a *Agenda) screenedOut(c Case) bool {
	s := a.screenings[c.Provider]
	if s == nil || c.Kind != batch.Lost {
		return false
	}
	_, wrong := s.accusers[c.Accuser]
	return wrong
}

// screens reports whether p's claims of loss are being screened.
func (a *Agenda) screens(p mesh.ProviderID) bool {
	s := a.screenings[p]
	return s != nil && !s.paused
}

// mustScreen reports whether this auditor is to recheck c ahead of other claims.
func (a *Agenda) mustScreen(at Occasion, c Case) bool {
	return c.Kind == batch.Lost && a.screens(c.Provider) && c.entry.screenedBy(at.Seat, at.Auditors) &&
		!a.screenedOut(c) && !a.doubts(c.Accuser, at.Epoch)
}

// screenedBy reports whether a seat is among the screeners of e's claims.
func (e *entry) screenedBy(seat, auditors int) bool {
	if e.screeners.seats != auditors {
		e.screeners = newSeatOrder(rand.NewPCG(uint64(e.Epoch), uint64(e.Author)), auditors)
	}
	return e.screeners.place(seat) < screeners
}

// updateScreenings ends those that are over, and applies the screeners' votes heard so far.
func (a *Agenda) updateScreenings(epoch mesh.Epoch) {
	maps.DeleteFunc(a.screenings, func(_ mesh.ProviderID, s *screening) bool { return epoch >= s.until && len(s.accusers) == 0 })
	for _, s := range a.screenings {
		s.paused = epoch >= s.until || !slices.ContainsFunc(slices.Collect(maps.Keys(s.accusers)), func(id mesh.AuditorID) bool { return !a.doubts(id, epoch) })
	}
	for _, e := range a.entries {
		if e.counts == nil || a.doubts(e.Author, epoch) {
			continue
		}
		for i := range docket.Members(e.undecided() & e.losses &^ e.confirmed) {
			if c := e.claim(i); 2*e.screenedOut[i] > screeners && a.screens(c.Provider) && !a.screenedOut(c) {
				a.noteFalseClaim(c.Provider, e.Author, epoch)
			}
		}
	}
}
