package mesh

// The two lines that a provider must stay under. Scoring applies them, and
// auditors foresee them when they call contests.
const (
	// FailLine is rule 1: one failure in this many challenges fails a provider.
	FailLine = 10
	// EndedPercent is rule 2: more than this share of runs ending in failure does too.
	EndedPercent = 45
)
