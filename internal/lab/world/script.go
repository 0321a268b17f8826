package world

import (
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/history/record"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Describe tells the judge what a simulated run with this genesis contains.
func (w *World) Describe(g *mesh.Genesis) *record.Run {
	s := &record.Script{Begins: w.Begins(), Clients: w.Clients.Count, Farms: w.farms(), Shirking: map[int][]int{}}
	for a := range mesh.AuditorID(w.Auditors) {
		if !w.Honest(a) || slices.ContainsFunc(w.ActsBy(a), func(act *scenario.Act) bool { return act.Do == scenario.BadMemory }) {
			s.Lying = append(s.Lying, int(a))
		}
		if w.Survives(a) {
			s.Survivors = append(s.Survivors, int(a))
		}
	}
	for p := range w.Providers {
		if len(w.Conduct(mesh.ProviderID(p))) > 0 {
			s.Misbehaving = append(s.Misbehaving, p)
		}
	}
	for _, act := range w.ActsOf(scenario.Shirk) {
		for epoch := w.Schedule.First + 1; epoch <= w.LastEpoch() && act.Share() >= record.ShirkingShare; epoch++ {
			if act.Active(w.Schedule, w.Schedule.Start(epoch-1)) && act.Active(w.Schedule, w.Schedule.Start(epoch+1).Add(-time.Nanosecond)) {
				s.Shirking[int(epoch)] = append(s.Shirking[int(epoch)], w.ProvidersIn(act.Providers)...)
			}
		}
	}
	if w.Generated {
		s.Dead = w.dead()
	}
	return &record.Run{Version: record.Version, Genesis: g.Encode(), Epochs: w.Epochs, Liars: len(s.Lying), Generated: w.Generated, Script: s}
}

// dead lists, by epoch, the providers that drop every read from its start until its cutoff.
func (w *World) dead() map[int][]int {
	dead := map[int][]int{}
	for p := range mesh.ProviderID(w.Providers) {
		for epoch := w.Schedule.First; epoch <= w.LastEpoch(); epoch++ {
			if slices.ContainsFunc(w.Conduct(p), func(act *scenario.Act) bool {
				return act.Do == scenario.Drop && act.Share() == 1 && w.active(act, p, w.Schedule.Start(epoch)) && w.active(act, p, w.Schedule.Cutoff(epoch))
			}) {
				dead[int(epoch)] = append(dead[int(epoch)], int(p))
			}
		}
	}
	return dead
}
