package world

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Home is the providers behind one line. All of them are in one farm.
type Home struct {
	First mesh.ProviderID // names the home
	Kbit  int             // the line's rate each second, or 0 if it has no limit
}

func (w *World) indexHomes() {
	w.homes = map[mesh.ProviderID]Home{}
	for _, act := range w.ActsOf(scenario.ShareLine) {
		for machines := range slices.Chunk(w.ProvidersIn(act.Providers), act.Machines) {
			for _, p := range machines {
				w.homes[mesh.ProviderID(p)] = Home{mesh.ProviderID(machines[0]), act.Kbit}
			}
		}
	}
}

// HomeOf returns p's home. A provider that shares no line has one to itself.
func (w *World) HomeOf(p mesh.ProviderID) Home {
	if home, shared := w.homes[p]; shared {
		return home
	}
	return Home{First: p}
}
