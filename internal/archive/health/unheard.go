package health

import (
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// unheard reports whether a provider had copies to answer for, and has neither passed nor
// failed. It may be dead where the auditors cannot ask, or sound: so its copies are not
// replaced, and nothing is given up for them either.
func (h *Health) unheard(p mesh.ProviderID) bool {
	row := h.row(p)
	return row.Standing == verdict.Unproven && row.Runs > 0
}

// lapsed reports whether a provider is unheard, and has had a score.
func (h *Health) lapsed(p mesh.ProviderID) bool { return h.unheard(p) && h.row(p).Score > 0 }

// Trusted reports whether a provider may be given an item's only good copy. One that is unheard
// may if it has never had a score, or a thin first verdict would leave nowhere to place items.
func (h *Health) Trusted(p mesh.ProviderID) bool {
	return h.Usable(p) && !h.lapsed(p)
}
