package sandbox

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"github.com/tetratelabs/wazero/experimental"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/job/jobtest"
)

func fileJob(module []byte, size int, args ...string) job.Job {
	j := jobOf(patient(), module, size, args...)
	j.Features, j.OutputBytes = job.InputFile, job.DefaultStreamBytes
	return j
}

// Auditors compare these answers with those that another release gave. They must never change.
const fileAnswers = `5 true 0 2 1
[- input] <nil>
[] open /etc/passwd: No such file or directory
 readlink input: Invalid argument
0 seek /input: Invalid argument
0 write /input: Bad file number
open input: Read-only file system
open new: Read-only file system
remove input: Not implemented on wasip1
mkdir new: Not implemented on wasip1
truncate /input: Not implemented on wasip1
<nil>
1022 Operation not permitted
`

func TestTheInputAsAFile(t *testing.T) {
	module := jobtest.Build(t, "./testdata/filejob")
	for _, engine := range []Engine{Native, Interpreter} {
		pool := &Pool{Engine: engine}
		defer pool.Close()
		t.Run(fmt.Sprint("gives fixed answers, interpreted ", engine), func(t *testing.T) {
			if got, err := pool.runWhole(t.Context(), patient(), fileJob(module, 5), module, strings.NewReader("12345")); string(got.Output) != fileAnswers {
				t.Errorf("got %v and\n%s", err, got.Output)
			}
		})
		t.Run(fmt.Sprint("has the item's bytes at any offset, interpreted ", engine), func(t *testing.T) {
			for seed, size := range []int{0, 1, leastPiece, inputPiece + 1, 3 * keptPieces * inputPiece} {
				item := make([]byte, size)
				_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(item)
				got, err := pool.runWhole(t.Context(), patient(), fileJob(module, size, fmt.Sprint(seed)), module, bytes.NewReader(item))
				if err != nil || got.Failed() {
					t.Fatalf("seed %d: %v: %s", seed, err, got.Stderr)
				}
				checkRanges(t, item, bytes.NewBuffer(got.Output))
			}
		})
	}
	t.Run("is not there unless the job asks", func(t *testing.T) {
		got, err := (&Pool{Engine: Interpreter, closed: true}).runWhole(t.Context(), patient(), jobOf(patient(), module, 0), module, nil)
		if string(got.Output) != "open /input: Bad file number\n" {
			t.Errorf("got %q, %v", got.Output, err)
		}
	})
	t.Run("gives no result if a read fails", func(t *testing.T) {
		broken := errors.New("disk on fire")
		_, err := (&Pool{Engine: Interpreter, closed: true}).runWhole(t.Context(), patient(), fileJob(module, 1<<20, "1"), module, failsAfter("start", broken))
		if !errors.Is(err, broken) {
			t.Errorf("got %v", err)
		}
	})
}

func checkRanges(t *testing.T, item []byte, output *bytes.Buffer) {
	for range 100 {
		var offset, length int
		_, err := fmt.Fscanln(output, &offset, &length)
		want := item[min(offset, len(item)):min(offset+length, len(item))]
		if err != nil || !bytes.Equal(output.Next(len(want)), want) {
			t.Fatalf("%d bytes at %d of %d are wrong: %v", length, offset, len(item), err)
		}
	}
}

func TestARerunHashesALargeOutputInLittleMemoryOrGivesNoResult(t *testing.T) {
	const pages = 1024
	module := jobtest.Zeros(pages)
	rec := &job.Record{Job: fileJob(module, 0), Result: job.Result{Output: make([]byte, pages*pageSize)}.Digest()}
	r := &Rerunner{Dir: t.TempDir()}
	defer r.Close()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	got, err := r.Rerun(t.Context(), patient(), rec, module, nil)
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; err != nil || got != rec.Result || took > 16<<20 {
		t.Errorf("got %x, %v, after allocating %d bytes", got, err, took)
	}
	r.MinFree = 1 << 62
	if _, err := r.Rerun(t.Context(), patient(), rec, module, nil); !errors.Is(err, ErrOutput) {
		t.Errorf("a full disk gave %v", err)
	}
}

func TestAJobFindsNothingInTheMemoryOfTheOneBefore(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	var m linearMemory
	for range 30 {
		limit := pageSize * (1 + r.Uint64N(2*keptMemory/pageSize>>r.IntN(8)))
		m.Allocate(0, limit)
		for used := uint64(0); used < limit && r.IntN(4) > 0; {
			size := used + 1 + r.Uint64N(limit-used)
			memory := m.Reallocate(size)
			if bytes.Count(memory[:used], []byte{1}) != int(used) || bytes.Count(memory[used:], []byte{0}) != int(size-used) {
				t.Fatalf("growing from %d to %d bytes lost some, or showed old ones", used, size)
			}
			copy(memory, bytes.Repeat([]byte{1}, int(size)))
			used = size
		}
		m.Free()
	}
}

// BenchmarkGoModule starts a module that Go has built, as a process of a Pool does.
func BenchmarkGoModule(b *testing.B) {
	module := jobtest.Build(b, "./testdata/filejob")
	j := jobOf(patient(), module, 0)
	for name, ctx := range map[string]context.Context{"new memory": b.Context(), "kept memory": experimental.WithMemoryAllocator(b.Context(), new(linearMemory))} {
		start := func(b *testing.B) {
			if _, err := shared.run(ctx, patient(), task{Job: j}, module, nil, io.Discard); err != nil {
				b.Fatal(err)
			}
		}
		b.Run(name, func(b *testing.B) {
			start(b) // compiles it
			for b.Loop() {
				start(b)
			}
		})
	}
}
