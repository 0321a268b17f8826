//go:build e2e && linux

package daemon

import (
	"crypto/rand"
	"fmt"
	"io"
	"io/fs"
	"math"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/e2e/stage"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/layout"
)

// site is a folder in which commands run.
type site struct {
	t   *testing.T
	dir string
}

func (s *site) command(line string) *exec.Cmd {
	cmd := exec.Command(program, strings.Fields(line)...)
	cmd.Dir, cmd.Env = s.dir, append(os.Environ(), "AUDITMESH_STATE=state", "AUDITMESH_GENESIS=archive/genesis.json", "AUDITMESH_ALLOW=127.0.0.0/8")
	return cmd
}

func (s *site) run(format string, args ...any) string {
	s.t.Helper()
	out, err := s.command(fmt.Sprintf(format, args...)).CombinedOutput()
	if err != nil {
		s.t.Fatalf("%s: %v\n%s", fmt.Sprintf(format, args...), err, out)
	}
	return string(out)
}

// start runs a daemon until the test ends, and then expects a clean shutdown.
func (s *site) start(addr, format string, args ...any) {
	cmd := s.command(fmt.Sprintf(format, args...))
	check(s.t, cmd.Start())
	s.t.Cleanup(func() {
		_ = cmd.Process.Signal(syscall.SIGTERM)
		if err := cmd.Wait(); err != nil {
			s.t.Errorf("%v: %v", cmd.Args, err)
		}
	})
	eventually(s.t, time.Minute, "it listens", func() bool { return get(addr, "healthz") != "" })
}

func (s *site) address() string { return fmt.Sprint("127.0.0.1:", stage.Port(s.t)) }

func get(addr, path string) string {
	resp, err := http.Get("http://" + addr + "/" + path)
	if err != nil {
		return ""
	}
	defer resp.Body.Close()
	body, _ := io.ReadAll(resp.Body)
	return string(body)
}

func metric(text, name string) float64 {
	match := regexp.MustCompile(`(?m)^` + name + ` (\S+)$`).FindStringSubmatch(text)
	if match == nil {
		return math.NaN()
	}
	value, _ := strconv.ParseFloat(match[1], 64)
	return value
}

func diskUse(dir string) (files, bytes float64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil { // files come and go while we walk
			if info, err := entry.Info(); err == nil {
				files, bytes = files+1, bytes+float64(info.Size())
			}
		}
		return nil
	})
	return files, bytes
}

// soakMesh starts four auditors and two providers, with ten epochs of history.
// It returns the first auditor's metrics address and an item.
func soakMesh(s *site) (metrics, item string) {
	var listen, peer [4]string
	var providers [2]string
	for i := range listen {
		listen[i], peer[i] = s.address(), s.address()
		s.run("keys auditor --name a%d --out a%[1]d --url http://%s --peer %s", i, listen[i], peer[i])
	}
	for i := range providers {
		providers[i] = s.address()
		s.run("keys provider --name p%d --out p%[1]d --url http://%s --runs-jobs", i, providers[i])
	}
	s.run("archive init a0.json a1.json a2.json a3.json p0.json p1.json")
	s.run("archive found --name soak --test --epoch 300ms --grace 100ms --slots 3 --param min_runs=8 --param answer_ms=90")
	for i, addr := range providers {
		check(s.t, os.Mkdir(filepath.Join(s.dir, fmt.Sprint("p", i)), 0o700))
		s.start(addr, "provider serve --dir p%d --key p%[1]d.key --listen %s --jobs 1 --min-free 1MB", i, addr)
	}
	for i := len(listen) - 1; i >= 0; i-- {
		metrics = s.address()
		s.start(metrics, "auditor --key a%d.key --data-dir a%[1]d --listen %s --peer-listen %s --metrics %s --keep 3s", i, listen[i], peer[i], metrics)
	}
	check(s.t, os.Mkdir(filepath.Join(s.dir, "files"), 0o700))
	for i := range 10 {
		check(s.t, os.WriteFile(filepath.Join(s.dir, "files", fmt.Sprint(i)), []byte(strings.Repeat(rand.Text(), 500)), 0o600))
	}
	check(s.t, os.WriteFile(filepath.Join(s.dir, "count.wasm"), job.WordCount, 0o600))
	s.run("archive import files")
	s.run("archive place --copies 2")
	return metrics, strings.Fields(s.run("archive files"))[0]
}

// growth is how much a measure rose from one window's samples to another's. For memory it goes by
// their least values, since garbage comes and goes while a leak raises the floor. The disk has no
// floor, since files expire during a stall and nothing replaces them. It goes by the lower quartiles.
func growth(name string, early, late []float64) float64 {
	if name != "files" && name != "disk bytes" {
		return slices.Min(late) - slices.Min(early)
	}
	quartile := func(samples []float64) float64 { return slices.Sorted(slices.Values(samples))[len(samples)/4] }
	return quartile(late) - quartile(early)
}

func TestFiveHundredEpochsLeaveMemoryAndDiskFlat(t *testing.T) {
	s := &site{t: t, dir: t.TempDir()}
	metrics, item := soakMesh(s)
	early, late, jobs := map[string][]float64{}, map[string][]float64{}, 0
	eventually(t, 20*time.Minute, "500 epochs are final", func() bool {
		// With 90 ms to answer, a busy machine may fail the providers for a while.
		if s.command("job run count.wasm "+item+" --key archive/archive.key").Run() == nil {
			jobs++
		}
		time.Sleep(250 * time.Millisecond)
		text := get(metrics, "metrics")
		sample := map[string]float64{}
		for _, name := range []string{"go_memstats_next_gc_bytes", "go_memstats_heap_objects", "process_resident_memory_bytes", "go_goroutines", "process_open_fds"} {
			sample[name] = metric(text, name)
		}
		sample["files"], sample["disk bytes"] = diskUse(filepath.Join(s.dir, "a0"))
		epoch := metric(text, "auditmesh_final_epoch")
		// The list of expired headers is meant to grow, by a line an epoch.
		_, expired := diskUse(filepath.Join(s.dir, "a0", "public", layout.Expired))
		if sample["disk bytes"] -= expired; expired > 2000*epoch {
			t.Fatalf("in epoch %.0f the expired headers take %.0f bytes", epoch, expired)
		}
		if window := map[int]map[string][]float64{1: early, 4: late}[int(epoch)/100]; window != nil {
			for name, value := range sample {
				window[name] = append(window[name], value)
			}
		}
		return epoch >= 500
	})
	if len(early) == 0 || len(late) == 0 || jobs < 50 {
		t.Fatalf("too little happened: %d and %d measures, %d jobs", len(early), len(late), jobs)
	}
	for name, before := range early {
		least, grown := slices.Min(before), growth(name, before, late[name])
		t.Logf("%s: at least %.0f in epochs 100 to 199, and %+.0f in epochs 400 to 499", name, least, grown)
		if !(grown <= 0.2*least+5) {
			t.Errorf("%s grew", name)
		}
	}
	s.run("verify")
}
