package sandbox

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tetratelabs/wazero"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// integerProgram returns a module that loads more integers than a processor has
// registers from its input, mixes them at random, and prints them.
func integerProgram(r *rand.Rand) (module []byte, input string) {
	const locals, data = 30, 64
	const localSet, load, store, i32Or, i32And = 0x21, 0x28, 0x36, 0x72, 0x71
	const firstBinary, firstDivision, lastDivision, lastBinary = 0x6a, 0x6d, 0x70, 0x78
	var expression func(b []byte, depth int) []byte
	expression = func(b []byte, depth int) []byte {
		if depth == 0 || r.IntN(3) == 0 {
			if r.IntN(4) == 0 {
				return appendConst(b, r.Uint32N(500))
			}
			return append(b, opLocalGet, byte(r.IntN(locals)))
		}
		b = expression(expression(b, depth-1), depth-1)
		op := byte(firstBinary + r.IntN(lastBinary-firstBinary+1))
		if op >= firstDivision && op <= lastDivision {
			b = append(b, opI32Const, 1, i32Or)
		}
		return append(b, op)
	}
	mix := []byte{1, locals, typeI32}
	for i := range uint32(locals) {
		mix = append(appendConst(mix, data+4*i), load, 2, 0, localSet, byte(i))
	}
	for range 5 + r.IntN(20) {
		step := append(expression(nil, 3), localSet, byte(r.IntN(locals)))
		if r.IntN(4) == 0 {
			step = slices.Concat([]byte{opLocalGet, byte(r.IntN(locals)), opI32Const, 1, i32And, opIf, typeNone}, step, []byte{opEnd})
		}
		mix = append(mix, step...)
	}
	for i := range uint32(locals) {
		mix = append(appendConst(mix, data+4*i), opLocalGet, byte(i), store, 2, 0)
	}
	start := append(appendConst([]byte{0, opI32Const, 0}, data), store, 2, 0, opI32Const, 4)
	start = append(appendConst(start, 4*locals), store, 2, 0)
	transfer := func(fd byte) []byte {
		return []byte{opI32Const, fd, opI32Const, 0, opI32Const, 1, opI32Const, 8, opCall, fd, opDrop}
	}
	start = slices.Concat(start, transfer(0), []byte{opCall, 2}, transfer(1))
	const wasi = "\x16wasi_snapshot_preview1"
	module = []byte(wasmHeader)
	for _, section := range []string{
		"\x01\x02\x60\x04\x7f\x7f\x7f\x7f\x01\x7f\x60\x00\x00",
		"\x02\x02" + wasi + "\x07fd_read\x00\x00" + wasi + "\x08fd_write\x00\x00",
		"\x03\x02\x01\x01", "\x05\x01\x00\x01", "\x07\x02\x06memory\x02\x00\x06_start\x00\x03",
		"\x0a\x02" + string(appendSized(appendSized(nil, append(mix, opEnd)), append(start, opEnd))),
	} {
		module = appendSized(append(module, section[0]), []byte(section[1:]))
	}
	var values []byte
	for range locals {
		values = binary.LittleEndian.AppendUint32(values, r.Uint32())
	}
	return module, string(values)
}

func generatedResults(t *testing.T, s *Sandbox) (digests []job.Digest) {
	defer s.Close()
	for seed := range uint64(500) {
		module, input := integerProgram(rand.New(rand.NewPCG(seed, 0)))
		result, err := s.Run(t.Context(), patient(), jobOf(patient(), module, len(input)), module, strings.NewReader(input))
		if err != nil || result.Status == job.Exited && len(result.Output) != len(input) {
			t.Fatalf("program %d gave %+v, %v", seed, result, err)
		}
		digests = append(digests, result.Digest())
	}
	return digests
}

// The sum was taken on amd64. The end-to-end tests run this on arm64 too.
func TestGeneratedProgramsGiveTheSameResultsOnEveryEngine(t *testing.T) {
	const want = "799fa3f40073c38c091a7124beef2da15fe86fefcff1c07c5fdb2312b609800e"
	for _, engine := range []Engine{Native, Interpreter} {
		var all []byte
		for _, digest := range generatedResults(t, New(engine)) {
			all = append(all, digest[:]...)
		}
		if got := mesh.Sum("results", all).String(); got != want {
			t.Errorf("interpreting %v: the results' sum is %s", engine.Interprets(), got)
		}
	}
}

