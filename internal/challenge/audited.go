package challenge

import "github.com/auditmesh/auditmesh/internal/mesh"

const (
	// proofDeals is how often a copy must have been dealt to an auditor, on average, for a release to rely on it.
	proofDeals = 10
	// proofDraws is the same under rules that draw at random, and so miss a copy more often.
	proofDraws = 15
)

// AuditEpochs returns for how many epochs a holder must pass, while it is audited for a copy, for that copy to count.
// It is 18 with the default parameters, and 12 under rules 5. Verdicts depend on it from rules 7 on.
func AuditEpochs(p *mesh.Params, slots int) uint64 {
	// A provider gets at least MinRuns runs for so many copies, and a run draws one by copies in every second slot.
	copies := max(p.PlacementsPerRun, PlacementsPerMinRuns)
	readInTwoEpochs := p.MinRuns * uint64(slots)
	reads := uint64(proofDraws)
	if !p.Row().ProvesByRandomDraws {
		reads = proofDeals
	}
	return max(proofDeals, (2*reads*copies+readInTwoEpochs-1)/readInTwoEpochs)
}
