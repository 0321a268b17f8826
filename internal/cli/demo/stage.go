package demo

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/userconfig"
)

const (
	logsDir  = "logs"
	stateDir = "state"
	// ConfigDir, in the demo's folder, has the secrets of its archive, so that none stay behind in the user's own.
	ConfigDir = "config"
	// Ports come from below the range that systems give to outgoing
	// connections, so one found free stays free until its party listens.
	firstPort, portCount = 20000, 12000
)

// stage runs commands in one folder, and owns the processes that it starts.
type stage struct {
	ctx          context.Context
	cancel       context.CancelCauseFunc
	program, dir string
	out          io.Writer
	processes    sync.WaitGroup
	port         int
	held         []net.Listener // see freeAddress
	step         int
	unattended   atomic.Bool
}

func newStage(ctx context.Context, program, dir string, out io.Writer) *stage {
	s := &stage{program: program, dir: dir, out: out, port: rand.N(portCount)}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	return s
}

// close stops every process and waits for it.
func (s *stage) close() {
	s.cancel(nil)
	s.processes.Wait()
	for _, l := range s.held {
		_ = l.Close() // nothing was ever sent on it
	}
}

// handOver lets the user kill daemons without ending the demo.
func (s *stage) handOver() { s.unattended.Store(true) }

func (s *stage) say(format string, args ...any) { fmt.Fprintf(s.out, format+"\n", args...) }

func (s *stage) heading(format string, args ...any) {
	s.step++
	s.say("\n== %d. %s", s.step, fmt.Sprintf(format, args...))
}

func (s *stage) command(ctx context.Context, args []string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, s.program, args...)
	cmd.Dir, cmd.SysProcAttr = s.dir, dieWithParent()
	// The user's own settings are for another mesh.
	cmd.Env = slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "AUDITMESH_") })
	cmd.Env = append(cmd.Env, "AUDITMESH_STATE="+filepath.Join(s.dir, stateDir), userconfig.Variable+"="+filepath.Join(s.dir, ConfigDir))
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.WaitDelay = 3 * time.Second // and then it is killed
	return cmd
}

// run runs a command to its end, and returns its standard output.
func (s *stage) run(args ...string) ([]byte, error) {
	cmd := s.command(s.ctx, args)
	var stdout, stderr bytes.Buffer
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	if err := cmd.Run(); err != nil {
		return nil, fmt.Errorf("%s: %w\n%s", commandLine(args), err, bytes.TrimSpace(append(stdout.Bytes(), stderr.Bytes()...)))
	}
	return stdout.Bytes(), nil
}

// show is run in full view.
func (s *stage) show(args ...string) error {
	s.say("\n$ %s", commandLine(args))
	cmd := s.command(s.ctx, args)
	cmd.Stdout, cmd.Stderr = s.out, s.out
	if err := cmd.Run(); err != nil {
		return fmt.Errorf("%s: %w", commandLine(args), err)
	}
	return nil
}

var plainWord = regexp.MustCompile(`^[\w@%+=:,./-]+$`)

func quote(word string) string {
	if plainWord.MatchString(word) {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}

func commandLine(args []string) string {
	line := "auditmesh"
	for _, arg := range args {
		line += " " + quote(arg)
	}
	return line
}

// freeAddress returns an odd port, and holds the even one below it, so that no other
// demo takes the same before its party listens.
func (s *stage) freeAddress() (string, error) {
	var err error
	for range portCount / 2 {
		s.port++
		even := firstPort + 2*s.port%portCount
		var held, tried net.Listener
		if held, err = net.Listen("tcp", fmt.Sprint("127.0.0.1:", even)); err != nil {
			continue
		}
		s.held = append(s.held, held)
		if tried, err = net.Listen("tcp", fmt.Sprint("127.0.0.1:", even+1)); err == nil {
			return tried.Addr().String(), tried.Close()
		}
	}
	return "", fmt.Errorf("no free port: %w", err)
}

// party is an auditor or a provider.
type party struct {
	name       string
	addr, peer string
	// end stops its daemon with a signal, and waits for it.
	end func(syscall.Signal)
}

func (p *party) url() string { return "http://" + p.addr }

// start runs a party's daemon. If it ends by itself, so does the demo.
func (s *stage) start(p *party, args ...string) error {
	logPath := filepath.Join(s.dir, logsDir, p.name+".log")
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := s.command(s.ctx, args)
	cmd.Stdout, cmd.Stderr = log, log
	if err := cmd.Start(); err != nil {
		return err
	}
	var expected atomic.Bool
	ended := make(chan struct{})
	p.end = func(signal syscall.Signal) {
		expected.Store(true)
		_ = cmd.Process.Signal(signal) // it fails only if the process is gone
		<-ended
	}
	s.processes.Go(func() {
		defer close(ended)
		if err := cmd.Wait(); !expected.Load() && !s.unattended.Load() {
			text, _ := os.ReadFile(logPath)
			s.cancel(errors.Join(fmt.Errorf("%s ended; its log ends:\n%s", p.name, text[max(0, len(text)-1000):]), err))
		}
	})
	return nil
}

// awaitUp waits until each party answers on its port.
func (s *stage) awaitUp(parties []*party) error {
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	for _, p := range parties {
		for !healthy(ctx, p) {
			select {
			case <-ctx.Done():
				return fmt.Errorf("%s did not start", p.name)
			case <-time.After(20 * time.Millisecond):
			}
		}
	}
	return nil
}

func healthy(ctx context.Context, p *party) bool {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, p.url()+"/healthz", nil)
	if err != nil {
		return false
	}
	req.Close = true
	resp, err := http.DefaultClient.Do(req)
	return err == nil && resp.Body.Close() == nil && resp.StatusCode == http.StatusOK
}
