package sandbox

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/tetratelabs/wazero/api"
	"github.com/tetratelabs/wazero/experimental"
	"github.com/tetratelabs/wazero/imports/wasi_snapshot_preview1"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/job/bundle"
	"github.com/auditmesh/auditmesh/internal/job/volume"
)

var pythonRuntime = flag.String("python", "", "the `folder` that 'make python-runtime' has built; the tests of Python need it")

// A callTrace notes each call that a job makes to its host, with the fuel that it has left then. So two runs that
// part ways differ in it, even if they print the same.
type callTrace struct {
	calls  []string
	memory uint32 // a checksum, as of the job's last write or its exit
}

type callTraceKey struct{}

func noteCall(ctx context.Context, instance api.Module, called api.FunctionDefinition, params []uint64, _ experimental.StackIterator) {
	trace, globals := ctx.Value(callTraceKey{}).(*callTrace), instance.(experimental.InternalModule)
	call := fmt.Sprint("fuel ", int32(globals.Global(globals.NumGlobal()-2).Get()), " at ", called.Name()) // only stop follows fuel
	for i, kind := range called.ParamTypes() {
		if kind == api.ValueTypeI32 { // an engine may leave anything in the upper half
			call += fmt.Sprint(" ", uint32(params[i]))
		} else {
			call += fmt.Sprint(" ", params[i])
		}
	}
	trace.calls = append(trace.calls, call)
	if called.Name() == "fd_write" || called.Name() == "proc_exit" {
		all, _ := instance.Memory().Read(0, instance.Memory().Size())
		trace.memory = crc32.ChecksumIEEE(all)
	}
}

// tracedSandbox returns a Sandbox whose jobs need a callTrace in their context.
func tracedSandbox(t *testing.T, engine Engine) *Sandbox {
	s := New(engine)
	t.Cleanup(func() { _ = s.Close() })
	if err := s.runtime.Module(wasi_snapshot_preview1.ModuleName).Close(t.Context()); err != nil {
		t.Fatal(err)
	}
	listener := func(api.FunctionDefinition) experimental.FunctionListener {
		return experimental.FunctionListenerFunc(noteCall)
	}
	wasi_snapshot_preview1.MustInstantiate(experimental.WithFunctionListenerFactory(t.Context(), experimental.FunctionListenerFactoryFunc(listener)), s.runtime)
	return s
}

// runPython runs a script as 'job run' would, on a table of 200 rows.
func runPython(t *testing.T, s *Sandbox, script []byte) (job.Result, callTrace, error) {
	return runPythonWith(t, s, (*bundle.Files).DatedManifest, script, bundle.File{Name: "variant", Data: []byte("ACGTACGA")}, bundle.File{Name: "samples/none", Folder: true})
}

// runPythonWith is runPython with a kind of manifest, and the files besides the script, its reference and the library.
func runPythonWith(t *testing.T, s *Sandbox, manifest func(*bundle.Files, job.Part, string) *job.Manifest, script []byte, files ...bundle.File) (job.Result, callTrace, error) {
	module, errModule := os.ReadFile(filepath.Join(*pythonRuntime, "python.wasm"))
	library, errLibrary := os.ReadFile(filepath.Join(*pythonRuntime, "python.zip"))
	set, err := bundle.New(append(files, bundle.File{Name: "script.py", Data: script}, bundle.File{Name: "reference", Data: []byte("ACGTACGT")},
		bundle.File{Name: ".python/lib/python311.zip", Data: library})...)
	if err := errors.Join(errModule, errLibrary, err); err != nil {
		t.Fatal(err)
	}
	var input []byte
	for i := range 200 {
		input = fmt.Appendf(input, "größe%d,%g\n", i, 1/float64(i+3))
	}
	m := manifest(set, job.PartOf(module), "")
	m.Env, m.DiskBytes = []string{"PYTHONHOME=/in/.python", "PYTHONDONTWRITEBYTECODE=1", "PYTHONUTF8=1"}, 1<<20
	j := jobOf(patient(), m.Encode(), len(input), "/in/script.py")
	j.Features, j.Input = job.HasManifest, content.ID(input)
	data := volume.New(j, m, volume.Sources{Input: bytes.NewReader(input), Part: func(p job.Part) ([]byte, error) {
		if p == m.Module {
			return module, nil
		}
		return set.Part(p), nil
	}})
	var trace callTrace
	result, err := s.Run(context.WithValue(t.Context(), callTraceKey{}, &trace), patient(), j, m.Encode(), data)
	return result, trace, err
}

