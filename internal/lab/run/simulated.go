package run

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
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

// crowdedHost is how many processes it takes for auditors to yield to the rest. A
// crowd or a farm stands for a thousand machines, and with one auditor's share of
// a busy host it would time only itself.
const crowdedHost = 100

// serviceSlack is the timer slack that an auditor's service has.
const serviceSlack = time.Millisecond

// castSimulated adds this machine's share of a simulated run.
func (s *supervisor) castSimulated() error {
	w := s.world
	add := func(role Role, count int, host func(int) string) {
		for i := range count {
			if s.Plan.Self == "" || s.Plan.Self == host(i) {
				s.add(role, i)
			}
		}
	}
	add(Farm, w.FarmCount(), func(i int) string { return w.Farm(i).Host })
	add(Auditor, w.Auditors, func(i int) string { return w.Peer(mesh.AuditorID(i)).Host })
	add(Crowd, w.CrowdCount(), w.CrowdHost)
	add(Witness, 1, w.CrowdHost)
	add(Archive, min(len(w.Sendings()), 1), func(int) string { return w.ArchiveHost() })
	if s.Plan.Watch {
		s.add(Outsider, 0)
	}
	if len(s.processes) == 0 {
		return fmt.Errorf("%q is not one of the hosts", s.Plan.Self)
	}
	oneCore := append([]string{"GOMAXPROCS=1"}, os.Environ()...)
	for _, p := range s.processes {
		switch {
		case p.role == Auditor:
			if p.env, p.catalog, p.slack = oneCore, s.catalogs.founding, serviceSlack; len(s.processes) > crowdedHost {
				p.args = append([]string{"nice", "-n", "10"}, p.args...)
			}
		case p.role == Witness:
			p.env, p.catalog = oneCore, s.catalogs.complete
			if joins := w.ActsOf(scenario.Join, scenario.Leave); len(joins) > 0 {
				s.tasks = append(s.tasks, func(ctx context.Context) error { return s.submitJoining(ctx, joins[0].From.Time(w.Schedule)) })
			}
		case p.role == Archive:
			p.catalog = s.catalogs.founding
		case p.role == Outsider && s.Plan.Self != "":
			p.catalog = s.catalogs.complete
		}
	}
	if s.tasks = append(s.tasks, s.logLoad, s.logOverflows); s.Plan.Self == "" { // one machine of many cannot tell, and runs until the deadline
		s.finished = s.allHaveTheLastVerdict
	}
	if s.Plan.Trace {
		s.tasks = append(s.tasks, s.traceCloses)
	}
	if s.Plan.Watch && s.Plan.Self == "" {
		s.tasks = append(s.tasks, s.gauge(4*gaugePace))
	}
	return nil
}

func (s *supervisor) allHaveTheLastVerdict() bool {
	if slices.ContainsFunc(s.processes, func(p *process) bool { return (p.role == Crowd || p.role == Witness) && p.running() }) {
		return false
	}
	for ; s.settled < len(s.processes); s.settled++ {
		p := s.processes[s.settled]
		if p.role != Auditor || !s.world.Survives(mesh.AuditorID(p.index)) {
			continue
		}
		entries, _ := record.ReadLog(filepath.Join(p.logs, p.name()+".jsonl")) // grading reports a bad log
		if !slices.ContainsFunc(entries, func(e record.Entry) bool { return e.Kind == string(auditor.Final) && e.Epoch >= s.world.LastEpoch() }) {
			return false
		}
	}
	return true
}

// submitJoining gives the change after the founding to one auditor. The others must learn of it from their peers.
func (s *supervisor) submitJoining(ctx context.Context, at time.Time) error {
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
