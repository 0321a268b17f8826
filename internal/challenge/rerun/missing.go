package rerun

import (
	"bytes"
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
)

// noteGone takes which part of a held job is gone for good, if any. The auditor then claims the job unserved once more,
// unless another has since the latest verdict. That makes its peers ask the provider too, and their word ends the hold.
func (m *Machine) noteGone(e *entry, o Outcome) {
	switch {
	case o.ModuleGone:
		e.input.gone = batch.JobModule
	case o.Gone:
		e.input.gone = batch.JobInput
	default:
		e.input.gone = 0
		return
	}
	if !slices.ContainsFunc(e.claims, func(c *Claim) bool { return c.Kind == batch.Unserved && c.Origin.Epoch > m.slot.Final }) {
		m.host.Accuse(batch.Unserved, &e.record)
	}
	m.vote(e)
}

// TakeMissing returns the parts of held jobs that are gone, for the slot's batch. It gives each once in an epoch.
// All auditors go in one order, so that they list the same if there are too many.
func (m *Machine) TakeMissing() (list []batch.Missing) {
	var unlisted []*entry
	for _, e := range m.queue {
		if e.held != 0 && e.input.gone != 0 && e.input.listedIn != m.slot.Epoch && m.slot.Charter.Rules().ListsMissingParts {
			unlisted = append(unlisted, e)
		}
	}
	slices.SortFunc(unlisted, func(a, b *entry) int { return bytes.Compare(a.key[:], b.key[:]) })
	for _, e := range unlisted[:min(len(unlisted), batch.MaxMissing)] {
		e.input.listedIn = m.slot.Epoch
		list = append(list, batch.Missing{Job: docket.ShortID(e.record.ID()), Part: e.input.gone})
	}
	return list
}