// TestPythonRunsAlikeOnBothEngines compares results, fuel and memory.
//
//	go test ./internal/job/sandbox -run Python -v -python $PWD/dist/python-runtime
func TestPythonRunsAlikeOnBothEngines(t *testing.T) {
	if *pythonRuntime == "" || Native.Interprets() {
		t.Skip("it needs -python, and amd64")
	}
	compiler, interpreter := tracedSandbox(t, Native), tracedSandbox(t, Interpreter)
	const nested = "import sys\nsys.setrecursionlimit(10**6)\nx = []\nfor _ in range(%d): x = [x]\nprint(len(repr(x)))"
	for _, c := range []struct {
		name, script string // without a script, the name is that of a file
		status       job.Status
		exitCode     uint32
		says         string // in its output, its standard error or its reason
		tooDeep      bool   // for the interpreter, which must then give no result, and never another
	}{
		{name: "floats.py", says: "0.30000000000000004 7ff8000000000000\n"},
		{name: "hashes.py", says: "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad\n"},
		{name: "chance.py", says: "seeded 0.6394267984578837\n"},
		{name: "clocks.py", says: " 2000-01-01\n"},
		{name: "files.py", says: "[] ['holes', 'rows.json', 'work.zip']\n"},
		{name: "errors.py", exitCode: 1, says: "ZeroDivisionError"},
		{name: "exit", script: "print('leaving'); raise SystemExit(7)", exitCode: 7, says: "leaving"},
		{name: "syntax", script: "def (", exitCode: 1, says: "SyntaxError"},
		{name: "abort", script: "import os; print('before', flush=True); os.abort()", status: job.Trapped, says: "unreachable"},
		{name: "quota", script: "open('/tmp/x', 'wb').write(bytes(2 << 20))", status: job.OutputLimit, says: "quota"},
		{name: "output", script: "while True: print('x' * 9999)", status: job.OutputLimit},
		{name: "nested", script: fmt.Sprintf(nested, 900), says: "1802\n"},
		{name: "past the stack in memory", script: fmt.Sprintf(nested, 100_000), status: job.Trapped, says: "out of bounds", tooDeep: true},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			script, err := []byte(c.script), error(nil)
			if c.script == "" {
				script, err = os.ReadFile(filepath.Join("testdata", "python", c.name))
			}
			want, compiled, errCompiled := runPython(t, compiler, script)
			if err := errors.Join(err, errCompiled); err != nil {
				t.Fatal(err)
			}
			if want.Status != c.status || want.ExitCode != c.exitCode || !strings.Contains(string(want.Output)+string(want.Stderr)+want.Reason, c.says) {
				t.Fatalf("it ends as %v with %d and %q, and says:\n%s\n%.2000q", want.Status, want.ExitCode, want.Reason, want.Stderr, want.Output)
			}
			got, interpreted, err := runPython(t, interpreter, script)
			if err != nil && (!c.tooDeep || !errors.Is(err, ErrStack)) {
				t.Fatal(err)
			}
			for i := range min(len(compiled.calls), len(interpreted.calls)) {
				if compiled.calls[i] != interpreted.calls[i] {
					t.Fatalf("call %d is %q, and interpreted %q", i, compiled.calls[i], interpreted.calls[i])
				}
			}
			if err == nil && (!reflect.DeepEqual(got, want) || !reflect.DeepEqual(interpreted, compiled)) {
				t.Errorf("digests %x and %x, %d and %d calls, memories %x and %x", want.Digest(), got.Digest(), len(compiled.calls), len(interpreted.calls), compiled.memory, interpreted.memory)
			}
			t.Logf("%d bytes of output, and %d calls, the last with %s", len(want.Output), len(compiled.calls), compiled.calls[len(compiled.calls)-1])
		})
	}
}

