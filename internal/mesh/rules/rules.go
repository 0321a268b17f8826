// Package rules is the one table of what differs between the versions of the rules. A charter names the
// version for its epochs. Other code reads a field of that version's row, and never compares versions.
//
// Every row is frozen, or published verdicts would no longer recompute. To change the rules, add
// a row, and a field that is false in the earlier ones. docs/reference/old-rules.md describes the earlier ones.
package rules

// Newest is the version that new meshes get, and that auditors offer to the archive.
const Newest = 8

// A Row says how one version of the rules works.
type Row struct {
	Version uint64
	// NeverLowered means that auditors adopt no change that names a lower version.
	NeverLowered bool
	// Tagged means that the charter, providers, jobs and batches have tagged fields, and the catalog typed records.
	Tagged bool
	// NewestBatch is the newest layout of a batch that is valid, counted from 1.
	NewestBatch uint8
	// CountsCrowdedClaims lets the open claims of more than f accusers help to begin a large loss.
	CountsCrowdedClaims bool
	// ScoredByJudge means that package judge computes the verdicts. Package v1to4 computes the others.
	ScoredByJudge bool
	// SharesHistory means that the archive's folders keep their names in a form that the sixth release cannot read.
	// Until then that release's service may still run in them. No verdict depends on it.
	SharesHistory bool

	Challenges
	Copies
	Jobs
	Pay
}

// Challenges are the differences in how auditors ask, and in how their results are read.
type Challenges struct {
	// DealsCopies means that half of the planned challenges follow a public deal. Otherwise every draw is secret.
	DealsCopies bool
	// ProvesByRandomDraws means that the archive expects no deal, and waits longer before it takes a copy for audited.
	ProvesByRandomDraws bool
	// AuditsThroughRelays means that every auditor can challenge a provider that only relays reach.
	AuditsThroughRelays bool
	// CountsUndrawnRuns means that a batch says how many runs had nothing to ask for, and that those make no break.
	CountsUndrawnRuns bool
	// ReadsSecondFailures means that a run which met silence after a break goes on, and that its next failure accuses.
	ReadsSecondFailures bool
	// AsksAfterFailures means that a run goes on after it has met silence, and that batches report what it then met.
	AsksAfterFailures bool
	// SparesSmallSides disputes the failure of a provider that may have been on the small side of a split.
	SparesSmallSides bool
	// DisputesByCutOffReads disputes a failure that the auditors which were not cut off do not bear out by themselves.
	DisputesByCutOffReads bool
	// ConfirmsStillDead lets auditors that were cut off after a break prove that a provider is still dead.
	ConfirmsStillDead bool
}

// Copies are the differences in how single copies are lost and restored.
type Copies struct {
	// PostponesCopies gives more time for copying when a change is adopted late.
	PostponesCopies bool
	// MarksUnavailable means that votes tell silence from bad data, and that a silent copy is unavailable and not lost.
	MarksUnavailable bool
	// DoublesCopyClaims allows an auditor two claims about copies for each run, and not one.
	DoublesCopyClaims bool
	// TakesWithdrawals lets a provider withdraw its admission of a loss.
	TakesWithdrawals bool
	// NeedsWholeReads means that only a whole read clears a lost copy. Otherwise votes on a few ranges do.
	NeedsWholeReads bool
	// ConfirmsAdmissions counts an admission only if the provider's address confirmed it to more than f auditors.
	ConfirmsAdmissions bool
	// TakesStatements means that a daemon says only which copies it does not serve now, and that verdicts keep a record
	// of absences. Admissions and withdrawals then count for nothing.
	TakesStatements bool
	// KeepsSkips lets a statement last for three epochs, and not run out while verdicts are late or most slots are unseen.
	KeepsSkips bool
	// BoundsAbsences limits the copies that a verdict lists by statements. The providers with most get one row each.
	BoundsAbsences bool
}

// Jobs are the differences in how jobs are recorded, re-run and paid.
type Jobs struct {
	// PaysEachJobOnce means that verdicts list paid jobs for as long as a record can count, so it may be handed in again.
	PaysEachJobOnce bool
	// HoldsJobPay holds a provider's pay for jobs while it does not serve an input to the auditors.
	HoldsJobPay bool
	// HoldsAwaitReruns means that held job pay waits for re-runs however long they take. Otherwise it is forfeited after a time.
	HoldsAwaitReruns bool
	// RerunsInputFiles means that every auditor can re-run a job that has its input as a file.
	RerunsInputFiles bool
	// LongJobLists lets a batch have more than 256 job records.
	LongJobLists bool
	// AgesJobsByVerdicts means that a thin verdict uses up none of the time in which a job can be claimed.
	AgesJobsByVerdicts bool
	// KeepsFormerClients counts a late record whose client has since been removed.
	KeepsFormerClients bool
	// HearsMissingInputs ends a hold once its provider has refused the input as missing to more than f auditors.
	HearsMissingInputs bool
	// JudgesEndlessJobs means that a re-run which does not end counts against the result.
	JudgesEndlessJobs bool
	// TakesBackJobPay stops the jobs of a provider that withholds an input, and deducts the latest job pay of a cheat.
	TakesBackJobPay bool
	// EndsFormerClients counts a removed client's records for two more epochs, by any one auditor's batch, and none after.
	EndsFormerClients bool
	// ListsCountedJobs means that a verdict lists each provider's counted jobs, and that providers repeat the records that it lacks.
	ListsCountedJobs bool
	// PaysFormerPayees pays a job to the payee of the epoch in which it ran. Otherwise that of the epoch that counts it is paid.
	PaysFormerPayees bool
	// ProvidersServeModules treats a module that neither the auditors nor the job's provider serve as a withheld input.
	ProvidersServeModules bool
	// ListsMissingParts means that batches say in a field of their own which held inputs and modules are gone.
	ListsMissingParts bool
	// DrawsByCountersignature makes the draw of a held job depend on its client's signature, which no liar can foresee.
	DrawsByCountersignature bool
	// LengthensBars bars a provider from jobs for longer each time that it is convicted.
	LengthensBars bool
	// DeductsByOwnInputs judges whether a provider withholds by the held inputs that it was a holder of. Otherwise any other held job excuses it.
	DeductsByOwnInputs bool
	// DatesJobFiles means that every auditor can re-run a job whose manifest gives its files times, or lists empty folders.
	DatesJobFiles bool
}

