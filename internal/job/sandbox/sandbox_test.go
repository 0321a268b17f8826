package sandbox

import (
	"bytes"
	_ "embed"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/job/jobtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

//go:generate wat2wasm testdata/tricks.wat -o testdata/tricks.wasm
//go:embed testdata/tricks.wasm
var tricks []byte

var shared = New(Native)

// patient keeps a loaded machine from timing out jobs that should finish.
func patient() mesh.Params {
	params := mesh.DefaultParams()
	params.JobMillis = 600_000
	return params
}

func jobOf(params mesh.Params, module []byte, size int, args ...string) job.Job {
	return job.NewProgram(keys.SignKey{}, module, params).On(1, 0, mesh.ItemID{}, uint64(size), args...)
}

func run(t testing.TB, params mesh.Params, module []byte, input string) (job.Result, error) {
	return shared.Run(t.Context(), params, jobOf(params, module, len(input)), module, strings.NewReader(input))
}

func words(values ...uint64) (b []byte) {
	for _, v := range values {
		b = binary.LittleEndian.AppendUint64(b, v)
	}
	return b
}

func TestWordCountAgreesWithTheObviousVersion(t *testing.T) {
	for _, input := range []string{"", "one", " two\twords\r\n", strings.Repeat("a few words\n\v", 20_000)} {
		got, err := run(t, patient(), job.WordCount, input)
		want := fmt.Sprintln(strings.Count(input, "\n"), len(strings.Fields(input)), len(input))
		if err != nil || got.Status != job.Exited || string(got.Output) != want {
			t.Errorf("got %q, %v; want %q", got.Output, err, want)
		}
	}
}

func TestNaNsHaveTheSameBitsOnEveryProcessor(t *testing.T) {
	want := slices.Concat(bytes.Repeat(words(0x7ff8<<48), 14), bytes.Repeat(words(0x7fc0<<16), 14),
		words(math.Float64bits(1.5), uint64(math.Float32bits(1.5))))
	if got, err := run(t, patient(), tricks, "n"); err != nil || !bytes.Equal(got.Output, want) {
		t.Errorf("got % x, %v", got.Output, err)
	}
}

func TestTrapsAndLimitsAreResults(t *testing.T) {
	for input, want := range map[string]job.Result{
		"e": {ExitCode: 7},
		"t": {Status: job.Trapped, Output: words(1), Reason: "out of bounds memory access"},
		"o": {Status: job.OutputLimit},
		"m": {Output: words(job.DefaultMemoryBytes / pageSize)},
	} {
		if got, err := run(t, patient(), tricks, input); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %+v, %v; want %+v", input, got, err, want)
		}
	}
}