// Clients of df57152e send manifests with no date, and auditors must re-run their jobs as that release did.
// The digests are from it. They hold for one build of the runtime, and what the scripts say holds for any.
func TestAnUndatedPythonJobRunsAsItDidWhenItWasReleased(t *testing.T) {
	if *pythonRuntime == "" || Native.Interprets() {
		t.Skip("it needs -python, and amd64")
	}
	module, errModule := os.ReadFile(filepath.Join(*pythonRuntime, "python.wasm"))
	library, errLibrary := os.ReadFile(filepath.Join(*pythonRuntime, "python.zip"))
	if err := errors.Join(errModule, errLibrary); err != nil {
		t.Fatal(err)
	}
	recorded := crc32.ChecksumIEEE(append(module, library...)) == 0x456f6153
	if !recorded {
		t.Log("the digests are for another build of the runtime, and are not compared")
	}
	compiler, interpreter := tracedSandbox(t, Native), tracedSandbox(t, Interpreter)
	for _, c := range []struct{ name, says, digest string }{
		{"clocks.py", " 1970-01-01\n", "1919e14ded5c9aa15400b2589df4dd96"},
		{"files.py", "st_mtime=0, ", "b1a0f6cf5bf80a535dc35b9e5f2ae5e9"},
		{"chance.py", "seeded 0.6394267984578837\n", "d7109fc98320a7615facf2546d9983b6"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			script, err := os.ReadFile(filepath.Join("testdata", "python", c.name))
			got, compiled, errCompiled := runPythonWith(t, compiler, (*bundle.Files).Manifest, script)
			again, interpreted, errInterpreted := runPythonWith(t, interpreter, (*bundle.Files).Manifest, script)
			if err := errors.Join(err, errCompiled, errInterpreted); err != nil {
				t.Fatal(err)
			}
			if got.Failed() || !strings.Contains(string(got.Output), c.says) || recorded && fmt.Sprintf("%x", got.Digest()) != c.digest {
				t.Errorf("it ends as %v with the digest %x, and says:\n%s\n%.2000q", got.Status, got.Digest(), got.Stderr, got.Output)
			}
			if !reflect.DeepEqual(again, got) || !reflect.DeepEqual(interpreted, compiled) {
				t.Errorf("the interpreter's digest is %x after %d calls, and the compiler's %x after %d", again.Digest(), len(interpreted.calls), got.Digest(), len(compiled.calls))
			}
		})
	}
}

// TestPythonAnswersAsItDoesNatively runs the scripts in testdata/python/native here and as jobs. It needs Python 3.11 with glibc.
func TestPythonAnswersAsItDoesNatively(t *testing.T) {
	if *pythonRuntime == "" {
		t.Skip("it needs -python")
	}
	s := tracedSandbox(t, Native)
	scripts, _ := filepath.Glob("testdata/python/native/*.py")
	for _, path := range scripts {
		t.Run(filepath.Base(path), func(t *testing.T) {
			script, err := os.ReadFile(path)
			in := t.TempDir()
			files := []bundle.File{{Name: "script.py", Data: script}, {Name: "reference", Data: []byte("ACGTACGT")}, {Name: "variant", Data: []byte("ACGTACGA")}, {Name: "samples/none", Folder: true}}
			if err := errors.Join(err, bundle.Save(in, files), os.Chtimes(in+"/variant", time.Time{}, time.Unix(1e9, 0))); err != nil {
				t.Fatal(err)
			}
			native := exec.CommandContext(t.Context(), "python3.11", in+"/script.py")
			native.Env, native.Stderr = append(os.Environ(), "TZ=UTC", "PYTHONUTF8=1", "TMPDIR="+t.TempDir()), t.Output()
			want, errNative := native.Output()
			got, _, err := runPython(t, s, script)
			if err := errors.Join(errNative, err); err != nil || got.Failed() {
				t.Fatalf("%v: %s", err, got.Stderr)
			}
			lines := strings.Split(string(got.Output), "\n")
			for i, line := range strings.Split(strings.TrimSuffix(string(want), "\n"), "\n") {
				if got := lines[min(i, len(lines)-1)]; got != line {
					t.Errorf("line %d is %q, and natively %q", i+1, got, line)
				}
			}
		})
	}
}
