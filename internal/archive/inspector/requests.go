package inspector

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/inspector/rule"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// pardonNotes has the providers that a person has pardoned, for what the catalog may not hold against them yet.
const pardonNotes transfer.CopyNotes = "pardoned"

// NotePardon has the folder's service forget its evidence against a provider.
func NotePardon(a *archive.Archive, p mesh.ProviderID) {
	pardonNotes.Write(a, health.Placed{Provider: p}, 0)
}

// takeRequests reads the notes that commands and the service's other work have left.
func (in *Inspector) takeRequests() {
	a, now := in.Archive, time.Now()
	for c := range pardonNotes.List(a) {
		if pardonNotes.Remove(a, c); int(c.Provider) < len(in.view.Providers()) && !SanctionOf(&in.view.Providers()[c.Provider]).Convicts() {
			in.pardon(c.Provider)
		}
	}
	for c := range transfer.FailedReadNotes.List(a) {
		if transfer.FailedReadNotes.Remove(a, c); in.view.isTested(c.Provider, in.notes.Providers) && !in.view.conditions(c.Provider).Down {
			in.notes.Providers[c.Provider].Suspect(in.view.health.Epoch + 1)
			in.hasten(c.Provider, now)
		}
	}
}

// hasten brings a provider's next screenings forward. What they find decides whether it comes to more.
func (in *Inspector) hasten(p mesh.ProviderID, now time.Time) {
	soon := func() time.Time { return now.Add(time.Duration((1 + in.random.Float64()) * float64(in.Gap) / 16)) }
	in.pauses.Hasten(p, soon())
	if at := soon(); at.Before(in.plans[p].due[rule.Download]) {
		in.plans[p].due[rule.Download] = at
	}
}
