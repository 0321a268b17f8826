package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/archive/sealed"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/rules"
)

const (
	// DefaultPatience is how many epochs in a row a copy must go unserved before it is
	// replaced. A reboot across the end of an epoch fails two.
	DefaultPatience = 3
	// DefaultLongPatience takes its place for a copy whose item has plan.MinPresent others.
	DefaultLongPatience = 72
	// Probation is how long a provider must have passed to be established.
	Probation = 7 * 24 * time.Hour
)

// Policy is what an archive wants for its copies. Zero values take the defaults.
type Policy struct {
	// Copies is the wanted number of copies of each item.
	Copies int
	// More, unless nil, has the items that are to have more copies than that.
	More *Exceptions
	// Coding, unless nil, tells shards and coded items from the others.
	Coding *Coding
	// AsListed means that an item also wants as many copies as it lists.
	AsListed bool
	// Patience replaces both DefaultPatience and DefaultLongPatience.
	Patience uint32
	// LongPatience replaces DefaultLongPatience, whatever Patience is.
	LongPatience uint32
}

// Exceptions has the wanted numbers of copies of some items.
type Exceptions struct {
	Copies map[mesh.ItemID]uint8
	// Unknown means that they could not be read.
	Unknown bool
}

// Wanted returns how many copies an item should have. A shard should have one, though only its stripe's need brings a lost one back.
//
// A coded item gets none, unless its folder has a number. If it has copies from before, it wants the archive's
// number until all are released at once, since only whoever does that has proved its layout.
func (p Policy) Wanted(it catalog.Item) int {
	if p.AsListed {
		p.Copies = max(p.Copies, len(it.Holders))
	}
	var ofFolder int
	if p.More != nil {
		ofFolder = int(p.More.Copies[it.ID])
	}
	switch {
	case p.needsNoCopy(it):
		return 0
	case p.Coding.IsShard(it):
		return 1
	case (ofFolder > 0 || len(it.Holders) == 0) && p.Coding.IsCoded(it):
		return ofFolder
	}
	return max(p.Copies, ofFolder)
}

// needsNoCopy reports whether an item is meant to have no holder. Settings, and the note that a
// rotation of the key leaves, are listed like items and have no bytes to copy.
func (p Policy) needsNoCopy(it catalog.Item) bool {
	return len(it.Holders) == 0 && (sealed.IsNote(it) || settings.Is(it))
}

// SharedAddresses gives, for each provider that has the same address or store ID as another, all the providers
// at that address by rising ID. One server answers for them all, so their copies of an item may be one file.
type SharedAddresses map[mesh.ProviderID][]mesh.ProviderID

// Shares reports whether a provider has the address of one of some others.
func (s SharedAddresses) Shares(p mesh.ProviderID, others []mesh.ProviderID) bool {
	return slices.ContainsFunc(s[p], func(other mesh.ProviderID) bool { return other != p && slices.Contains(others, other) })
}

// Placed names one copy.
type Placed struct {
	Item     mesh.ItemID
	Provider mesh.ProviderID
}

// Health is what a verified verdict, and any fresh bulletin, say about copies.
type Health struct {
	Epoch       mesh.Epoch
	EpochLength time.Duration         // an hour if it is 0
	Providers   []verdict.ProviderRow // by ID
	// Adopted is the newest change that the verdict has adopted, or 0 if that is not known.
	Adopted uint64
	// PassedEpochs says, by provider ID, for how many epochs each has passed. It may be short or nil.
	PassedEpochs []uint64
	Lost         map[Placed]bool // confirmed losses
	Postponed    verdict.Postponed
	// Unavailable has the copies that are not served and may be intact, with the first verdict that said so.
	Unavailable map[Placed]mesh.Epoch
	// Returning has those of them whose statement has run out. Auditors draw them again, and the next verdict pays for them.
	Returning map[Placed]bool
	// MissedEpochs has the copies that are or lately were unavailable, with the sum of their absences.
	// It forgets a copy once that has been audited anew.
	MissedEpochs map[Placed]uint32
	// Claimed has the copies that an auditor claims to be lost, and that no recheck has decided.
	Claimed map[Placed]bool
	// Suspect has the providers that are losing copies faster than auditors can mark them, with the
	// first verdict that said so. None of their copies is good, though most may be intact.
	Suspect map[mesh.ProviderID]mesh.Epoch
	// News has what a fresh bulletin adds about providers; see [Outages.News].
	News map[mesh.ProviderID]News
	// Sleeps says, by provider ID, at which hours each is usually away. It may be short or nil.
	Sleeps []plan.Hours
	// Away is from the archive's newest catalog, which the verdict may not have adopted.
	Away Away
	// Unreachable has the providers that verdicts have disputed for the whole patience,
	// and that the archive cannot read from either.
	Unreachable map[mesh.ProviderID]bool
	// ArchiveKey is the one that providers take uploads from, by this verdict, or zero if that is not known.
	ArchiveKey keys.SignKey
	// Damaged has the copies that the archive's own reads have found missing or wrong.
	Damaged map[Placed]bool
	// Unanswered has the copies that the running command has asked for, and has not got.
	Unanswered map[Placed]bool
	// Overdue has the providers that nobody scrubs, and whose copies the archive has not read whole in time.
	Overdue map[mesh.ProviderID]bool
	// SharedAddresses is from the archive's newest catalog.
	SharedAddresses SharedAddresses
	// Audits shows which copies have been audited enough to count for a release.
	Audits Audits
	// Thin means that the auditors verified under half of the providers, and Late that
	// there may be newer verdicts.
	Thin, Late bool
	// Unaudited means that the mesh cannot have had a verdict yet. A finished copy is then
	// good, though only reading it can prove it.
	Unaudited bool
}

