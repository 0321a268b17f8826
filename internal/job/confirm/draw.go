package confirm

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
)

// quickTries is how often Draw picks blindly, before it lists the providers that will do.
const quickTries = 32

// Draw returns one of the providers that allowed accepts and that share no owner with those drawn before, or nil.
// Each has the same chance. Holding the input, answering fast or having a high score would be ways to be drawn together.
// Providers must not be able to foresee r.
func Draw(r *rand.Rand, providers []verdict.ProviderRow, before []*verdict.ProviderRow, allowed func(*verdict.ProviderRow) bool) *verdict.ProviderRow {
	fits := func(p *verdict.ProviderRow) bool {
		return allowed(p) && !slices.ContainsFunc(before, func(other *verdict.ProviderRow) bool { return SameOwner(p, other) })
	}
	for range min(quickTries, len(providers)) {
		if p := &providers[r.IntN(len(providers))]; fits(p) {
			return p
		}
	}
	var fitting []*verdict.ProviderRow
	for i := range providers {
		if fits(&providers[i]) {
			fitting = append(fitting, &providers[i])
		}
	}
	if len(fitting) == 0 {
		return nil
	}
	return fitting[r.IntN(len(fitting))]
}

// SameOwner reports whether two providers have one payee, key or host. Colluders can hide all that,
// so it guards only against one owner's broken or infected machines.
func SameOwner(p, q *verdict.ProviderRow) bool {
	if cmp.Or(p.Payee, p.Name) == cmp.Or(q.Payee, q.Name) || p.Key == q.Key {
		return true
	}
	home := relayed.Home(p.URL)
	return home == relayed.Home(q.URL) && !slices.Contains(noHomes, home)
}

// noHomes are the hosts that say nothing of an owner. Only a test mesh has providers on this machine.
var noHomes = []string{"", "127.0.0.1", "localhost"}
