package run

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/auditor"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/lab/record"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// timeline returns the acts that need a hand from outside a process. Auditors
// and farms perform the others themselves.
func (s *supervisor) timeline() (steps []func(context.Context) error) {
	for _, p := range s.processes {
		for _, act := range s.world.ActsOf(scenario.Kill, scenario.Pause) {
			over := act.Until.Set() && act.Until.Time(s.world.Schedule).Before(time.Now())
			if p.role == Auditor && !over && s.world.AuditorIn(mesh.AuditorID(p.index), act.Auditors) {
				steps = append(steps, func(ctx context.Context) error { return s.afflict(ctx, p, act) })
			}
		}
		if joins := s.world.ActsOf(scenario.Join, scenario.Leave); p.role == Witness && len(joins) > 0 {
			steps = append(steps, func(ctx context.Context) error { return s.submitJoining(ctx, joins[0]) })
		}
	}
	return steps
}

// afflict kills or pauses an auditor, and brings it back if the act ends.
func (s *supervisor) afflict(ctx context.Context, p *process, act *scenario.Act) error {
	schedule, data := s.world.Schedule, s.Plan.DataDir(p.name())
	note := func(what string) { s.log.Add(record.Entry{Kind: record.Fault, Who: p.index, Note: what}) }
	backup := data + ".old"
	if act.How == scenario.OldDisk {
		// Half an epoch old, so that it lacks acknowledgements of the open epoch.
		if !wait.Until(ctx, act.From.Time(schedule).Add(-schedule.EpochLength()/2)) {
			return nil
		}
		if err := snapshot(p, data, backup); err != nil {
			return err
		}
	}
	if !wait.Until(ctx, act.From.Time(schedule)) {
		return nil
	}
	if act.Do == scenario.Pause {
		p.signal(syscall.SIGSTOP)
	} else {
		p.stop(syscall.SIGKILL)
	}
	note(string(act.Do))
	if !act.Until.Set() || !wait.Until(ctx, act.Until.Time(schedule)) {
		return nil
	}
	note("back " + act.How)
	p.signal(syscall.SIGCONT)
	var err error
	switch act.How {
	case scenario.EmptyDisk:
		err = os.RemoveAll(data)
	case scenario.OldDisk:
		err = errors.Join(os.RemoveAll(data), os.Rename(backup, data))
	}
	return errors.Join(err, s.giveCatalog(p), p.start())
}

// snapshot copies an auditor's records and verdicts while it is frozen.
func snapshot(p *process, data, to string) error {
	p.signal(syscall.SIGSTOP)
	defer p.signal(syscall.SIGCONT)
	time.Sleep(20 * time.Millisecond) // a signal takes effect only when the process is next scheduled
	errs := []error{os.RemoveAll(to)}
	for _, dir := range []string{auditor.RecordsDir, auditor.PublicDir} {
		errs = append(errs, os.CopyFS(filepath.Join(to, dir), os.DirFS(filepath.Join(data, dir))))
	}
	return errors.Join(errs...)
}

// submitJoining gives the change that adds providers and removes auditors to
// one auditor. The others must learn of it from their peers.
func (s *supervisor) submitJoining(ctx context.Context, act *scenario.Act) error {
	store, err := catalog.Open(s.catalogs.complete)
	if err != nil {
		return err
	}
	path, err := store.ChangeFile(store.Head().Seq)
	if err != nil {
		return err
	}
	change, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	at := act.From.Time(s.world.Schedule)
	for try := 0; wait.Until(ctx, at); try, at = try+1, time.Now().Add(100*time.Millisecond) {
		to := mesh.AuditorID(try % s.world.Auditors)
		if !s.world.Survives(to) {
			continue
		}
		server := remote.Server{URL: s.world.AuditorURL(to), HTTP: http.DefaultClient}
		if _, err := server.Send(ctx, http.MethodPost, layout.Changes, change); err == nil {
			break
		}
	}
	return nil
}