// NewHealth takes a verdict's rows. A copy that is only suspect is not lost.
func NewHealth(epoch mesh.Epoch, providers []verdict.ProviderRow, findings []verdict.PlacementRow, postponed verdict.Postponed) *Health {
	h := &Health{Epoch: epoch, Providers: providers, Lost: map[Placed]bool{}, Postponed: postponed, Unavailable: map[Placed]mesh.Epoch{}, Claimed: map[Placed]bool{}}
	for _, row := range findings {
		switch placed := (Placed{row.Item, row.Provider}); {
		case row.Lost:
			h.Lost[placed] = true
		case row.Unavailable:
			h.Unavailable[placed] = row.Since
		default:
			h.Claimed[placed] = true
		}
	}
	return h
}

// SetAbsences takes the verdict's record of absences, with its findings and rules.
func (h *Health) SetAbsences(absences verdict.Absences, findings []verdict.PlacementRow, r rules.Copies) {
	h.MissedEpochs, h.Returning = make(map[Placed]uint32, len(absences)), map[Placed]bool{}
	for _, row := range findings {
		if row.Skipped() {
			h.Returning[Placed{row.Item, row.Provider}] = true
		}
	}
	for _, a := range absences {
		c := Placed{a.Item, a.Provider}
		if h.MissedEpochs[c] = a.Epochs; verdict.Skips(r, a.Stated, h.Epoch+1) {
			delete(h.Returning, c)
		}
	}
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

// Untested reports whether a provider's failure is only remembered, or its pass has lapsed. One that has been emptied,
// or has lost everything, cannot be audited, so it would never pass again unless it got copies. A convict needs a pardon.
func (h *Health) Untested(p mesh.ProviderID) bool {
	row := h.Row(p)
	return !h.Usable(p) && row.Unverified && !row.Convicted() || lapsed(row)
}

// HasLapsed reports whether a provider used to pass, and auditors can no longer ask it.
func (h *Health) HasLapsed(p mesh.ProviderID) bool { return lapsed(h.Row(p)) }

// TakesCopies reports whether a provider may be given copies that an item relies on.
func (h *Health) TakesCopies(p mesh.ProviderID) bool {
	return h.Usable(p) && !lapsed(h.Row(p)) && !h.News[p].Suspended && h.Suspect[p] == 0
}

// Vouches reports whether a provider's copies are good, unless something is known against one.
func (h *Health) Vouches(p mesh.ProviderID) bool {
	row := h.Row(p)
	return (h.Unaudited || row.Standing.Passes() && row.Verified() && !h.Late) && !h.News[p].Suspended && h.Suspect[p] == 0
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
func (h *Health) Serves(c Placed) bool {
	return h.Usable(c.Provider) && h.Unavailable[c] == 0 && !h.News[c.Provider].Suspended
}

// lapsed reports whether a provider that has had a score, and has copies to answer
// for, has neither passed nor failed. It may be dead where the auditors cannot ask.
func lapsed(row *verdict.ProviderRow) bool {
	return row.Standing == verdict.Unproven && row.Runs > 0 && row.Score > 0
}
