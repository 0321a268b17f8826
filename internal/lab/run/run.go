// Package run starts and supervises one machine's share of a laboratory run.
package run

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/auditmesh/auditmesh/internal/auditor"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/lab/record"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// crowdedHost is how many processes it takes for auditors to yield to the rest. A
// crowd or a farm stands for a thousand machines, and with one auditor's share of
// a busy host it would time only itself.
const crowdedHost = 100

// Options say what to run and where.
type Options struct {
	ScenarioFile string
	Out          string
	// Plan's Start may be zero on one machine, for "as soon as possible".
	Plan world.Plan
	// Self is this machine's name among the hosts. Empty means that it is all of them.
	Self string
	// PrepareOnly stops after building the catalog.
	PrepareOnly bool
	Progress    io.Writer
}

type supervisor struct {
	Options
	world     *world.World
	catalogs  catalogs
	log       *record.Log
	processes []*process
	settled   int // how many of the first processes are known to have finished
}

// Run runs this machine's processes to the end of the scenario. A machine that
// lost power rejoins by calling it again with the same options.
func Run(ctx context.Context, o Options) error {
	s := &supervisor{Options: o}
	if err := s.setUp(); err != nil || o.PrepareOnly {
		return err
	}
	ctx, fail := context.WithCancelCause(ctx)
	var faults sync.WaitGroup
	defer s.stopAll()
	defer faults.Wait()
	defer fail(nil)
	if err := s.startAll(fail); err != nil {
		return err
	}
	for _, step := range append(s.timeline(), s.logLoad) {
		faults.Go(func() {
			if err := step(ctx); err != nil {
				fail(err)
			}
		})
	}
	fmt.Fprintf(s.Progress, "started %d processes; the last cutoff is in %v\n",
		len(s.processes), time.Until(s.world.Schedule.Cutoff(s.world.LastEpoch())).Round(time.Second))
	for time.Now().Before(s.world.Deadline()) && !s.finished() {
		if !wait.For(ctx, 500*time.Millisecond) {
			return context.Cause(ctx)
		}
	}
	return nil
}

func (s *supervisor) setUp() error {
	sc, err := scenario.Load(s.ScenarioFile)
	if err == nil {
		err = sc.SlowDown(s.Plan.Slow)
	}
	if err != nil {
		return err
	}
	if s.Self != "" && s.Plan.Start.IsZero() && !s.PrepareOnly {
		return errors.New("separate machines need a common start time")
	}
	fmt.Fprintf(s.Progress, "preparing a catalog of %d items on %d providers\n", sc.Items, sc.Providers)
	if s.catalogs, err = prepare(world.New(sc, s.Plan.Hosts, s.Plan.Start), s.Plan.Work); err != nil || s.PrepareOnly {
		return err
	}
	if s.Plan.Start.IsZero() {
		s.Plan.Start = time.Now().Add(sc.Warmup).Truncate(time.Millisecond)
	}
	s.world = world.New(sc, s.Plan.Hosts, s.Plan.Start)
	logs := filepath.Join(s.Out, world.LogsDir)
	if _, earlier, err := world.Load(s.Out); err != nil || !earlier.Start.Equal(s.Plan.Start) {
		if err := errors.Join(os.RemoveAll(logs), os.RemoveAll(s.Plan.DataDir("")), os.MkdirAll(logs, 0o755)); err != nil {
			return err
		}
	}
	store, err := catalog.Open(s.catalogs.founding)
	if err != nil {
		return err
	}
	founding, err := store.Latest()
	if err != nil {
		return err
	}
	text, err := os.ReadFile(s.ScenarioFile)
	genesis := s.world.Genesis(founding).Encode()
	if err := errors.Join(err, s.Plan.Save(s.Out, text), os.WriteFile(filepath.Join(s.Out, world.GenesisFile), genesis, 0o644)); err != nil {
		return err
	}
	s.log, err = record.Open(logs, "supervisor"+s.Self)
	return err
}

func (s *supervisor) startAll(fail context.CancelCauseFunc) error {
	w := s.world
	add := func(role Role, count int, host func(int) string) {
		for i := range count {
			if s.Self == "" || s.Self == host(i) {
				s.processes = append(s.processes, &process{role: role, index: i, out: s.Out, fail: fail})
			}
		}
	}
	add(Farm, w.FarmCount(), func(i int) string { return w.Farm(i).Host })
	add(Auditor, w.Auditors, func(i int) string { return w.Peer(mesh.AuditorID(i)).Host })
	add(Crowd, w.CrowdCount(), w.CrowdHost)
	add(Witness, 1, w.CrowdHost)
	if len(s.processes) == 0 {
		return fmt.Errorf("%q is not one of the hosts", s.Self)
	}
	for _, p := range s.processes {
		p.yields = p.role == Auditor && len(s.processes) > crowdedHost
		if err := errors.Join(s.giveCatalog(p), p.start()); err != nil {
			return err
		}
	}
	return nil
}

// giveCatalog spares a process the download, which at full scale would fill the disk.
func (s *supervisor) giveCatalog(p *process) error {
	from := map[Role]string{Auditor: s.catalogs.founding, Witness: s.catalogs.complete}[p.role]
	to := filepath.Join(s.Plan.DataDir(p.name()), auditor.CatalogDir)
	if _, err := os.Stat(to); from == "" || err == nil {
		return nil
	}
	return linkTree(from, to)
}

// finished reports whether the whole run has nothing left to wait for. One
// machine of many cannot tell, and runs until the deadline.
func (s *supervisor) finished() bool {
	if s.Self != "" || slices.ContainsFunc(s.processes, func(p *process) bool { return (p.role == Crowd || p.role == Witness) && p.running() }) {
		return false
	}
	for ; s.settled < len(s.processes); s.settled++ {
		p := s.processes[s.settled]
		if p.role != Auditor || !s.world.Survives(mesh.AuditorID(p.index)) {
			continue
		}
		entries, _ := record.Read(filepath.Join(s.Out, world.LogsDir, p.name()+".jsonl")) // grading reports a bad log
		if !slices.ContainsFunc(entries, func(e record.Entry) bool { return e.Kind == string(auditor.Final) && e.Epoch >= s.world.LastEpoch() }) {
			return false
		}
	}
	return true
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
