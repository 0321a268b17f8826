package judge

import (
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A heldPart is an input or a module that a provider must serve for its held jobs.
type heldPart struct {
	provider mesh.ProviderID
	kind     batch.JobPart
	hash     mesh.Hash
}

func partOf(rec *job.Record, kind batch.JobPart) heldPart {
	if kind == batch.JobModule {
		return heldPart{rec.Provider, kind, rec.Module}
	}
	return heldPart{rec.Provider, kind, mesh.Hash(rec.Input)}
}

// missingParts returns what providers have refused as missing or damaged to more than f auditors, and to more than
// deny that the job is unserved. No copy of a dropped item can be marked lost, so only this ends such a hold.
func (d *decider) missingParts() map[heldPart]bool {
	switch rules := d.Charter.Rules(); {
	case len(d.Prev.Holds) == 0 || !rules.HearsMissingInputs:
		return nil
	case rules.ListsMissingParts:
		return d.listedAsMissing()
	}
	// Under rules 6 auditors claim the job unserved once more, and mark their confirmations with the bit for silence.
	missing := map[heldPart]bool{}
	for _, b := range d.evidence.Ballots {
		for i := range docket.Members(b.Open) {
			if c := &b.Claims[i]; c.Kind == batch.Unserved && int(b.Silent[i]) > max(d.Charter.Roster.Faulty(), int(b.Refuters[i])) && d.Prev.Holding(c.Job) {
				missing[partOf(c.Job, batch.JobInput)] = true
			}
		}
	}
	return missing
}

// listedAsMissing is missingParts for batches that list them.
func (d *decider) listedAsMissing() map[heldPart]bool {
	listers := map[batch.Missing]map[mesh.AuditorID]bool{}
	for _, b := range d.Batches {
		for _, m := range b.Missing() {
			if listers[m] == nil {
				listers[m] = map[mesh.AuditorID]bool{}
			}
			listers[m][b.Author] = true
		}
	}
	refuters := map[mesh.Hash]int{}
	for _, b := range d.evidence.Ballots {
		for i := range docket.Members(b.Open) {
			if c := &b.Claims[i]; c.Kind == batch.Unserved && d.Prev.Holding(c.Job) {
				refuters[c.Job.ID()] = max(refuters[c.Job.ID()], int(b.Refuters[i]))
			}
		}
	}
	missing := map[heldPart]bool{}
	for _, h := range d.Prev.Holds {
		id := h.Record.ID()
		for _, kind := range [...]batch.JobPart{batch.JobInput, batch.JobModule} {
			if len(listers[batch.Missing{Job: docket.ShortID(id), Part: kind}]) > max(d.Charter.Roster.Faulty(), refuters[id]) {
				missing[partOf(&h.Record, kind)] = true
			}
		}
	}
	return missing
}
