package health

import (
	"cmp"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/sealed"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A Rank says how soon an item is wanted. The least comes first.
type Rank [3]int

func (r Rank) Compare(other Rank) int { return slices.Compare(r[:], other[:]) }

// DefaultPatience is how many epochs in a row a provider must fail before its
// copies count as gone. A reboot across the end of an epoch fails two.
const DefaultPatience = 3

// Health is what a verified verdict says about copies.
type Health struct {
	Epoch     mesh.Epoch
	Providers []verdict.ProviderRow // by ID
	Lost      map[Placed]bool       // confirmed losses
	Postponed verdict.Postponed
	// Unavailable has the copies that are not served and may be intact, with the first verdict that said so.
	Unavailable map[Placed]mesh.Epoch
	// Thin means that the auditors verified under half of the providers, and Late that
	// there may be newer verdicts.
	Thin, Late bool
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

// Unaudited is the health of a mesh that has had no verdict.
func Unaudited(a *archive.Archive) *Health { return &Health{Epoch: a.Epoch()} }

// Placed names one copy.
type Placed struct {
	Item     mesh.ItemID
	Provider mesh.ProviderID
}

// row returns a provider's row. One added since the verdict is unproven.
func (h *Health) row(p mesh.ProviderID) *verdict.ProviderRow {
	if int(p) >= len(h.Providers) {
		return &verdict.ProviderRow{Standing: verdict.Unproven}
	}
	return &h.Providers[p]
}

// Usable reports whether a provider may be read from and given copies: it
// passes, or it is new. One that holds nothing has had no chance to pass.
func (h *Health) Usable(p mesh.ProviderID) bool { return !h.row(p).Standing.Failed() }

// Untested reports whether a provider's failure is only remembered. One that has been emptied,
// or has lost everything, cannot be audited, so it would never pass again unless it got copies.
func (h *Health) Untested(p mesh.ProviderID) bool { return !h.Usable(p) && h.row(p).Unverified }

// Finished reports whether a copy's time for copying is over.
func (h *Health) Finished(holder catalog.Holder) bool { return h.Postponed.Due(holder.Due) <= h.Epoch }

// gone reports whether a provider has failed for so long that its copies should be
// made anew. A standing that is disputed, or that this verdict did not verify, may
// be the auditors' fault.
func (h *Health) gone(p mesh.ProviderID, policy Policy) bool {
	row := h.row(p)
	return row.ProvenFailed() && !row.Unverified && row.FailedEpochs >= cmp.Or(policy.Patience, DefaultPatience)
}

// Serves reports whether a copy that is not lost may be read.
func (h *Health) Serves(c Placed) bool { return h.Usable(c.Provider) && h.Unavailable[c] == 0 }

// Missed reports whether a provider went unverified while most did, which may be the auditors'
// fault. Alone it may stay so for good, as when its only copies are unavailable and so not drawn.
func (h *Health) Missed(p mesh.ProviderID) bool { return h.Thin && h.row(p).Unverified }

// away reports whether a copy has been unavailable for so long that it should be made anew.
func (h *Health) away(c Placed, policy Policy) bool {
	since := h.Unavailable[c]
	return since != 0 && !h.Missed(c.Provider) && h.Epoch+1 >= since+mesh.Epoch(cmp.Or(policy.Patience, DefaultPatience))
}

// Policy says which items need repair. Zero values take the defaults.
type Policy struct {
	// Copies is the least number of copies of any item. Whatever it is, an item
	// is restored to as many as the catalog lists.
	Copies int
	// Patience replaces DefaultPatience.
	Patience uint32
}

// Need is an item with too few good copies.
type Need struct {
	Item catalog.Item `json:"item"`
	// Good counts finished copies that are not gone, and Readable those of them
	// that do not fail just now.
	Good     int `json:"good"`
	Readable int `json:"readable"`
	// Missing is how many copies to make. Those still being copied are not.
	Missing int `json:"missing"`
	// The copies that are gone: by a confirmed loss, or by having failed for too long,
	// alone or with their provider.
	Lost   []mesh.ProviderID `json:"lost"`
	Failed []mesh.ProviderID `json:"failed"`
	// Lapsed are the holders whose pass has lapsed. Their copies are neither good nor gone.
	Lapsed []mesh.ProviderID `json:"lapsed,omitempty"`
}

// RepairList returns the items of v with too few good copies, worst first: by
// fewest good copies, then fewest readable, then most missing. v may be newer
// than the verdict, so that what has been repaired is not listed again.
func RepairList(v *catalog.Version, h *Health, policy Policy) ([]Need, error) {
	needs := []Need{}
	err := v.Items(func(it catalog.Item) error {
		if need := h.Assess(it, policy); need.Missing > 0 {
			need.Item.Holders = slices.Clone(it.Holders)
			needs = append(needs, need)
		}
		return nil
	})
	slices.SortStableFunc(needs, func(x, y Need) int { return x.Rank().Compare(y.Rank()) })
	return needs, err
}

func (n Need) Rank() Rank { return Rank{n.Good, n.Readable, -n.Missing} }

// Assess is the one judgement of which copies are good, for every command.
func (h *Health) Assess(it catalog.Item, policy Policy) Need {
	need := Need{Item: it}
	if !sealed.IsNote(it) {
		need.Missing = max(policy.Copies-len(it.Holders), 0)
	}
	for _, holder := range it.Holders {
		switch p := holder.Provider; {
		case h.gone(p, policy) || h.away(Placed{it.ID, p}, policy):
			need.Failed = append(need.Failed, p)
			need.Missing++
		case len(h.Lost) > 0 && h.Lost[Placed{it.ID, p}]:
			need.Lost = append(need.Lost, p)
			need.Missing++
		case h.Finished(holder) && h.lapsed(p):
			need.Lapsed = append(need.Lapsed, p)
		case h.Finished(holder):
			need.Good++
			if h.Serves(Placed{it.ID, p}) && !h.unheard(p) {
				need.Readable++
			}
		}
	}
	if n := len(need.Lapsed); n > 0 && n == len(it.Holders) && n < catalog.MaxHolders {
		need.Missing = max(need.Missing, 1) // no item may rest only on copies that nobody audits
	}
	return need
}

// CanSpare reports whether an item keeps a good copy without those at some providers,
// and a readable one if it has one now. An unavailable copy is neither, nor is one of
// whose provider nothing recent is known, which by a late verdict is every one.
func (h *Health) CanSpare(it catalog.Item, providers ...mesh.ProviderID) bool {
	if h.Late {
		return false
	}
	before := h.Assess(it, Policy{})
	it.Holders = slices.DeleteFunc(slices.Clone(it.Holders), func(holder catalog.Holder) bool {
		p := holder.Provider
		return slices.Contains(providers, p) || h.unheard(p) || h.Missed(p) || h.Unavailable[Placed{it.ID, p}] != 0
	})
	after := h.Assess(it, Policy{})
	return after.Readable > 0 || after.Good > 0 && before.Readable == 0
}