func TestAJobKeepsItsOwnLimitsWhenParametersGrow(t *testing.T) {
	j := jobOf(patient(), tricks, 1)
	j.MemoryBytes = 3 * pageSize
	if got, err := shared.Run(t.Context(), patient(), j, tricks, strings.NewReader("m")); err != nil || !bytes.Equal(got.Output, words(3)) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestEndsThatDependOnTheMachineAreNotResults(t *testing.T) {
	hasty := patient()
	hasty.JobMillis = 100
	for _, input := range []string{"l", "w"} {
		if _, err := run(t, hasty, tricks, input); !errors.Is(err, ErrTimeout) {
			t.Errorf("%s: got %v", input, err)
		}
	}
	if _, err := run(t, patient(), tricks, "d"); !errors.Is(err, ErrStack) {
		t.Errorf("endless recursion gave %v", err)
	}
	broken := errors.New("disk on fire")
	for want, input := range map[error]io.ReaderAt{broken: failsAfter("", broken), io.ErrUnexpectedEOF: strings.NewReader("short")} {
		if _, err := shared.Run(t.Context(), patient(), jobOf(patient(), job.WordCount, 9), job.WordCount, input); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestAJobSeesNothingOfItsHost(t *testing.T) {
	module := jobtest.Build(t, "./testdata/gojob")
	j := jobOf(patient(), module, 10, "-x")
	j.Tagged = false // so its random bytes are zeros
	first, err := shared.Run(t.Context(), patient(), j, module, strings.NewReader("0123456789"))
	if want := "[job -x] [] 4 6 true 1970-01-01T01 AAAA\n7ff8000000000000\ncpu clock 28, sleep until 58, poll output 58, years moved 292\n"; err != nil || !strings.HasPrefix(string(first.Output), want) {
		t.Fatalf("got %q, %v", first.Output, err)
	}
	again, err := shared.Run(t.Context(), patient(), j, module, lateReader{strings.NewReader("0123456789"), time.Millisecond})
	if err != nil || again.Digest() != first.Digest() {
		t.Errorf("a second run, on slow input, gave %q, %v", again.Output, err)
	}
}

func TestUnusableModulesAreRefusedWithTheCause(t *testing.T) {
	const memory = "\x05\x03\x01\x00\x01"
	const oneFunction = wasmHeader + "\x01\x04\x01\x60\x00\x00\x03\x02\x01\x00" + memory
	for cause, module := range map[string]string{
		"not a WebAssembly": "#!/bin/sh",
		"_start":            wasmHeader + memory,
		"one memory":        wasmHeader,
		"unknown global":    oneFunction + "\x0a\x08\x01\x06\x00\x41\x7f\x24\x00\x0b",
		"cut short":         wasmHeader + "\x03\x05\xff\xff\xff\xff\x0f",
		"memory pages":      wasmHeader + "\x05\x04\x01\x00\xff\x7f",
		"table entries":     wasmHeader + "\x04\x07\x01\x70\x00\xff\xff\xff\x3f",
		"start section":     oneFunction + "\x08\x01\x00",
		"locals":            oneFunction + "\x0a\x0a\x01\x08\x01\xff\xff\xff\xff\x0f\x7f\x0b",
		"without SIMD":      oneFunction + "\x0a\x05\x01\x03\x00\xfd\x0b",
		"module[env]":       wasmHeader + memory + "\x01\x04\x01\x60\x00\x00\x02\x09\x01\x03env\x01f\x00\x00",
	} {
		if _, err := run(t, patient(), []byte(module), ""); !errors.Is(err, ErrModule) || !strings.Contains(err.Error(), cause) {
			t.Errorf("want %q, got %v", cause, err)
		}
	}
	if _, err := shared.Run(t.Context(), patient(), jobOf(patient(), tricks, 0), job.WordCount, nil); err == nil {
		t.Error("a module other than the job's was run")
	}
}

// Modules that differ only in a custom section rewrite to the same bytes, so
// evicting one must not take the others' code away.
func TestEvictionSparesRunningJobs(t *testing.T) {
	var group sync.WaitGroup
	for worker := range 4 {
		group.Go(func() {
			for i := range 3 * cachedModules {
				module := append(slices.Clone(job.WordCount), 0, 3, 0, byte(worker), byte(i%(cachedModules/2)))
				if got, err := run(t, patient(), module, "a b"); err != nil || string(got.Output) != "0 2 3\n" {
					t.Errorf("got %q, %v", got.Output, err)
				}
			}
		})
	}
	if group.Wait(); shared.modules.entries.Len() > cachedModules {
		t.Errorf("%d modules are cached", shared.modules.entries.Len())
	}
}

func FuzzAnyModuleIsRefusedOrRunsTheSameTwice(f *testing.F) {
	f.Add(job.WordCount)
	f.Add(tricks)
	params := mesh.DefaultParams()
	params.JobMillis, params.JobMemoryBytes = 100, 1<<20
	f.Fuzz(func(t *testing.T, module []byte) {
		first, err := run(t, params, module, "n x")
		if again, err2 := run(t, params, module, "n x"); err == nil && err2 == nil && first.Digest() != again.Digest() {
			t.Fatalf("%+v, then %+v", first, again)
		}
	})
}

func BenchmarkInterpreter(b *testing.B) {
	input, s := strings.Repeat("one two\n", 1<<17), New(Interpreter)
	b.SetBytes(int64(len(input)))
	for b.Loop() {
		if _, err := s.Run(b.Context(), patient(), jobOf(patient(), job.WordCount, len(input)), job.WordCount, strings.NewReader(input)); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkWordCount(b *testing.B) {
	for _, size := range []int{4 << 10, 16 << 20} {
		input := strings.Repeat("one two\n", size/8)
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			b.SetBytes(int64(size))
			for b.Loop() {
				if _, err := run(b, patient(), job.WordCount, input); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// The rewriter adds two locals, which hold each NaN before it is made canonical.
func TestAModuleCannotNameTheLocalsThatAreAddedToIt(t *testing.T) {
	const start = wasmHeader + "\x01\x04\x01\x60\x00\x00\x03\x02\x01\x00\x05\x03\x01\x00\x01\x07\x0a\x01\x06_start\x00\x00"
	const oneF32, f32, f64 = "\x01\x01\x7d", "\x43\x00\x00\x00\x00", "\x44\x00\x00\x00\x00\x00\x00\x00\x00"
	for code, valid := range map[string]bool{
		"\x20\x00\x1a": true, f32 + "\x21\x00": true, f32 + "\x22\x00\x1a": true,
		"\x20\x01\x1a": false, "\x20\x02\x1a": false, f32 + "\x21\x01": false, f64 + "\x22\x02\x1a": false,
	} {
		module := appendSized([]byte(start+"\x0a"), appendSized([]byte{1}, []byte(oneF32+code+"\x0b")))
		if _, err := run(t, patient(), module, ""); valid && err != nil || !valid && !errors.Is(err, ErrModule) {
			t.Errorf("% x: got %v", code, err)
		}
	}
}
