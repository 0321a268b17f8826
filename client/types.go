package client

import (
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/proof"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/publish/explain"
)

// Identifiers.
type (
	// Epoch numbers the periods that each end in one verdict.
	Epoch = mesh.Epoch
	// Slot numbers the parts of an epoch from 0.
	Slot = mesh.Slot
	// ProviderID names a provider for life.
	ProviderID = mesh.ProviderID
	// AuditorID names an auditor for life.
	AuditorID = mesh.AuditorID
	// ItemID is the BLAKE3 hash of an item's bytes.
	ItemID = mesh.ItemID
	// Hash is a SHA-256 digest, such as a verdict's root.
	Hash = mesh.Hash
	// Genesis founds a mesh. It is the one thing that a client must trust.
	Genesis = mesh.Genesis
	// Key is a client's secret key, which only jobs need.
	Key = keys.Secret
)

// What a verdict says.
type (
	// Provider is a provider's row: its address, standing, score and reward.
	Provider = verdict.ProviderRow
	// Standing says whether to use a provider, and if not, why.
	Standing = verdict.Standing
	// Auditor is an auditor's row: its trust and weight.
	Auditor = verdict.AuditorRow
	// Doubt is the main reason why an auditor's trust is reduced.
	Doubt = verdict.Doubt
	// Item is an item's size, and the verdict on each copy. Its method Passing
	// returns the holders to read from, best first.
	Item = proof.ItemVerdict
	// Holder is the verdict on one copy.
	Holder = proof.Holder
	// CopyStatus says whether to read a copy, and if not, why.
	CopyStatus = proof.CopyStatus
	// Finding is a copy that is lost, unavailable or suspect, with the range in question.
	Finding = verdict.PlacementRow
	// Absence is the record of a copy that is unavailable, or lately was.
	Absence = verdict.Absence
	// WrongJob is a job's result that auditors confirmed wrong.
	WrongJob = verdict.WrongJobRow
	// Totals sums up a verdict's providers, copies and rewards.
	Totals = verdict.Totals
	// Coverage says how much of its epoch's plan a verdict rests on.
	Coverage = verdict.Coverage
	// Account is a provider's held share, and its number of copies.
	Account = verdict.Account
	// JobPay is a provider's pay for jobs while that is held.
	JobPay = verdict.JobPay
	// JobPays is that of every such provider, by ID.
	JobPays = verdict.JobPays
	// FormerPayee is a provider's earlier payee, with its pay for the jobs that ran in its time.
	FormerPayee = verdict.FormerPayee
	// Report is what one auditor reported for one slot.
	Report = proof.Report
	// RunResult is one run's observations in a Report.
	RunResult = proof.RunResult
	// Outcome is what one challenge met.
	Outcome = mesh.Outcome
	// Question asks about one entry of a verdict.
	Question = proof.Question
	// QuestionKind says what a Question asks for.
	QuestionKind = proof.Kind
	// Answer is what a proof shows. What it lacks is proved absent.
	Answer = proof.Answer
	// RecordKey names one of the catalog's typed records.
	RecordKey = catalog.RecordKey
	// RecordReader gets and lists typed records.
	RecordReader = catalog.RecordReader
	// Explanation says what auditors saw of a provider. Its method WriteText
	// puts that in plain words.
	Explanation = explain.Explanation
	// JobResult is a job's exit status and standard output.
	JobResult = job.Result
	// JobRecord is a job and the digest of its result, signed by provider and client.
	JobRecord = job.Record
)

// Scales of the integers in rows.
const (
	Unit  = verdict.Unit  // 1 in scores and trust
	Whole = verdict.Whole // an epoch's entire reward
)

// Standings of a provider.
const (
	Unproven      = verdict.Unproven
	Passing       = verdict.Passing
	FailedRate    = verdict.FailedRate
	FailedRuns    = verdict.FailedRuns
	FailedShutOut = verdict.FailedShutOut
	Retired       = verdict.Retired

	// The archive's inspections give these two, and not the auditors. Provider.Inspection says why.
	FailedInspection = verdict.FailedInspection
	FailedDownloads  = verdict.FailedDownloads
)

// Statuses of a copy.
const (
	CopyPassing        = proof.Passing
	CopySuspect        = proof.Suspect
	CopyDisputed       = proof.Disputed
	CopyUnproven       = proof.Unproven
	CopyNotDue         = proof.Copying
	CopyProviderFailed = proof.ProviderFailed
	CopyLost           = proof.Lost
	CopyUnavailable    = proof.Unavailable
)

// Outcomes of a challenge.
const (
	NotAsked = mesh.NotAsked
	Pass     = mesh.Pass
	NoAnswer = mesh.NoAnswer
	BadData  = mesh.BadData
)

// Ways in which a job ends.
const (
	JobExited      = job.Exited
	JobTrapped     = job.Trapped
	JobOutputLimit = job.OutputLimit
)

// Kinds of question, each with the fields of Question that it uses.
const (
	AskProvider    = proof.Provider    // Provider
	AskName        = proof.Name        // Name
	AskAuditor     = proof.Auditor     // Auditor
	AskItem        = proof.Item        // Item
	AskWrongJobs   = proof.WrongJobs   // Provider
	AskTotals      = proof.Totals      // none
	AskCoverage    = proof.Coverage    // none
	AskAccount     = proof.Account     // Provider
	AskObservation = proof.Observation // Auditor, Slot, Provider
	AskRun         = proof.Run         // Auditor, Slot, Run
	AskRecord      = proof.Record      // Record
)

// LoadGenesis reads and checks a genesis file.
func LoadGenesis(path string) (*Genesis, error) { return mesh.LoadGenesis(path) }

// ParseGenesis checks the contents of a genesis file.
func ParseGenesis(data []byte) (*Genesis, error) { return mesh.ParseGenesis(data) }

// LoadKey reads a secret key file.
func LoadKey(path string) (*Key, error) { return keys.Load(path) }

// ParseItemID parses an ID as b3sum prints it.
func ParseItemID(text string) (ItemID, error) { return mesh.ParseItemID(text) }
