package jobbatch

import (
	"cmp"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// jobLine is one line of a batch's results. It has Status or Error.
type jobLine struct {
	Input     client.ItemID `json:"input"`
	NoInput   bool          `json:"no_input,omitzero"`
	Path      string        `json:"path,omitempty"`
	PathBytes []byte        `json:"path_bytes,omitempty"` // if it is not UTF-8
	Module    mesh.Hash     `json:"module"`
	Args      []string      `json:"args,omitempty"`
	LineArgs  []string      `json:"line_args,omitempty"`
	Error     string        `json:"error,omitempty"`
	jobSettings

	Status       string  `json:"status,omitempty"`
	ExitCode     *uint32 `json:"exit_code,omitempty"`
	Output       *string `json:"output,omitempty"` // if it is UTF-8
	OutputBase64 []byte  `json:"output_base64,omitempty"`
	// OutputFile has a large output, and Files the job's folder /out. Their paths begin at the folder of the results.
	OutputFile string `json:"output_file,omitempty"`
	Files      string `json:"files,omitempty"`
	Stderr     string `json:"stderr,omitempty"`
	Reason     string `json:"reason,omitempty"`

	Provider   string             `json:"provider,omitempty"`
	Job        string             `json:"job,omitempty"`
	Due        client.Epoch       `json:"due,omitempty"`
	ProviderID *client.ProviderID `json:"provider_id,omitempty"`
	Verdict    client.Epoch       `json:"verdict,omitempty"` // that chose the provider

	// Confirmed is how many providers gave this result, if the batch asked for more than one.
	Confirmed int `json:"confirmed,omitempty"`
	// RanHere says that this machine gave it, so it rests on no provider.
	RanHere bool `json:"ran_here,omitzero"`
	// Digest is what a provider would have signed, in a line that has no record.
	Digest string `json:"digest,omitempty"`
	// Records are signed by the providers that gave it, and WrongRecords by those that this machine has caught with another.
	Records      []signedRecord `json:"records,omitempty"`
	WrongRecords []signedRecord `json:"wrong_records,omitempty"`

	// Withdrawn comes with Error, in a line that takes the job's result back since its provider has cheated.
	// Convicted is the epoch of its conviction, if auditors found that. Earlier releases wrote only Convicted.
	Withdrawn bool         `json:"withdrawn,omitzero"`
	Convicted client.Epoch `json:"convicted,omitempty"`
	// Displaced comes with Error, in a line that ends a job whose path now names another input.
	Displaced bool `json:"displaced,omitzero"`
}

// jobSettings are the flags that can make a module fail. Zero stands for a flag that was not given.
type jobSettings struct {
	InputFile bool   `json:"input_file,omitzero"`
	Memory    uint64 `json:"memory,omitzero"`
	MaxOutput uint64 `json:"max_output,omitzero"`
}

// A signedRecord is written in JSON as its encoding, in base64.
type signedRecord struct{ record client.JobRecord }

func (s signedRecord) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, s.record.Encode()), nil
}

func (s *signedRecord) UnmarshalText(text []byte) error {
	data, err := base64.StdEncoding.AppendDecode(nil, text)
	if err == nil {
		s.record, err = job.DecodeRecord(data)
	}
	return err
}

func (line *jobLine) entry() Entry {
	return Entry{Input: line.Input, Args: line.LineArgs, NoInput: line.NoInput, Path: cmp.Or(string(line.PathBytes), line.Path)}
}

// about returns a line about one job, with what this one says of the program.
func (line jobLine) about(e Entry) jobLine {
	line.Input, line.LineArgs, line.NoInput, line.Path, line.PathBytes = e.Input, e.Args, e.NoInput, e.Path, names.Exact(e.Path)
	return line
}

func (line *jobLine) setRun(run *batchRun) {
	result := run.Result
	line.Status, line.ExitCode, line.Stderr, line.Reason = result.Status.String(), &result.ExitCode, string(result.Stderr), result.Reason
	line.Files, line.RanHere = run.folder, run.ranHere
	switch {
	case run.outputFile != "":
		line.OutputFile = run.outputFile
	case utf8.Valid(result.Output):
		line.Output = new(string(result.Output))
	default:
		line.OutputBase64 = result.Output
	}
	if len(run.agreeing) > 0 {
		first := run.agreeing[0]
		line.Provider, line.Job, line.Due = providerName(first), first.Record.ID().String(), first.Record.Due
		line.ProviderID, line.Verdict = new(first.Record.Provider), first.Epoch
	}
	if run.ranHere && len(run.agreeing) == 0 {
		line.Digest = hex.EncodeToString(run.Record.Result[:])
	}
	if run.compared {
		line.Confirmed = len(run.agreeing)
	}
	for _, agreeing := range run.agreeing {
		line.Records = append(line.Records, signedRecord{agreeing.Record})
	}
	for _, wrong := range run.wrong {
		line.WrongRecords = append(line.WrongRecords, signedRecord{wrong.Record})
	}
}

func providerName(run *client.JobRun) string { return run.Attempts[len(run.Attempts)-1].Name }

// signedResult returns the status and exit code that the line states.
func (line *jobLine) signedResult() (client.JobResult, error) {
	statuses := []job.Status{job.Exited, job.Trapped, job.OutputLimit}
	i := slices.IndexFunc(statuses, func(s job.Status) bool { return s.String() == line.Status })
	if i < 0 || line.ExitCode == nil {
		return client.JobResult{}, fmt.Errorf("%q is no job's status", line.Status)
	}
	return client.JobResult{Status: statuses[i], ExitCode: *line.ExitCode}, nil
}

// A jobResult is what a batch remembers of a job's last line, if that has a result.
type jobResult struct {
	job    Entry
	failed bool
	signed bool // its line has a record
	// ranHere and confirmed are as in the line, but confirmed is at least 1.
	ranHere   bool
	confirmed int
	// The providers that gave it, and the verdict that chose them. Lines of earlier releases have only a name.
	providers []client.ProviderID
	provider  string
	verdict   client.Epoch
	due       client.Epoch // of its record
	folder    string       // as in the line
	line      span         // in the file, if it was there when that was opened
}

func (line *jobLine) result() jobResult {
	result := jobResult{
		job: line.entry(), failed: line.Status != client.JobExited.String() || *line.ExitCode != 0,
		signed: len(line.Records) > 0, ranHere: line.RanHere, confirmed: max(line.Confirmed, 1), provider: line.Provider, due: line.Due, folder: line.Files,
		verdict: cmp.Or(line.Verdict, line.Due-min(line.Due, job.CountedWithin)), // no older verdict can have chosen it
	}
	for _, signed := range line.Records {
		result.providers = append(result.providers, signed.record.Provider)
	}
	if len(line.Records) == 0 && line.ProviderID != nil {
		result.providers = append(result.providers, *line.ProviderID)
	}
	return result
}
