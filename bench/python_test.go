//go:build e2e

package bench

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/content"
)

var (
	pythonRuntime = flag.String("python", "", "the `folder` that 'make python-runtime' has built; TestPythonBatch needs it")
	pythonJobs    = flag.Int("python-jobs", 100*runtime.NumCPU(), "jobs in the Python batch")
	pythonWork    = flag.Duration("python-work", 3*time.Second, "processor time of each job's loop")
	pythonLargest = flag.Float64("python-largest", 16e6, "`bytes` of the largest input")
	pythonConfirm = flag.Int("python-confirm", 0, "unless 0, also run the batch with --confirm at so many providers")
)

const referenceBytes = 20e6

// walkScript reads all of its input and of the reference, and walks through both in order. Jumps would make its time depend on the machine's other load.
const walkScript = `import sys, zlib

def main():
    data, reference = sys.stdin.buffer.read(), open("/in/reference", "rb").read()
    at = 0
    for step in range(int(sys.argv[1])):
        at = (at * 31 + reference[step % len(reference)] + data[step % len(data)]) % 1000003
    print(zlib.crc32(data), zlib.crc32(reference), at)

main()
`

// walk is what walkScript prints.
func walk(data, reference []byte, steps int) string {
	at := 0
	for step := range steps {
		at = (at*31 + int(reference[step%len(reference)]) + int(data[step%len(data)])) % 1000003
	}
	return fmt.Sprintln(crc32.ChecksumIEEE(data), crc32.ChecksumIEEE(reference), at)
}

// TestPythonBatch runs a script with a shared file over many items, on two daemons for each core. It then waits for the auditors' re-runs.
//
//	go test -tags e2e ./bench -v -timeout 1h -run TestPythonBatch -python $PWD/dist/python-runtime -python-confirm 2
func TestPythonBatch(t *testing.T) {
	if *pythonRuntime == "" {
		t.Skip("it needs -python")
	}
	s := &site{desk: newDesk(t), providerCount: 2 * runtime.NumCPU(), epoch: "60s"}
	random := rand.NewChaCha8([32]byte{byte(*seed), byte(*seed >> 8), byte(*seed >> 16)})
	write := func(name string, size float64) []byte {
		data := make([]byte, int(size))
		must(random.Read(data))
		must(0, os.MkdirAll(filepath.Dir(s.path(name)), 0o700))
		must(0, os.WriteFile(s.path(name), data, 0o600))
		return data
	}
	reference := write("reference", referenceBytes)
	must(0, os.WriteFile(s.path("walk.py"), []byte(walkScript), 0o600))
	s.walkHere(0).print("job run --local, compiling")
	s.walkHere(0).print("job run --local, with compiled code on disk")
	const tried = 4_000_000
	steps := int(tried * pythonWork.Seconds() / s.loopTime(tried).Seconds())

	want, list, total := map[client.ItemID]string{}, []byte{}, 0
	for i := range *pythonJobs {
		data := write(fmt.Sprint("files/", i), *pythonLargest/math.Pow(4000, s.rand.Float64()))
		want[content.ID(data)], list, total = walk(data, reference, steps), fmt.Appendln(list, content.ID(data)), total+len(data)
	}
	must(0, os.WriteFile(s.path("items.txt"), list, 0o600))
	must(0, os.CopyFS(s.path("python-runtime"), os.DirFS(*pythonRuntime)))
	s.enrol()
	s.run(nil, "archive", "import", "files")
	s.run(nil, "archive", "import", "python-runtime")
	s.run(nil, "archive", "place", "--copies", 2, "--allow", loopback)
	s.run(nil, "archive", "publish", "python-runtime", "--allow", loopback)
	must(0, os.RemoveAll(s.path("files")))
	must(0, os.RemoveAll(s.path("python-runtime")))
	s.found()
	s.run(nil, "job", "run", "walk.py", "--local", "walk.py", "--file", "reference", "--", 0) // saves the published runtime, which is no upload
	row("the batch", "%d jobs of %d steps on %d MB, at %d daemons on %d cores", len(want), steps, total/1e6, len(s.providers), runtime.NumCPU())

	s.runPythonBatch("job batch", "plain.jsonl", want, steps)
	if *pythonConfirm != 0 {
		s.runPythonBatch(fmt.Sprint("job batch --confirm ", *pythonConfirm), "confirmed.jsonl", want, steps, "--confirm", *pythonConfirm)
	}
	s.expectNoConviction()
}

