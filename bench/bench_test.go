//go:build e2e

// Package bench times what users call, through the real program, and checks
// every answer. It prints one row for each operation, and asserts no speed.
//
//	go test -tags e2e ./bench -v                      # small inputs, a minute
//	go test -tags e2e ./bench -v -timeout 1h -large   # 25 GB of disk
package bench

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

var (
	large   = flag.Bool("large", false, "use full-scale inputs")
	program = flag.String("program", "", "the auditmesh `executable` to time (default: build this checkout's)")
	seed    = flag.Uint64("seed", uint64(time.Now().UnixNano()), "chooses sizes, contents and traffic")
)

const loopback = "127.0.0.0/8"

func TestMain(m *testing.M) {
	if root := os.Getenv(publishedVariable); root != "" {
		servePublished(root)
		return
	}
	flag.Parse()
	if *program == "" {
		dir := must(os.MkdirTemp("", "auditmesh-bench-"))
		defer os.RemoveAll(dir)
		*program = filepath.Join(dir, "auditmesh")
		must(exec.Command("go", "build", "-o", *program, "../cmd/auditmesh").Output())
	}
	fmt.Println("seed", *seed)
	m.Run()
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func sized[T any](small, full T) T {
	if *large {
		return full
	}
	return small
}

// hot picks below n, with each power of ten getting an equal share.
func hot(r *rand.Rand, n int) int { return int(math.Pow(float64(n+1), r.Float64())) - 1 }

func row(name, format string, args ...any) {
	fmt.Printf("%-52s %s\n", name, fmt.Sprintf(format, args...))
}

func rounded(d time.Duration) time.Duration {
	return d.Round(time.Duration(math.Pow10(max(int(math.Log10(float64(d+1)))-2, 0))))
}

// desk is a folder in which commands run.
type desk struct {
	*testing.T
	dir  string
	rand *rand.Rand
	env  []string
}

func newDesk(t *testing.T) *desk {
	d := &desk{T: t, dir: t.TempDir(), rand: rand.New(rand.NewPCG(*seed, 0))}
	d.env = []string{"AUDITMESH_STATE=" + d.path("state")}
	return d
}

func (d *desk) path(name string) string { return filepath.Join(d.dir, name) }

func (d *desk) expect(ok bool, format string, args ...any) {
	d.Helper()
	if !ok {
		d.Fatalf(format, args...)
	}
}

func (d *desk) command(args []any) *exec.Cmd {
	cmd := exec.CommandContext(d.Context(), *program)
	for _, arg := range args {
		cmd.Args = append(cmd.Args, fmt.Sprint(arg))
	}
	cmd.Dir, cmd.Env = d.dir, append(os.Environ(), d.env...)
	return cmd
}

// cost is what one command took. Memory is the peak of samples, without mapped files.
type cost struct {
	wall, cpu time.Duration
	memory    uint64
	written   uint64 // to sockets and files, by the last sample
}

func (c cost) print(name string) {
	row(name, "%v (CPU %v, %d MB)", rounded(c.wall), rounded(c.cpu), c.memory/1e6)
}

// run runs a command, which must succeed. Its output goes into a writer, is
// decoded as JSON into anything else, and is dropped if into is nil.
func (d *desk) run(into any, args ...any) (c cost) {
	d.Helper()
	var stdout, stderr bytes.Buffer
	writer, streamed := into.(io.Writer)
	if !streamed && into != nil {
		writer, args = &stdout, append(args, "--json")
	}
	cmd := d.command(args)
	cmd.Stdout, cmd.Stderr = writer, &stderr
	began, ended := time.Now(), make(chan error)
	must(0, cmd.Start())
	go func() { ended <- cmd.Wait() }()
	for {
		select {
		case <-time.After(min(max(10*time.Millisecond, time.Since(began)/200), time.Second)): // samples take processor time too
			if process, err := procfs.NewProc(cmd.Process.Pid); err == nil {
				status, _ := process.NewStatus()
				traffic, _ := process.IO()
				c.memory, c.written = max(c.memory, status.RssAnon), max(c.written, traffic.WChar)
			}
		case err := <-ended:
			c.wall, c.cpu = time.Since(began), cmd.ProcessState.UserTime()+cmd.ProcessState.SystemTime()
			d.expect(err == nil, "%.200s: %v\n%s", strings.Join(cmd.Args, " "), err, stderr.Bytes())
			if stdout.Len() > 0 {
				must(0, json.Unmarshal(stdout.Bytes(), into))
			}
			return c
		}
	}
}

// repeat prints the spread of an operation's times.
func repeat(name string, n int, operation func() cost) {
	walls, cpus := make([]time.Duration, n), make([]time.Duration, n)
	for i := range n {
		c := operation()
		walls[i], cpus[i] = c.wall, c.cpu
	}
	slices.Sort(walls)
	slices.Sort(cpus)
	spread := fmt.Sprintf("median %v, worst of %d %v", rounded(walls[n/2]), n, rounded(walls[n-1]))
	if cpus[n/2] > 0 { // it ran as a command
		spread += fmt.Sprintf(" (median CPU %v)", rounded(cpus[n/2]))
	}
	row(name, "%s", spread)
}

// daemon is a command that runs until it is stopped, or the test ends.
type daemon struct{ *exec.Cmd }

// start returns once the daemon answers at addr.
func (d *desk) start(addr string, args ...any) (daemon, time.Duration) {
	p := daemon{d.command(append(args, "--listen", addr))}
	log := must(os.Create(d.path(addr + ".log")))
	defer log.Close()
	p.Stderr = log
	must(0, p.Start())
	d.Cleanup(func() {
		if p.stop(); d.Failed() {
			d.Logf("%s:\n%.2000s", addr, must(os.ReadFile(log.Name())))
		}
	})
	return p, d.await(addr+" to start", func() bool { return ask("http://"+addr+"/healthz", nil) })
}

func (p daemon) stop() {
	_ = p.Process.Signal(syscall.SIGTERM) // it may have been stopped before
	_ = p.Wait()
}

func (p daemon) cpu() time.Duration {
	return time.Duration(must(must(procfs.NewProc(p.Process.Pid)).Stat()).CPUTime() * float64(time.Second))
}

func (d *desk) await(what string, done func() bool) time.Duration {
	d.Helper()
	began := time.Now()
	for !done() {
		d.expect(time.Since(began) < 3*time.Minute, "gave up waiting for %s", what)
		time.Sleep(5 * time.Millisecond)
	}
	return time.Since(began)
}

// ask reports whether url answers, and decodes the answer unless into is nil.
func ask(url string, into any) bool {
	answer, err := http.Get(url)
	if err != nil {
		return false
	}
	defer answer.Body.Close()
	return answer.StatusCode == http.StatusOK && (into == nil || json.NewDecoder(answer.Body).Decode(into) == nil)
}

// freeAddress picks a host of its own, so that no outgoing connection takes the port.
func freeAddress() string {
	listener := must(net.Listen("tcp", fmt.Sprintf("127.%d.%d.%d:0", 1+rand.N(250), rand.N(250), 1+rand.N(250))))
	defer listener.Close()
	return listener.Addr().String()
}
