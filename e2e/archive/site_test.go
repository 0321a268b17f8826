//go:build e2e

// Package archive drives the archive's commands against a mesh of real processes.
package archive

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/e2e/stage"
	"github.com/auditmesh/auditmesh/internal/format/content"
)

// patience is how long any one condition may take.
const patience = 3 * time.Minute

var program string

func TestMain(m *testing.M) { stage.Main(m, &program) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A site is a folder in which all the parties of a mesh run, each at a
// loopback address of its own.
type site struct {
	*testing.T
	dir, program string
	subnet       string
	phrase       string // the recovery phrase
	hosts        map[string]string
	running      map[string]*exec.Cmd
	items        []client.ItemID
	client       *client.Client
	newest       client.Epoch
}

// newSite goes from nothing to a mesh of auditors a0 to a3 and providers p0 to
// p3, with two copies of each file, by the steps of docs/guides/archive.md.
func newSite(t *testing.T, foundFlags ...string) *site {
	return newSiteOf(t, shape{providers: 4, copies: 2, files: 8, size: 50_000}, foundFlags...)
}

type shape struct{ providers, copies, files, size int }

func emptySite(t *testing.T) *site {
	s := &site{T: t, dir: t.TempDir(), hosts: map[string]string{}, running: map[string]*exec.Cmd{}}
	s.subnet, s.program = fmt.Sprintf("127.%d.%d.", 1+rand.IntN(250), rand.IntN(250)), program
	t.Cleanup(s.shutDown)
	return s
}

func newSiteOf(t *testing.T, of shape, foundFlags ...string) *site {
	s := emptySite(t)
	var records []string
	for i := range 4 {
		records = append(records, s.auditorKeys(fmt.Sprint("a", i)))
	}
	for i := range of.providers {
		records = append(records, s.providerKeys(fmt.Sprint("p", i)))
	}
	s.phrase = regexp.MustCompile(`auditmesh_root\S+`).FindString(s.run(append([]string{"archive", "init"}, records...)...))
	for i := range of.providers {
		s.startProvider(fmt.Sprint("p", i))
	}
	s.check(os.Mkdir(s.path("files"), 0o755))
	for i := range of.files {
		data := bytes.Repeat([]byte{byte(i)}, of.size)
		s.check(os.WriteFile(s.path("files", fmt.Sprint(i)), data, 0o644))
		s.items = append(s.items, content.ID(data))
	}
	s.run("archive", "import", "files")
	s.run("archive", "place", "--copies", fmt.Sprint(of.copies), "--allow", "127.0.0.0/8")
	s.found(foundFlags, "a0", "a1", "a2", "a3")
	return s
}

func (s *site) found(flags []string, auditors ...string) {
	s.run(append([]string{"archive", "found", "--name", "e2e", "--test", "--epoch", "3s", "--start", "1s", "--param", "min_runs=40"}, flags...)...)
	for _, name := range auditors {
		s.startAuditor(name)
	}
	s.run("archive", "submit")
	s.client = must(client.New(must(client.LoadGenesis(s.path("archive", "genesis.json"))), client.Options{StateDir: s.path("state")}))
}

func (s *site) path(parts ...string) string {
	return filepath.Join(append([]string{s.dir}, parts...)...)
}

func (s *site) check(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *site) host(name string) string {
	if s.hosts[name] == "" {
		s.hosts[name] = fmt.Sprint(s.subnet, 1+len(s.hosts))
	}
	return s.hosts[name]
}

func (s *site) auditorKeys(name string) (record string) {
	s.run("keys", "auditor", "--name", name, "--out", name, "--peer", s.host(name)+":7400", "--url", "http://"+s.host(name)+":7401")
	return name + ".json"
}

func (s *site) providerKeys(name string) (record string) {
	s.run("keys", "provider", "--name", name, "--out", name, "--url", "http://"+s.host(name)+":7500", "--payee", "owner of "+name)
	return name + ".json"
}

func (s *site) startProvider(name string) {
	var view struct{ Charter struct{ Archive string } }
	s.check(json.Unmarshal([]byte(s.run("archive", "show", "--json")), &view))
	s.start(name, ":7500", "provider", "serve", "--dir", name, "--key", name+".key", "--archive-key", view.Charter.Archive, "--allow", "127.0.0.0/8")
}

func (s *site) startAuditor(name string, flags ...string) {
	s.start(name, ":7401", append([]string{"auditor", "--genesis", "archive/genesis.json", "--key", name + ".key", "--data-dir", name,
		"--peer-listen", s.host(name) + ":7400", "--allow", "127.0.0.0/8"}, flags...)...)
}

func (s *site) command(args ...string) *exec.Cmd {
	cmd := exec.Command(s.program, args...)
	cmd.Dir = s.dir
	cmd.Env = append(os.Environ(), "AUDITMESH_STATE="+s.path("state"))
	return cmd
}

func (s *site) start(name, port string, args ...string) {
	s.launch(name, port, append(args, "--listen", s.host(name)+port)...)
}

// launch starts a command, and waits until it listens.
func (s *site) launch(name, port string, args ...string) {
	cmd := s.command(args...)
	log := must(os.OpenFile(s.path(name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644))
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	s.check(cmd.Start())
	s.running[name] = cmd
	for deadline := time.Now().Add(patience); ; time.Sleep(20 * time.Millisecond) {
		conn, err := net.Dial("tcp", s.host(name)+port)
		if err == nil {
			conn.Close()
			return
		}
		if time.Now().After(deadline) {
			s.Fatalf("%s did not start: %v", name, err)
		}
	}
}

func (s *site) kill(names ...string) {
	for _, name := range names {
		_ = s.running[name].Process.Kill()
		_ = s.running[name].Wait()
		delete(s.running, name)
	}
}

func (s *site) shutDown() {
	for name := range s.running {
		s.kill(name)
		if log, _ := os.ReadFile(s.path(name + ".log")); s.Failed() {
			s.Logf("%s said:\n%s", name, log[max(0, len(log)-2000):])
		}
	}
}

// try runs a command, and returns its exit code and all that it printed.
func (s *site) try(args ...string) (code int, stdout, stderr string) {
	var out, errs strings.Builder
	cmd := s.command(args...)
	cmd.Stdout, cmd.Stderr = &out, &errs
	_ = cmd.Run()
	return cmd.ProcessState.ExitCode(), out.String(), errs.String()
}

func (s *site) run(args ...string) string {
	s.Helper()
	code, stdout, stderr := s.try(args...)
	if code != 0 {
		s.Fatalf("%v exited with %d:\n%s%s", args, code, stdout, stderr)
	}
	return stdout
}

func (s *site) refused(reason string, args ...string) {
	s.Helper()
	if code, _, stderr := s.try(args...); code == 0 || !strings.Contains(stderr, reason) {
		s.Fatalf("%v exited with %d and %q; want a refusal with %q", args, code, stderr, reason)
	}
}

// until follows the verdicts until one satisfies the condition.
func (s *site) until(what string, satisfied func(*client.Verdict, *client.Table) bool) *client.Table {
	s.Helper()
	ctx, cancel := context.WithTimeout(s.Context(), patience)
	defer cancel()
	for {
		v, err := s.client.Next(ctx, s.newest)
		if err != nil {
			s.Fatalf("waiting, after epoch %d, until %s: %v", s.newest, what, err)
		}
		s.newest = v.Epoch
		if table := must(v.Table(ctx)); satisfied(v, table) {
			s.Logf("epoch %d: %s", v.Epoch, what)
			return table
		}
	}
}

// passing returns the names of an item's passing holders.
func (s *site) passing(v *client.Verdict, id client.ItemID) (names []string) {
	for _, h := range must(v.Item(s.Context(), id)).Passing() {
		names = append(names, h.Provider.Name)
	}
	return names
}

func (s *site) untilEveryItemHasTwoPassingCopies() *client.Table {
	s.Helper()
	return s.until("every item has two passing copies", func(v *client.Verdict, _ *client.Table) bool {
		for _, id := range s.items {
			if len(s.passing(v, id)) != 2 {
				return false
			}
		}
		return true
	})
}
