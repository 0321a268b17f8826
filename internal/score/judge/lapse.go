package judge

import (
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// lapses ends the passes that nobody renews. A provider keeps its standing while too few
// auditors report on it, which is right in a split. But if they are at work and cannot ask
// this one, as at an IPv6 address that they lack a route to, it would pass for good.
type lapses struct {
	seats int
	// atWork is set once a quorum has reported on some provider, which liars alone cannot arrange.
	atWork bool
	stale  []*verdict.ProviderRow
}

// add takes a row with this epoch's counts and the last one's standing.
func (l *lapses) add(row *verdict.ProviderRow) {
	l.atWork = l.atWork || int(row.Reporters) >= mesh.Quorum(l.seats)
	if row.Standing.Passes() && row.Unverified && int(row.Reporters) <= mesh.Faulty(l.seats) {
		l.stale = append(l.stale, row)
	}
}

// apply follows the judging of all rows. A lapse is no failure: the provider may be sound.
func (l *lapses) apply(coverage *verdict.Coverage) {
	if !l.atWork || coverage.Thin() {
		return
	}
	for _, row := range l.stale {
		if row.Standing.Passes() {
			row.Standing, row.PassingBytes = verdict.Unproven, 0
		}
	}
}
