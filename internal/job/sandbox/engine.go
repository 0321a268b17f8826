package sandbox

import (
	"context"
	"io"
	"runtime"
	"sync"

	"github.com/tetratelabs/wazero"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/spool"
)

// An Engine runs modules. A result is wrong only if no engine that a provider
// may use gives it, so that a bug in one engine convicts nobody. Auditors must
// therefore be able to run every such engine. That allows wazero's compiler for
// amd64 and its interpreter, and rules out its compiler for arm64, which also
// miscompiles remainders. See journal/decisions/job-engines.md.
type Engine bool

// The engines. Native is the compiler on amd64, and the interpreter elsewhere.
const (
	Native      Engine = false
	Interpreter Engine = true
)

// Interprets reports whether e is the interpreter on this machine.
func (e Engine) Interprets() bool { return e == Interpreter || runtime.GOARCH != "amd64" }

func (e Engine) config() wazero.RuntimeConfig {
	if e.Interprets() {
		return wazero.NewRuntimeConfigInterpreter().WithCloseOnContextDone(true)
	}
	return wazero.NewRuntimeConfig()
}

// Rerunner runs recorded jobs again, in child processes. The zero value is ready, and must be closed.
type Rerunner struct {
	// Dir holds a large output until it is hashed, if that leaves MinFree bytes on its disk.
	Dir     string
	MinFree uint64
	// CodeDir, unless empty, keeps compiled code.
	CodeDir string

	once   sync.Once
	native Pool
}

// Rerun returns the digest of the record's own result if either engine gives it, and otherwise another.
func (r *Rerunner) Rerun(ctx context.Context, params mesh.Params, rec *job.Record, named []byte, data io.ReaderAt) (job.Digest, error) {
	outcome, release, err := r.Outcome(ctx, params, rec, named, data)
	release()
	return outcome.Digest, err
}

// Outcome is Rerun for a caller that wants the result too. Its output can be read until release is called.
func (r *Rerunner) Outcome(ctx context.Context, params mesh.Params, rec *job.Record, named []byte, data io.ReaderAt) (_ Outcome, release func(), _ error) {
	r.once.Do(func() { r.native.Code = CodeCache{r.CodeDir, r.MinFree} })
	pools := map[Engine]*Pool{Native: &r.native, Interpreter: {Engine: Interpreter, closed: true}}
	outputs := map[Engine]*spool.Buffer{Native: {Dir: r.Dir, MinFree: r.MinFree}, Interpreter: {Dir: r.Dir, MinFree: r.MinFree}}
	outcomes := map[job.Digest]Outcome{}
	digest, err := judge(rec.Result, params, func(engine Engine, params mesh.Params) (job.Digest, error) {
		outcome, err := pools[engine].Run(ctx, params, rec.Job, named, data, outputs[engine])
		outcomes[outcome.Digest] = outcome
		return outcome.Digest, err
	})
	return outcomes[digest], func() {
		for _, output := range outputs {
			output.Close()
		}
	}, err
}

// Close ends the processes that were kept for further jobs.
func (r *Rerunner) Close() { r.native.Close() }

func judge(signed job.Digest, params mesh.Params, run func(Engine, mesh.Params) (job.Digest, error)) (job.Digest, error) {
	params.JobMillis *= job.RerunFactor
	first, err := run(Native, params)
	if err != nil || first == signed || Native.Interprets() {
		return first, err
	}
	second, err := run(Interpreter, params)
	if OverLimit(err) {
		return first, nil // so the provider cannot have interpreted it either
	}
	return second, err
}