// BenchmarkMiscompiled counts the generated programs that this processor's compiler gets wrong.
func BenchmarkMiscompiled(b *testing.B) {
	compiler, interpreter, wrong := newSandbox(wazero.NewRuntimeConfigCompiler()), New(Interpreter), 0
	for seed := range uint64(b.N) {
		module, input := integerProgram(rand.New(rand.NewPCG(seed, 0)))
		digest := func(s *Sandbox) job.Digest {
			result, _ := s.Run(b.Context(), patient(), jobOf(patient(), module, len(input)), module, strings.NewReader(input))
			return result.Digest()
		}
		if digest(compiler) != digest(interpreter) {
			wrong++
		}
	}
	b.ReportMetric(float64(wrong), "wrong")
}

func TestAResultThatEitherEngineGivesIsRight(t *testing.T) {
	if Native.Interprets() {
		t.Skip("this processor has one engine")
	}
	compiled, interpreted, forged, broken := job.Result{ExitCode: 1}, job.Result{ExitCode: 2}, job.Result{ExitCode: 3}, errors.New("no input")
	for name, c := range map[string]struct {
		signed      job.Result
		interpreter error
		wrong       bool
		err         error
	}{
		"the compiler's":             {signed: compiled},
		"the interpreter's":          {signed: interpreted},
		"neither's":                  {signed: forged, wrong: true},
		"too slow to interpret":      {signed: forged, interpreter: ErrTimeout, wrong: true},
		"too large to interpret":     {signed: forged, interpreter: ErrMemory, wrong: true},
		"the second run lacks input": {signed: interpreted, interpreter: broken, err: broken},
	} {
		got, err := judge(c.signed.Digest(), patient(), func(engine Engine, _ mesh.Params) (job.Digest, error) {
			if engine == Interpreter {
				return interpreted.Digest(), c.interpreter
			}
			return compiled.Digest(), nil
		})
		if !errors.Is(err, c.err) || err == nil && (got != c.signed.Digest()) != c.wrong {
			t.Errorf("%s: got %x, %v", name, got, err)
		}
	}
}

func TestAWrongResultIsFoundByAnAuditorThatIsSlowerThanItsProvider(t *testing.T) {
	params, right, forged := mesh.DefaultParams(), job.Result{ExitCode: 1}, job.Result{ExitCode: 2}
	got, err := judge(forged.Digest(), params, func(_ Engine, given mesh.Params) (job.Digest, error) {
		if given.JobMillis < 2*params.JobMillis {
			return job.Digest{}, ErrTimeout
		}
		return right.Digest(), nil
	})
	if err != nil || got != right.Digest() {
		t.Errorf("got %x, %v", got, err)
	}
}

func TestTheInterpreterCanBeStopped(t *testing.T) {
	hasty, s := patient(), New(Interpreter)
	defer s.Close()
	hasty.JobMillis = 100
	for _, input := range []string{"l", "w"} {
		if _, err := s.Run(t.Context(), hasty, jobOf(hasty, tricks, 1), tricks, strings.NewReader(input)); !errors.Is(err, ErrTimeout) {
			t.Errorf("%s: got %v", input, err)
		}
	}
}

type lateReader struct {
	io.ReaderAt
	delay time.Duration
}

func (r lateReader) ReadAt(p []byte, offset int64) (int, error) {
	time.Sleep(r.delay)
	return r.ReaderAt.ReadAt(p, offset)
}

func TestWaitingForInputIsNotTheJobsTime(t *testing.T) {
	hasty := patient()
	hasty.JobMillis = 1000
	input := lateReader{strings.NewReader("two words"), 1100 * time.Millisecond}
	if got, err := shared.Run(t.Context(), hasty, jobOf(hasty, job.WordCount, 9), job.WordCount, input); err != nil || string(got.Output) != "0 2 9\n" {
		t.Errorf("got %q, %v", got.Output, err)
	}
}

func TestStandardErrorKeepsBothEndsAndStaysOutOfTheDigest(t *testing.T) {
	const half = job.MaxStderrBytes / 2
	var text []byte
	for i := range job.MaxStderrBytes {
		text = fmt.Appendf(text, "%d,", i)
	}
	var ends stderrEnds
	for _, length := range []int{0, job.MaxStderrBytes, job.MaxStderrBytes + 1, len(text)} {
		want := string(text[:length])
		if length > job.MaxStderrBytes {
			want = want[:half-len(cutMark)] + cutMark + want[length-half:]
		}
		for _, write := range []int{1, 700, half, 3000, len(text)} {
			ends = nil
			for part := range slices.Chunk(text[:length], write) {
				_, _ = ends.Write(part)
			}
			if string(ends) != want {
				t.Errorf("of %d bytes in writes of %d, it kept %q", length, write, ends)
			}
		}
	}
	if (job.Result{Stderr: ends}).Digest() != (job.Result{}).Digest() {
		t.Error("standard error changed the digest")
	}
}
