package sandbox

import (
	"context"
	"io"
	"runtime"

	"github.com/tetratelabs/wazero"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// An Engine runs modules. A result is wrong only if no engine that a provider
// may use gives it, so that a bug in one engine convicts nobody. Auditors must
// therefore be able to run every such engine. That allows wazero's compiler for
// amd64 and its interpreter, and rules out its compiler for arm64, which also
// miscompiles remainders. See journal/job-engines.md.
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

// Rerun runs a record's job in child processes, and returns the digest of the
// record's own result if either engine gives it.
func Rerun(ctx context.Context, params mesh.Params, rec *job.Record, module []byte, input io.ReaderAt) (job.Digest, error) {
	return judge(rec.Result, params, func(engine Engine, params mesh.Params) (job.Result, error) {
		return (&Pool{Engine: engine, closed: true}).Run(ctx, params, rec.Job, module, io.NewSectionReader(input, 0, int64(rec.InputSize)))
	})
}

func judge(signed job.Digest, params mesh.Params, run func(Engine, mesh.Params) (job.Result, error)) (job.Digest, error) {
	params.JobMillis *= job.RerunFactor
	first, err := run(Native, params)
	if err != nil || first.Digest() == signed || Native.Interprets() {
		return first.Digest(), err
	}
	second, err := run(Interpreter, params)
	if OverLimit(err) {
		return first.Digest(), nil // so the provider cannot have interpreted it either
	}
	return second.Digest(), err
}
