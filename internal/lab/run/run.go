// Package run starts and supervises one machine's share of a laboratory run.
package run

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"time"

	history "github.com/auditmesh/auditmesh/history/record"
	"github.com/auditmesh/auditmesh/internal/lab/record"
	"github.com/auditmesh/auditmesh/internal/lab/rig"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// Options say what to run and where.
type Options struct {
	ScenarioFile string
	Out          string
	// Plan's Start may be zero on one machine, for "as soon as possible".
	Plan world.Plan
	// PrepareOnly stops after building the catalog, or founding a real mesh.
	PrepareOnly bool
	// CatalogRoot, if set, is what preparing printed. A machine with only providers or clients then builds no catalog.
	CatalogRoot string
	Progress    io.Writer
}

// supervisor runs some processes and tasks, and does the scenario's faults to them.
type supervisor struct {
	Options
	world    *world.World
	catalogs catalogs
	self     string // this program
	log      *record.Log
	// history is the record for the judge. Its clock times the run, since it never jumps.
	history *history.Writer
	fail    context.CancelCauseFunc

	processes []*process
	tasks     []rig.Task
	// finished, if set, reports whether the run has nothing left to wait for.
	finished func() bool
	settled  int // how many of the first processes are known to have finished
}

// Run runs this machine's processes to the end of the scenario. A machine that
// lost power rejoins by calling it again with the same options. A real scenario
// that has no other machines must run under Sandbox.
func Run(ctx context.Context, o Options) error {
	s := &supervisor{Options: o}
	if err := s.setUp(); err != nil || o.PrepareOnly {
		return err
	}
	return s.supervise(ctx)
}

func (s *supervisor) logs() string { return filepath.Join(s.Out, world.LogsDir) }

func (s *supervisor) setUp() error {
	sc, err := s.Plan.Scenario(s.ScenarioFile)
	if err != nil {
		return err
	}
	found := s.foundSimulated
	if sc.Real {
		found = s.foundReal
	}
	genesis, err := found(sc)
	if err != nil || s.PrepareOnly {
		return err
	}
	s.Plan.Start = genesis.Schedule.Start(genesis.Schedule.First)
	s.world = world.New(sc, s.Plan.Hosts, s.Plan.Start)
	if _, earlier, err := world.Load(s.Out); err != nil || !earlier.Start.Equal(s.Plan.Start) {
		if err := errors.Join(os.RemoveAll(s.logs()), os.RemoveAll(s.Plan.DataDir("")), os.MkdirAll(s.logs(), 0o755)); err != nil {
			return err
		}
	}
	text, err := os.ReadFile(s.ScenarioFile)
	return errors.Join(err, s.Plan.Save(s.Out, text), os.WriteFile(filepath.Join(s.Out, world.GenesisFile), genesis.Encode(), 0o644))
}

func (s *supervisor) supervise(ctx context.Context) error {
	ctx, s.fail = context.WithCancelCause(ctx)
	var tasks sync.WaitGroup
	defer s.stopAll()
	defer tasks.Wait()
	defer s.fail(nil)
	if err := s.cast(ctx); err != nil {
		return err
	}
	for _, p := range s.processes {
		if err := p.start(false); err != nil {
			return err
		}
	}
	for _, task := range append(s.tasks, s.timeline()...) {
		tasks.Go(func() {
			if err := task(ctx); err != nil {
				s.fail(err)
			}
		})
	}
	fmt.Fprintf(s.Progress, "started %d processes; the run ends in about %v\n",
		len(s.processes), s.world.Ends().Sub(s.history.Now()).Round(time.Second))
	for s.history.Now().Before(s.world.Deadline()) && (s.finished == nil || !s.finished()) {
		if !wait.For(ctx, 100*time.Millisecond) {
			return context.Cause(ctx)
		}
	}
	return nil
}

// cast opens the logs, and lists this machine's processes and tasks.
func (s *supervisor) cast(ctx context.Context) error {
	var errs [3]error
	name := "supervisor" + s.Plan.Self
	s.self, errs[0] = os.Executable()
	s.log, errs[1] = record.Open(s.logs(), name)
	s.history, errs[2] = history.Create(record.Dir(s.logs(), name))
	switch err := errors.Join(errs[:]...); {
	case err != nil:
		return err
	case !s.world.Real:
		return s.castSimulated()
	case s.Plan.Self == "":
		return s.castMachines()
	}
	return s.castReal(ctx)
}

// add adds a process. Unless the caller changes that, it is this program in some role, and its failure ends the run.
func (s *supervisor) add(role Role, index int) *process {
	p := &process{role: role, index: index, logs: s.logs(), data: s.Plan.DataDir(role.Name(index)), died: s.fail}
	p.args = []string{s.self, "process", string(role), strconv.Itoa(index), "--out", s.Out}
	s.processes = append(s.processes, p)
	return p
}

// stopAll stops the farms last, so that nobody sees them vanish.
func (s *supervisor) stopAll() {
	for _, farms := range []bool{false, true} {
		var wg sync.WaitGroup
		for _, p := range s.processes {
			if (p.role == Farm) == farms {
				wg.Go(func() { p.stop(syscall.SIGTERM) })
			}
		}
		wg.Wait()
	}
}