// walkHere runs walkScript on this machine.
func (s *site) walkHere(steps int) cost {
	return s.run(nil, "job", "run", "walk.py", "--local", "walk.py", "--file", "reference", "--python", *pythonRuntime, "--", steps)
}

// loopTime returns the processor time of so many steps in the sandbox, while each core runs them.
func (s *site) loopTime(steps int) time.Duration {
	var total atomic.Int64
	var running sync.WaitGroup
	for range runtime.NumCPU() {
		running.Go(func() { total.Add(int64(s.walkHere(steps).cpu - s.walkHere(0).cpu)) })
	}
	running.Wait()
	return time.Duration(total.Load()) / time.Duration(runtime.NumCPU())
}

// meshTimes returns the processor seconds so far of the daemons, the auditors, and the processes that each kind has started.
func meshTimes() map[string]float64 {
	const ticks = 100 // in a second
	times, roles, stats := map[string]float64{}, map[int]string{}, []procfs.ProcStat{}
	for _, p := range must(procfs.AllProcs()) {
		stat, _ := p.Stat() // it may have ended
		if args, _ := p.CmdLine(); stat.PPID == os.Getpid() && len(args) > 1 {
			roles[p.PID] = args[1]
			times[args[1]] += stat.CPUTime()
			times[args[1]+"'s jobs"] += float64(stat.CUTime+stat.CSTime) / ticks
		}
		stats = append(stats, stat)
	}
	for _, stat := range stats {
		if role := roles[stat.PPID]; role != "" {
			times[role+"'s jobs"] += stat.CPUTime()
		}
	}
	return times
}

func (s *site) runPythonBatch(name, out string, want map[client.ItemID]string, steps int, flags ...any) {
	before := meshTimes()
	took := s.run(nil, slices.Concat([]any{"job", "batch", "walk.py", "items.txt", "--file", "reference", "--out", out, "--parallel", 2 * runtime.NumCPU()}, flags, []any{"--", steps})...)
	after := meshTimes()
	got := map[client.ItemID]string{}
	for text := range bytes.Lines(must(os.ReadFile(s.path(out)))) {
		var line struct {
			Input  client.ItemID
			Output string
		}
		must(0, json.Unmarshal(text, &line))
		got[line.Input] = line.Output
	}
	for id := range want {
		s.expect(got[id] == want[id], "item %s gave %q, and not %q", id, got[id], want[id])
	}
	took.print(name)
	each := func(role string) float64 { return (after[role] - before[role]) / float64(len(want)) }
	row("  core-seconds for each job", "%.2f: running it %.2f, daemons %.3f, re-runs %.2f, auditors %.3f",
		took.wall.Seconds()*float64(runtime.NumCPU())/float64(len(want)), each("provider's jobs"), each("provider"), each("auditor's jobs"), each("auditor"))
	row("  its loop alone, timed again afterwards", "%v", rounded(s.loopTime(steps)))
	for _, path := range must(filepath.Glob(s.path(out + "*"))) {
		took.written -= uint64(must(os.Stat(path)).Size())
	}
	row("  the client wrote, apart from its results", "%.1f MB", float64(took.written)/1e6)
}

// expectNoConviction waits for three verdicts, by which time the auditors have re-run their samples.
func (s *site) expectNoConviction() {
	v := must(s.client.Latest(s.Context()))
	for range 3 {
		v = must(s.client.Next(s.Context(), v.Epoch))
	}
	reruns := 0
	for _, addr := range s.auditors {
		var status struct{ Audit struct{ Reruns int } }
		s.expect(ask("http://"+addr[0]+"/v1/status", &status), "auditor %s gives no status", addr[0])
		reruns += status.Audit.Reruns
	}
	for p := range client.ProviderID(len(s.providers)) {
		s.expect(must(v.Provider(s.Context(), p)).BarredUntil == 0 && must(v.Account(s.Context(), p)).JobPay == nil, "honest provider %d is barred, or its pay is held", p)
	}
	s.expect(reruns > 0, "no auditor re-ran a job")
	row("re-runs by auditors", "%d, and nobody is barred or held", reruns)
}
