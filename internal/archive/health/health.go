package health

import (
	"cmp"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// DefaultPatience is how many epochs in a row a copy must go unserved before it is
	// replaced. A reboot across the end of an epoch fails two.
	DefaultPatience = 3
	// DefaultGiveUp is how long a copy must go unserved before it is released.
	DefaultGiveUp = 21 * 24 * time.Hour
	// Probation is how long a provider must have passed to be established.
	// It is also how long a copy must have been audited to need no reading.
	Probation = 7 * 24 * time.Hour
)

// Policy is what an archive wants for its copies. Zero values take the defaults.
type Policy struct {
	// Copies is the wanted number of copies of each item.
	Copies int
	// Patience replaces DefaultPatience.
	Patience uint32
	// GiveUp replaces DefaultGiveUp.
	GiveUp time.Duration
}

// Placed names one copy.
type Placed struct {
	Item     mesh.ItemID
	Provider mesh.ProviderID
}

// Health is what a verified verdict says about copies.
type Health struct {
	Epoch       mesh.Epoch
	EpochLength time.Duration         // an hour if it is 0
	Providers   []verdict.ProviderRow // by ID
	// PassedEpochs says, by provider ID, for how many epochs each has passed. It may be short or nil.
	PassedEpochs []uint64
	Lost         map[Placed]bool // confirmed losses
	Postponed    verdict.Postponed
	// Unavailable has the copies that are not served and may be intact, with the first verdict that said so.
	Unavailable map[Placed]mesh.Epoch
	// Unreachable has the providers that verdicts have disputed for the whole patience,
	// and that the archive cannot read from either.
	Unreachable map[mesh.ProviderID]bool
	// Settled is the newest change of the catalog that was adopted a Probation ago, or 0.
	Settled uint64
	// Thin means that the auditors verified under half of the providers, and Late that
	// there may be newer verdicts.
	Thin, Late bool
	// Unaudited means that the mesh cannot have had a verdict yet. A finished copy is then
	// good, though only reading it can prove it.
	Unaudited bool
}

// NewHealth takes a verdict's rows. A copy that is only suspect is not lost.
func NewHealth(epoch mesh.Epoch, providers []verdict.ProviderRow, findings []verdict.PlacementRow, postponed verdict.Postponed) *Health {
	h := &Health{Epoch: epoch, Providers: providers, Lost: map[Placed]bool{}, Postponed: postponed, Unavailable: map[Placed]mesh.Epoch{}}
	for _, row := range findings {
		if row.Lost {
			h.Lost[Placed{row.Item, row.Provider}] = true
		} else if row.Unavailable {
			h.Unavailable[Placed{row.Item, row.Provider}] = row.Since
		}
	}
	return h
}

// newcomer is the row of a provider that was added after the verdict.
var newcomer = verdict.ProviderRow{Standing: verdict.Unproven, Unverified: true}

// Row returns a provider's row, which callers must not modify.
func (h *Health) Row(p mesh.ProviderID) *verdict.ProviderRow {
	if int(p) >= len(h.Providers) {
		return &newcomer
	}
	return &h.Providers[p]
}

// Epochs returns how many of the mesh's epochs cover a span of time.
func (h *Health) Epochs(span time.Duration) uint32 {
	length := cmp.Or(h.EpochLength, time.Hour)
	return uint32((span + length - 1) / length)
}

// Usable reports whether a provider passes or is new. One that holds nothing has had no chance to pass.
func (h *Health) Usable(p mesh.ProviderID) bool { return !h.Row(p).Standing.Failed() }

// Untested reports whether a provider's failure is only remembered. One that has been emptied,
// or has lost everything, cannot be audited, so it would never pass again unless it got copies.
func (h *Health) Untested(p mesh.ProviderID) bool { return !h.Usable(p) && h.Row(p).Unverified }

// TakesCopies reports whether a provider may be given copies that an item relies on.
func (h *Health) TakesCopies(p mesh.ProviderID) bool { return h.Usable(p) && !lapsed(h.Row(p)) }

// Vouches reports whether a provider's copies are good, unless something is known against one.
func (h *Health) Vouches(p mesh.ProviderID) bool {
	row := h.Row(p)
	return h.Unaudited || row.Standing.Passes() && row.Verified() && !h.Late
}

// Passed returns for how many epochs verdicts have verified that a provider passes.
// Before rules 5 a verdict shows only whether any has, which counts as one epoch.
func (h *Health) Passed(p mesh.ProviderID) uint32 {
	var passed uint64
	if int(p) < len(h.PassedEpochs) {
		passed = h.PassedEpochs[p]
	}
	return uint32(max(passed, min(uint64(h.Row(p).Score), 1)))
}

// Established reports whether a provider has passed for the whole probation.
func (h *Health) Established(p mesh.ProviderID) bool { return h.Passed(p) >= h.Epochs(Probation) }

// Finished reports whether a copy's time for copying is over.
func (h *Health) Finished(holder catalog.Holder) bool { return h.Postponed.Due(holder.Due) <= h.Epoch }

// Serves reports whether a copy that is not lost may be read.
func (h *Health) Serves(c Placed) bool { return h.Usable(c.Provider) && h.Unavailable[c] == 0 }

// lapsed reports whether a provider that has had a score, and has copies to answer
// for, has neither passed nor failed. It may be dead where the auditors cannot ask.
func lapsed(row *verdict.ProviderRow) bool {
	return row.Standing == verdict.Unproven && row.Runs > 0 && row.Score > 0
}

// Copies returns an item's copies with their states. None is leaving or proved.
func (h *Health) Copies(it catalog.Item, policy Policy) []plan.Copy {
	copies := make([]plan.Copy, len(it.Holders))
	for i, holder := range it.Holders {
		copies[i] = plan.Copy{Provider: holder.Provider, State: h.State(it.ID, holder, policy)}
	}
	return copies
}

// State classifies one copy. No other code judges a copy by a verdict.
func (h *Health) State(id mesh.ItemID, holder catalog.Holder, policy Policy) plan.State {
	placed, row := Placed{id, holder.Provider}, h.Row(holder.Provider)
	unserved, patience := h.unserved(placed), cmp.Or(policy.Patience, DefaultPatience)
	switch {
	case h.Lost[placed]:
		return plan.Lost
	case unserved >= patience && unserved >= h.Epochs(cmp.Or(policy.GiveUp, DefaultGiveUp)):
		return plan.Abandoned
	case unserved >= patience || h.Unreachable[holder.Provider]:
		return plan.Absent
	case !h.Finished(holder):
		return plan.Assigned
	case !h.Serves(placed):
		return plan.Failing
	case lapsed(row):
		return plan.Lapsed
	case h.Vouches(holder.Provider):
		return plan.Good
	}
	return plan.Unverified
}

// unserved returns for how many epochs in a row a copy is known not to have been served.
// What may be the auditors' own fault does not count: a failure that is disputed or
// unverified, and an unavailable copy whose holder a thin verdict missed.
func (h *Health) unserved(c Placed) (epochs uint32) {
	row := h.Row(c.Provider)
	if row.ProvenFailed() && !row.Unverified {
		epochs = row.FailedEpochs
	}
	missed := h.Thin && row.Unverified
	if since := h.Unavailable[c]; since != 0 && since <= h.Epoch && !missed {
		epochs = max(epochs, uint32(h.Epoch-since)+1)
	}
	return epochs
}
