package exam

import (
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// shutOuts is the providers that serve this auditor nothing.
type shutOuts struct {
	servedIn map[mesh.ProviderID]mesh.SlotNumber // in which an exam was last served
	found    map[mesh.ProviderID]mesh.Epoch      // after a failure in that epoch, and not yet reported
	reported map[providerEpoch]bool              // false once the provider has answered again
}

type providerEpoch struct {
	provider mesh.ProviderID
	epoch    mesh.Epoch
}

// noteServed records that a provider has just served a copy, so it has not shut the auditor out.
func (x *Examiner) noteServed(p mesh.ProviderID) {
	x.servedIn[p] = x.slotNow()
	delete(x.found, p)
}

// Passed takes a run that passed in a slot of the epoch which is being closed.
func (x *Examiner) Passed(epoch mesh.Epoch, p mesh.ProviderID) {
	x.conduct.notePass(p)
	if len(x.found) > 0 {
		delete(x.found, p)
	}
	if at := (providerEpoch{p, epoch}); len(x.reported) > 0 && x.reported[at] {
		x.reported[at] = false // or one bad moment would end its follow-ups for the epoch
	}
}

// shutsOut reports whether p has been found to serve this auditor nothing.
func (x *Examiner) shutsOut(p mesh.ProviderID) bool {
	return x.found[p] != 0 || x.reported[providerEpoch{p, x.now.Epoch}]
}

// ShutOuts returns up to limit providers to report in a batch of the epoch. It takes
// only those for which counts reports true, given the epoch of the failure that led there.
func (x *Examiner) ShutOuts(epoch mesh.Epoch, limit int, counts func(mesh.ProviderID, mesh.Epoch) bool) batch.Set {
	var providers []int
	for _, p := range slices.Sorted(maps.Keys(x.found)) {
		if at := (providerEpoch{p, epoch}); !x.reported[at] && counts(p, x.found[p]) {
			if len(providers) >= limit {
				break
			}
			providers, x.reported[at] = append(providers, int(p)), true
		}
		delete(x.found, p)
	}
	return batch.NewSet(providers)
}

func (x *Examiner) forgetShutOuts() {
	maps.DeleteFunc(x.reported, func(at providerEpoch, _ bool) bool { return at.epoch+1 < x.now.Epoch })
}
