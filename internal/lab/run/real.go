package run

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	history "github.com/auditmesh/auditmesh/history/record"
	"github.com/auditmesh/auditmesh/internal/lab/rig"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// foundReal returns the genesis of a real run. Separate machines find it in the
// setup folder that was prepared for them. Otherwise it founds a mesh.
func (s *supervisor) foundReal(sc *scenario.Scenario) (*mesh.Genesis, error) {
	plan, alone := &s.Plan, s.Plan.Self == ""
	if alone {
		plan.Hosts, plan.Setup = guestHosts(sc), filepath.Join(plan.Work, "setup")
		if err := os.RemoveAll(plan.Setup); err != nil {
			return nil, err
		}
	}
	if len(plan.Hosts.Auditors) != sc.Auditors || len(plan.Hosts.Providers) != scenario.ProviderMachines || plan.Setup == "" {
		return nil, fmt.Errorf("this scenario needs %d auditors' hosts, %d providers' hosts and a setup folder", sc.Auditors, scenario.ProviderMachines)
	}
	if alone || s.PrepareOnly {
		if err := rig.Found(world.New(sc, plan.Hosts, plan.Start), *plan); err != nil {
			return nil, err
		}
	}
	return mesh.LoadGenesis(rig.GenesisFile(plan.Setup))
}

// castReal adds the daemons and tasks of one machine of a real run.
func (s *supervisor) castReal(ctx context.Context) error {
	w := s.world
	index := slices.Index(slices.Concat(w.Hosts.Auditors, w.Hosts.Providers), s.Plan.Self)
	if index < 0 {
		return fmt.Errorf("%q is not one of the hosts", s.Plan.Self)
	}
	m, err := rig.Join(w, s.Plan, index, s.logs(), s.history)
	if err != nil {
		return err
	}
	if index >= w.Auditors {
		for _, id := range m.Residents() {
			p := s.add(Provider, id)
			if p.args, err = m.Provider(ctx, id); err != nil {
				return err
			}
			p.env = m.Env()
		}
		s.tasks = m.ProviderTasks()
		return nil
	}
	p := s.add(Auditor, index)
	p.args, p.env, p.starting = m.Auditor(p.data), m.Env(), m.Launched
	p.died = func(why error) { // the run goes on, and the judge reports it
		if ctx.Err() == nil {
			m.Died(why)
		}
	}
	s.tasks = append(m.AuditorTasks(func(pulse *history.Pulse) {
		pulse.Running, pulse.Full, pulse.Starved = p.running() && !p.paused.Load(), p.full.Load(), p.starved.Load()
		pulse.Choked = slices.ContainsFunc(w.ActsBy(mesh.AuditorID(index)), func(act *scenario.Act) bool {
			return act.Do == scenario.Throttle && act.Active(w.Schedule, s.history.Now())
		})
	}), s.gauge(gaugePace))
	return os.RemoveAll(p.filler()) // a crash may have left one
}