// Pay is the differences in scores and in pay for storage.
type Pay struct {
	// HoldsLeaversPay keeps a retired provider's held pay open for as long as a verdict can still report on it.
	HoldsLeaversPay bool
	// PaysLeavers judges and pays a retired provider for as long as it is audited.
	PaysLeavers bool
	// PaysDrawnBytes pays for all the bytes that auditors drew from, whatever the archive has released since.
	PaysDrawnBytes bool
	// ForgetsOutages drops the score that failures left as soon as a row no longer shows them, verified or not.
	ForgetsOutages bool
	// PaysForSeenSlots makes pay for storage final in its verdict. Otherwise that of an unverified or disputed row is held.
	PaysForSeenSlots bool
	// TakesInspections fails the providers that the archive has convicted, and lowers the pay of those that limit downloads.
	TakesInspections bool
}

// table has the rows in order. Each starts as a copy of the one before, and its function says what differs.
var table = build(
	func(r *Row) { r.NewestBatch = 1 },
	func(*Row) {}, // Version 2 differs only in numbers that package v1to4 keeps.
	func(r *Row) { r.NewestBatch = 2 },
	func(r *Row) { // 4
		r.NewestBatch = 3
		r.NeverLowered = true
		r.PostponesCopies = true
		r.MarksUnavailable = true
		r.DoublesCopyClaims = true
		r.TakesWithdrawals = true
		r.PaysEachJobOnce = true
		r.HoldsJobPay = true
		r.HoldsLeaversPay = true
	},
	func(r *Row) { // 5
		r.NewestBatch = 4
		r.ScoredByJudge = true
		r.DealsCopies = true
		r.AuditsThroughRelays = true
		r.NeedsWholeReads = true
		r.HoldsAwaitReruns = true
		r.RerunsInputFiles = true
		r.LongJobLists = true
	},
	func(r *Row) { // 6
		r.DealsCopies = false
		r.ProvesByRandomDraws = true
		r.CountsUndrawnRuns = true
		r.ReadsSecondFailures = true
		r.SparesSmallSides = true
		r.ConfirmsAdmissions = true
		r.AgesJobsByVerdicts = true
		r.KeepsFormerClients = true
		r.HearsMissingInputs = true
		r.JudgesEndlessJobs = true
		r.TakesBackJobPay = true
		r.PaysLeavers = true
		r.PaysDrawnBytes = true
		r.ForgetsOutages = true
	},
	func(r *Row) { // 7
		// Formats:
		r.Tagged = true
		r.CountsCrowdedClaims = true
		r.NewestBatch = 5

		// Copies:
		r.TakesStatements = true
		r.TakesWithdrawals = false

		// Jobs:
		r.EndsFormerClients = true
		r.ListsCountedJobs = true
		r.PaysFormerPayees = true
		r.ProvidersServeModules = true
		r.ListsMissingParts = true
		r.DrawsByCountersignature = true
		r.LengthensBars = true
		r.DeductsByOwnInputs = true

		// Pay:
		r.AsksAfterFailures = true
		r.DisputesByCutOffReads = true
		r.PaysForSeenSlots = true
		r.TakesInspections = true
	},
	func(r *Row) { // 8
		r.DatesJobFiles = true
		r.KeepsSkips = true
		r.BoundsAbsences = true
		r.ConfirmsStillDead = true
		r.SharesHistory = true
	},
)

func build(changes ...func(*Row)) (rows []Row) {
	var row Row
	for _, change := range changes {
		row.Version++
		change(&row)
		rows = append(rows, row)
	}
	return rows
}

// Last returns the highest version that this build knows.
func Last() uint64 { return uint64(len(table)) }

// Known reports whether this build has a row for a version.
func Known(version uint64) bool { return version >= 1 && version <= Last() }

// Of returns a version's row. For an unknown version it returns the nearest row, so that a program
// can still follow a newer mesh. Whoever computes a verdict must check Known first.
func Of(version uint64) Row { return table[min(max(version, 1), Last())-1] }

// First returns the lowest version whose row has a property, for messages that say what a mesh needs.
func First(has func(Row) bool) uint64 {
	for _, row := range table {
		if has(row) {
			return row.Version
		}
	}
	panic("no version of the rules has the property")
}
