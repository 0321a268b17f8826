package audit

import (
	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// LoadFactor bounds the load on a provider. In one slot an auditor makes at most
// this many reads of all kinds for each of the provider's runs, so the mesh asks
// at no more than this many times the planned rate.
const LoadFactor = 3

// allowance is how many more reads each provider may get in the latest slot.
// One with no run has the allowance of one, so that a repair can be seen.
type allowance []int32

// reset begins a slot, and sets aside each run's quota of challenges.
func (a *allowance) reset(plan *challenge.Plan, quotas []quota) {
	*a = (*a)[:0]
	for p := range mesh.ProviderID(plan.Providers()) {
		*a = append(*a, int32(LoadFactor*max(1, plan.RunsOf(p))))
	}
	for run, q := range quotas {
		(*a)[plan.Provider(run)] -= int32(q.challenges)
	}
}

// room returns how many more reads p may get in this slot.
func (d *Desk) room(p mesh.ProviderID) int {
	for int(p) >= len(d.allowance) { // it is of a later catalog version than the plan
		d.allowance = append(d.allowance, LoadFactor)
	}
	return int(d.allowance[p])
}

// spend takes one read from p's allowance, and reports whether there was one.
func (d *Desk) spend(p mesh.ProviderID) bool {
	if d.room(p) == 0 {
		return false
	}
	d.allowance[p]--
	return true
}
