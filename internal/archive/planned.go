package archive

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Each change that overtakes scheduled parameters takes them back, and the next signs them again. A working key
// may do that only between the two sets that the root has listed in the charter as planned.

// WithPlan returns a charter that lets working keys sign the steps which are to follow it. It
// returns c itself if that does so already, or has no working keys. With no steps it lists no plan.
func WithPlan(c *mesh.Charter, steps []Scheduled) *mesh.Charter {
	authority, divided := c.Authority()
	var planned []mesh.Params
	if len(steps) > 0 {
		planned = []mesh.Params{c.Params, steps[len(steps)-1].Params}
	}
	if !divided || slices.EqualFunc(authority.Planned, planned, mesh.Params.EqualButForRoom) {
		return c
	}
	next := *c
	authority.Planned = planned
	next.SetAuthority(authority)
	return &next
}

// isPlanned reports whether the root has approved a step. Any working key can write that it is owed,
// so one that is not planned must never reach the root for signing.
func (a *Archive) isPlanned(step Scheduled) bool {
	charter := a.Version.Charter()
	_, divided := charter.Authority()
	next := *charter
	next.Params = step.Params
	return !divided || charter.AllowsWorkingKeyToSet(&next, len(a.Version.Providers()))
}
