package run

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/auditmesh/auditmesh/internal/lab/world"
)

// Role is a kind of process.
type Role string

// The roles.
const (
	Auditor Role = "auditor"
	Farm    Role = "farm"
	Crowd   Role = "crowd"
	Witness Role = "witness"
)

// Name returns what a process's logs and data folder are called.
func (r Role) Name(index int) string { return fmt.Sprintf("%s-%d", r, index) }

// stopTime is how long a process has to shut down cleanly.
const stopTime = 20 * time.Second

// process is one child, through all its lives.
type process struct {
	role  Role
	index int
	out   string
	// yields lowers its priority.
	yields bool
	// fail ends the run.
	fail context.CancelCauseFunc

	mu  sync.Mutex
	cmd *exec.Cmd // nil while it should not be running
	// gone is closed when the latest life has ended.
	gone chan struct{}
}

func (p *process) name() string { return p.role.Name(p.index) }

// start begins a life. The child holds the far end of its standard input, and
// exits when that closes, so none outlives the run.
func (p *process) start() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.cmd != nil {
		return nil
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	path := filepath.Join(p.out, world.LogsDir, p.name()+".log")
	output, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer output.Close()
	args := []string{self, "process", string(p.role), strconv.Itoa(p.index), "--out", p.out}
	if p.yields {
		args = append([]string{"nice", "-n", "10"}, args...)
	}
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Stdout, cmd.Stderr = output, output
	if p.role == Auditor || p.role == Witness {
		cmd.Env = append([]string{"GOMAXPROCS=1"}, os.Environ()...)
	}
	if _, err := cmd.StdinPipe(); err != nil {
		return err
	}
	if err := p.launch(cmd); err != nil {
		return err
	}
	gone := make(chan struct{})
	p.cmd, p.gone = cmd, gone
	go func() {
		defer close(gone)
		err := cmd.Wait()
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.cmd == cmd && err != nil {
			p.fail(fmt.Errorf("%s ended by itself (%w); see %s", p.name(), err, path))
		}
	}()
	return nil
}

func (p *process) signal(sig syscall.Signal) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.cmd != nil {
		_ = p.cmd.Process.Signal(sig) // fails only if it has ended, which start reports
	}
}

// stop ends the current life with sig, and waits for that.
func (p *process) stop(sig syscall.Signal) {
	p.mu.Lock()
	cmd, gone := p.cmd, p.gone
	p.cmd = nil
	p.mu.Unlock()
	if cmd == nil {
		return
	}
	_ = cmd.Process.Signal(sig)
	_ = cmd.Process.Signal(syscall.SIGCONT)
	defer time.AfterFunc(stopTime, func() { _ = cmd.Process.Kill() }).Stop()
	<-gone
}

// running reports whether the process should be, and is, alive.
func (p *process) running() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	select {
	case <-p.gone:
		return false
	default:
		return p.cmd != nil
	}
}
