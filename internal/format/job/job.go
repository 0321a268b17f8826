// Package job holds the signed formats of compute jobs. A job is a WASI module
// run on one stored item; package sandbox runs it.
//
// A client signs a Request. The provider answers with a Result and signs its
// digest. The client countersigns, which makes a Record, and hands that to
// auditors, who publish it and re-run a secret sample.
package job

import (
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// MaxArgBytes bounds a job's arguments, counting one more byte for each.
// Arguments travel in every record, to every auditor.
const MaxArgBytes = 256

// ClientTag is the start of a client's key: enough to find it in the charter.
type ClientTag [8]byte

// Tag returns the tag of a client's key.
func Tag(key keys.SignKey) ClientTag { return ClientTag(key[:]) }

// Program is what a client's jobs tend to share. Lists write each only once.
type Program struct {
	Client ClientTag `json:"-"`
	Module mesh.Hash `json:"module"`
	// A module can observe these two limits, so they are part of the job. A
	// change of parameters must not turn a right result into a wrong one.
	MemoryBytes uint64   `json:"memory_bytes"`
	OutputBytes uint64   `json:"output_bytes"`
	Features    Features `json:"features,omitzero"`
	// Tagged means that the job is of version 2, which has tagged fields and needs a tagged charter.
	Tagged        bool        `json:"tagged,omitzero"`
	ProgramFields wire.Fields `json:"program_fields,omitzero"` // apart from Features
}

// Features are what a job asks to see beyond its arguments and standard streams.
type Features uint32

const (
	// InputFile gives the module its input as the read-only file /input too.
	InputFile Features = 1
	// HasManifest means that Program.Module names a Manifest. It needs a tagged job.
	HasManifest Features = 2

	knownFeatures = InputFile | HasManifest
)

// The limits of a job that asks for no others, if the mesh allows as much.
const (
	DefaultMemoryBytes = 64 << 20
	DefaultOutputBytes = 1 << 20
	// DefaultStreamBytes is for an output that its client does not keep in memory.
	DefaultStreamBytes = 256 << 20
)

// Job says what to run, on what and where. With the module and the input, it
// fixes the result.
type Job struct {
	Program
	Epoch     mesh.Epoch      `json:"epoch"` // when the client asked
	Provider  mesh.ProviderID `json:"provider"`
	Input     mesh.ItemID     `json:"input"`
	InputSize uint64          `json:"input_size"`
	Args      []string        `json:"args"`
	Nonce     [4]byte         `json:"-"` // tells equal jobs apart
	JobFields wire.Fields     `json:"job_fields,omitzero"`
}

// ModuleHash returns the hash by which jobs name a module.
func ModuleHash(module []byte) mesh.Hash { return mesh.Sum("job module", module) }

// NewProgram returns a program with the default limits, or those of params if they are lower.
func NewProgram(client keys.SignKey, module []byte, params mesh.Params) Program {
	return Program{
		Client: Tag(client), Module: ModuleHash(module), Tagged: params.Tagged(),
		MemoryBytes: min(DefaultMemoryBytes, params.JobMemoryBytes), OutputBytes: min(DefaultOutputBytes, params.JobOutputBytes),
	}
}

// On returns a job that runs p on an item, with a fresh nonce.
func (p Program) On(epoch mesh.Epoch, provider mesh.ProviderID, input mesh.ItemID, size uint64, args ...string) Job {
	j := Job{Program: p, Epoch: epoch, Provider: provider, Input: input, InputSize: size, Args: args}
	_, _ = rand.Read(j.Nonce[:]) // documented never to fail
	return j
}

// ID identifies the job. Records with one ID are one job, and are paid once.
func (j Job) ID() mesh.Hash {
	w := idWriters.Get().(*wire.Writer)
	defer idWriters.Put(w)
	w.Buf = w.Buf[:0]
	w.Uint(j.version())
	j.Program.write(w)
	j.write(w)
	return mesh.Sum("job", w.Buf)
}

// idWriters spares an auditor the garbage of 200,000 IDs in a busy epoch.
var idWriters = sync.Pool{New: func() any { return new(wire.Writer) }}

const (
	// compileTime is what a job may take to compile, beyond its own time.
	compileTime = time.Minute
	// leastInputRate is the slowest that a job's input may arrive, in bytes a second.
	leastInputRate = 1 << 20
)

// RerunFactor is how many times a job's time each engine gets in a re-run: the
// provider's machine may be that much faster than the auditor's.
const RerunFactor = 3

// Patience returns how long j may take in all: to compile, to wait for its input and to run.
func (j Job) Patience(params mesh.Params) time.Duration {
	return time.Duration(params.JobMillis)*time.Millisecond + compileTime + time.Duration(j.InputSize/leastInputRate)*time.Second
}

// QueueTime is how long a job may wait for a place at its provider. A place is not taken
// away until its job has run that much over its time.
const QueueTime = 10 * time.Second

// LongestWait returns how long a job may wait if its client has no other running: a whole turn more.
func LongestWait(params mesh.Params) time.Duration {
	return time.Duration(params.JobMillis)*time.Millisecond + 2*QueueTime
}

// Check returns the reason, if any, why j may not run under params.
func (j Job) Check(params mesh.Params) error {
	if unknown := j.Features &^ knownFeatures; unknown != 0 {
		return fmt.Errorf("the job needs features %#x, which this release lacks", uint32(unknown))
	}
	if j.Features&HasManifest != 0 && !j.Tagged {
		return errors.New("files, a seed, a time limit, long arguments and jobs with no input need rules 7")
	}
	if !j.HasInput() && j.InputSize != 0 {
		return errors.New("a job with no input states a size for it")
	}
	return errors.Join(checkArgs(j.Args),
		within("input", j.InputSize, params.JobInputBytes),
		within("memory", j.MemoryBytes, params.JobMemoryBytes),
		within("output", j.OutputBytes, params.JobOutputBytes))
}

// Widest returns params with each limit on jobs raised to the other's, where that is higher.
// A job that was ordered under either fits.
func Widest(params, other mesh.Params) mesh.Params {
	params.JobMillis = max(params.JobMillis, other.JobMillis)
	params.JobMemoryBytes = max(params.JobMemoryBytes, other.JobMemoryBytes)
	params.JobInputBytes = max(params.JobInputBytes, other.JobInputBytes)
	params.JobOutputBytes = max(params.JobOutputBytes, other.JobOutputBytes)
	params.JobModuleBytes = max(params.JobModuleBytes, other.JobModuleBytes)
	return params
}

// AnySize returns params with the limits on a job's memory, input and module as high as any mesh can set them.
func AnySize(params mesh.Params) mesh.Params {
	most := mesh.HighestParams()
	return Widest(params, mesh.Params{JobMemoryBytes: most.JobMemoryBytes, JobInputBytes: most.JobInputBytes, JobModuleBytes: most.JobModuleBytes})
}

// CheckModule returns the reason, if any, why module is not j's or is too large.
func (j Job) CheckModule(module []byte, params mesh.Params) error {
	if err := CheckModuleSize(module, params); err != nil {
		return err
	}
	if ModuleHash(module) != j.Module {
		return errors.New("the module is not the one that the job names")
	}
	return nil
}

// CheckModuleSize returns an error if a module is too large.
func CheckModuleSize(module []byte, params mesh.Params) error {
	return within("module", uint64(len(module)), params.JobModuleBytes)
}

func within(what string, size, limit uint64) error {
	if size > limit {
		return fmt.Errorf("job %s of %d bytes is over the limit of %d", what, size, limit)
	}
	return nil
}

var errArgText = errors.New("job arguments must be UTF-8 with no zero byte")

// FitRecord reports whether arguments are short enough to need no manifest.
func FitRecord(args []string) bool { return argBytes(args) <= MaxArgBytes }

func argBytes(args []string) (total uint64) {
	for _, arg := range args {
		total += uint64(len(arg)) + 1
	}
	return total
}

func checkArgs(args []string) error {
	for _, arg := range args {
		if strings.ContainsRune(arg, 0) || !utf8.ValidString(arg) {
			return errArgText
		}
	}
	return within("argument list", argBytes(args), MaxArgBytes)
}

// write appends all of j but its program.
func (j Job) write(w *wire.Writer) {
	w.Uint(uint64(j.Epoch))
	w.Uint(uint64(j.Provider))
	w.Fixed(j.Input[:])
	w.Uint(j.InputSize)
	w.Count(len(j.Args))
	for _, arg := range j.Args {
		w.Text(arg)
	}
	w.Fixed(j.Nonce[:])
	j.writeFields(w, j.JobFields)
}

func readJob(r *wire.Reader, p Program) Job {
	j := Job{Program: p, Epoch: mesh.Epoch(r.UintUpTo(1 << 62)), Provider: mesh.ProviderID(r.Uint32())}
	r.Fixed(j.Input[:])
	j.InputSize = r.Uint()
	for range r.Count(MaxArgBytes) {
		j.Args = append(j.Args, r.Text(MaxArgBytes))
	}
	if err := checkArgs(j.Args); err != nil {
		r.Failf("%v", err)
	}
	r.Fixed(j.Nonce[:])
	j.JobFields = p.readFields(r, jobFields)
	return j
}
