package rig

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/history/format"
	"github.com/auditmesh/auditmesh/history/record"
	"github.com/auditmesh/auditmesh/history/watch"
	logs "github.com/auditmesh/auditmesh/internal/lab/record"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// What an outsider's clients do.
const (
	outsiderClients = 3
	sampledItems    = 500
	nearThink       = 100 * time.Millisecond
	farThink        = 300 * time.Millisecond
)

// Watch is the outsider. It has no part in a simulated run, and uses its mesh as any client could. Beside
// a whole mesh it records all that each auditor serves, and among separate machines as much as a large mesh allows.
func Watch(ctx context.Context, w *world.World, g *mesh.Genesis, plan world.Plan, data, logsDir string) (err error) {
	s := &Setup{World: w, Run: *w.Describe(g), product: plan.Product, dir: data}
	m := &Machine{Setup: s, Index: w.Auditors, Data: data, Logs: logsDir, think: farThink}
	s.Run.Items, s.Run.Afar = s.sampleItems(), plan.Self != ""
	s.Run.OnlyFloods = len(w.Acts) > 0 && len(w.ActsOf(scenario.Flood)) == len(w.Acts)
	if !s.Run.Afar { // separate machines may have faults that the scenario does not list
		s.Run.Troubled, m.think = s.troubled(), nearThink
	}
	if s.genesis, err = format.ParseGenesis(s.Run.Genesis); err != nil {
		return err
	}
	if err := errors.Join(os.MkdirAll(filepath.Dir(s.path(genesisFile)), 0o755), os.WriteFile(s.path(genesisFile), s.Run.Genesis, 0o644)); err != nil {
		return err
	}
	if m.log, err = record.Create(logs.Dir(logsDir, "outsider")); err != nil {
		return err
	}
	m.write(record.Event{Run: &s.Run})
	var tasks errgroup.Group
	tasks.Go(func() error { return m.recompute(ctx) })
	for range outsiderClients {
		tasks.Go(func() error { return m.useMesh(ctx) })
	}
	if s.Run.Afar {
		watch.Afar(ctx, m.log, s.genesis, &s.Run)
		return tasks.Wait()
	}
	for _, watcher := range watch.Roster(m.log, s.genesis) {
		tasks.Go(func() error { return watcher.Run(ctx, w.Epochs, func() error { return nil }) })
	}
	return tasks.Wait()
}

// sampleItems returns some small items, with the holders that the genesis gives them.
func (s *Setup) sampleItems() map[string]record.Item {
	items := map[string]record.Item{}
	for n := 0; n < s.Items && len(items) < sampledItems; n++ {
		var item record.Item
		for _, p := range s.Holders(nil, n) {
			if int(p) < s.Founders {
				item.Holders = append(item.Holders, int(p))
			}
		}
		if !s.Content.Large(n) {
			items[s.Content.ID(n).String()] = item
		}
	}
	return items
}

// troubled counts, for each epoch, the auditors that an act may keep from reporting.
func (s *Setup) troubled() map[int]int {
	counts := map[int]int{}
	for epoch := s.Schedule.First; epoch <= s.LastEpoch(); epoch++ {
		counts[int(epoch)] = 0
		for _, a := range s.ActsOf(scenario.Kill, scenario.Pause, scenario.Starve, scenario.Partition, scenario.FullDisk, scenario.Skew) {
			if (!a.From.Set() || a.From.Time(s.Schedule).Before(s.Schedule.Cutoff(epoch).Add(record.Settle))) &&
				(!a.Until.Set() || a.Until.Time(s.Schedule).Add(record.Settle).After(s.Schedule.Start(epoch))) {
				counts[int(epoch)] += len(s.AuditorsIn(a.Auditors))
			}
		}
	}
	return counts
}
