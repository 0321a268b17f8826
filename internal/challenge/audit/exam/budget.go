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
type allowance struct {
	left []int32 // by provider of the plan
	// beyond counts the reads of providers that only another catalog version has.
	beyond map[mesh.ProviderID]int
}

// reset begins a slot, and sets aside each run's challenges.
func (a *allowance) reset(plan *challenge.Plan, challenges func(run int) int) {
	a.left = a.left[:0]
	clear(a.beyond)
	for p := range mesh.ProviderID(plan.Providers()) {
		a.left = append(a.left, int32(LoadFactor*max(1, plan.RunsOf(p))))
	}
	for run := range plan.Runs() {
		a.left[plan.Provider(run)] -= int32(challenges(run))
	}
}

// room returns how many more reads p may get in this slot. P may be any number, as in a claim.
func (x *Examiner) room(p mesh.ProviderID) int {
	if int(p) < len(x.allowance.left) {
		return int(x.allowance.left[p])
	}
	return LoadFactor - x.allowance.beyond[p]
}

func (x *Examiner) take(p mesh.ProviderID, reads int) {
	if a := &x.allowance; int(p) < len(a.left) {
		a.left[p] -= int32(reads)
	} else {
		a.beyond[p] += reads
	}
}

// Spend takes one read from p's allowance, and reports whether there was one.
func (x *Examiner) Spend(p mesh.ProviderID) bool {
	if x.room(p) <= 0 {
		return false
	}
	x.take(p, 1)
	return true
}

// Carry charges the slot with a read that began before it, and may yet arrive. That can overdraw the allowance.
func (x *Examiner) Carry(p mesh.ProviderID) { x.take(p, 1) }

// Forgo reports whether a challenge that was set aside must be left out to pay for an overdraft.
func (x *Examiner) Forgo(p mesh.ProviderID) bool {
	if x.room(p) >= 0 {
		return false
	}
	x.take(p, -1)
	return true
}

// Behind reports whether p has lost copies, and further ones wait for their tests or their votes.
func (x *Examiner) Behind(p mesh.ProviderID) bool {
	return x.Agenda.Losses(p) > 0 && (x.Wanted(p) || len(x.refused[p]) > 0)
}

// Inherit adds to p's allowance a read that the patrol has given up.
func (x *Examiner) Inherit(p mesh.ProviderID) { x.take(p, -1) }
