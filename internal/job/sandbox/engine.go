package sandbox

import (
	"context"
	"io"
	"runtime"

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

	native Pool
}

// Rerun returns the digest of the record's own result if either engine gives it, and otherwise another.
func (r *Rerunner) Rerun(ctx context.Context, params mesh.Params, rec *job.Record, module []byte, input io.ReaderAt) (job.Digest, error) {
	pools := map[Engine]*Pool{Native: &r.native, Interpreter: {Engine: Interpreter, closed: true}}
	return judge(rec.Result, params, func(engine Engine, params mesh.Params) (job.Digest, error) {
		output := &spool.Buffer{Dir: r.Dir, MinFree: r.MinFree}
		defer output.Close()
		outcome, err := pools[engine].Run(ctx, params, rec.Job, module, input, output)
		return outcome.Digest, err
	})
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
