package exam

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

// reset begins a slot, and sets aside each run's challenges.
func (a *allowance) reset(plan *challenge.Plan, challenges func(run int) int) {
	*a = (*a)[:0]
	for p := range mesh.ProviderID(plan.Providers()) {
		*a = append(*a, int32(LoadFactor*max(1, plan.RunsOf(p))))
	}
	for run := range plan.Runs() {
		(*a)[plan.Provider(run)] -= int32(challenges(run))
	}
}

// room returns how many more reads p may get in this slot.
func (x *Examiner) room(p mesh.ProviderID) int {
	for int(p) >= len(x.allowance) { // it is of a later catalog version than the plan
		x.allowance = append(x.allowance, LoadFactor)
	}
	return int(x.allowance[p])
}

// Spend takes one read from p's allowance, and reports whether there was one.
func (x *Examiner) Spend(p mesh.ProviderID) bool {
	if x.room(p) == 0 {
		return false
	}
	x.allowance[p]--
	return true
}
