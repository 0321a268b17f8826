package exam

import (
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// fetched is the parts of a provider's statement that have yet to be carried.
type fetched struct {
	epoch mesh.Epoch
	parts []batch.StatementPart
}

// Stated takes the statement that a provider's listed address has given for an epoch. It replaces any that still waits.
func (t *Tips) Stated(epoch mesh.Epoch, p mesh.ProviderID, parts []batch.StatementPart) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.stated == nil {
		t.stated = map[mesh.ProviderID]fetched{}
	}
	t.stated[p] = fetched{epoch, slices.Clone(parts)}
}

// TakeStatements hands choose the parts that wait for an epoch, by provider, and forgets those that it returns as done.
func (t *Tips) TakeStatements(epoch mesh.Epoch, choose func(waiting []batch.StatementPart) (done []batch.StatementPart)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.DeleteFunc(t.stated, func(_ mesh.ProviderID, f fetched) bool { return f.epoch < epoch || len(f.parts) == 0 })
	var waiting []batch.StatementPart
	for _, p := range slices.Sorted(maps.Keys(t.stated)) {
		if f := t.stated[p]; f.epoch == epoch {
			waiting = append(waiting, f.parts...)
		}
	}
	for _, part := range choose(waiting) {
		f := t.stated[part.Provider]
		f.parts = slices.DeleteFunc(f.parts, func(other batch.StatementPart) bool { return other.Window == part.Window })
		t.stated[part.Provider] = f
	}
}
