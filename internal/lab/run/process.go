package run

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/auditmesh/auditmesh/internal/auditor"
	"github.com/auditmesh/auditmesh/internal/lab/rig"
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
	Archive Role = "archive"
	// Outsider watches a simulated run. The rest are of real runs.
	Outsider Role = "outsider"
	Provider Role = "provider"
	Machine  Role = "machine"
)

// Name returns what a process's logs and data folder are called.
func (r Role) Name(index int) string { return fmt.Sprintf("%s-%d", r, index) }

// stopTime is how long a process has to shut down cleanly.
const stopTime = 20 * time.Second

// process is one child, through all its lives.
type process struct {
	role      Role
	index     int
	args, env []string
	logs      string
	// data is its folder. If catalog is set, that is linked into it.
	data, catalog string
	// slack is how late its timers may fire, or 0 for the default.
	slack time.Duration
	// starting, if set, is called before each life, and returns what else gets its output.
	starting func(lostDisk bool) io.Writer
	// died is called if it fails by itself.
	died func(error)

	// afflicted is held for reading by each fault that it is under.
	afflicted             sync.RWMutex
	paused, starved, full atomic.Bool

	mu  sync.Mutex
	cmd *exec.Cmd // nil while it should not be running
	// gone is closed when the latest life has ended.
	gone chan struct{}
}

func (p *process) name() string { return p.role.Name(p.index) }

// start begins a life, which cannot outlast the supervisor's.
func (p *process) start(lostDisk bool) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.cmd != nil {
		return nil
	}
	if err := p.giveCatalog(); err != nil {
		return err
	}
	path := filepath.Join(p.logs, p.name()+".log")
	output, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	cmd := exec.Command(p.args[0], p.args[1:]...)
	cmd.Env, cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = p.env, output, output, rig.Mortal()
	cmd.SysProcAttr.Setpgid = p.role == Machine
	if p.starting != nil {
		cmd.Stderr = io.MultiWriter(output, p.starting(lostDisk))
	}
	if err := launch(cmd, p.slack); err != nil {
		return errors.Join(err, output.Close())
	}
	gone := make(chan struct{})
	p.cmd, p.gone = cmd, gone
	go func() {
		defer close(gone)
		defer output.Close()
		err := cmd.Wait()
		p.mu.Lock()
		defer p.mu.Unlock()
		if daemon := p.role == Auditor || p.role == Provider; p.cmd == cmd && (err != nil || daemon) {
			p.died(fmt.Errorf("%s ended by itself (%v); see %s", p.name(), cmd.ProcessState, path))
		}
	}()
	return nil
}

// giveCatalog spares a process the download, which at full scale would fill the disk.
func (p *process) giveCatalog() error {
	to := filepath.Join(p.data, auditor.CatalogDir)
	if _, err := os.Stat(to); p.catalog == "" || err == nil {
		return nil
	}
	return world.LinkTree(p.catalog, to)
}

// pid returns the number of its current life, or 0.
func (p *process) pid() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.cmd == nil {
		return 0
	}
	return p.cmd.Process.Pid
}

func (p *process) signal(sig syscall.Signal) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.cmd != nil {
		_ = p.cmd.Process.Signal(sig) // fails only if it has ended, which start reports
	}
}

// stop ends the current life with sig, and waits for that. A machine is always killed, with all that runs on it.
func (p *process) stop(sig syscall.Signal) {
	p.mu.Lock()
	cmd, gone := p.cmd, p.gone
	p.cmd = nil
	p.mu.Unlock()
	if cmd == nil {
		return
	}
	if p.role == Machine {
		_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL)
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
