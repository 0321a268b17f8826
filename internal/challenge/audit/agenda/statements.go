package agenda

import (
	"cmp"
	"maps"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/rules"
)

// A copy that is skipped must not be paid for. So an auditor skips one only if it is sure that the verdict will list
// it: the last verdict has counted the statement, or a quorum has carried it, the auditor's own batch with a receipt
// among them. More than f of a quorum are honest, and the receipt shows that this auditor is in touch with the mesh.
// Under rules that keep skips, an auditor whose verdicts are late also goes on skipping what its latest does, and what was stated just after. Its batches
// say so, and the verdict lists those copies if more than f auditors' batches do.
// Skipping decides no claim, so rechecks and votes take no notice of it.

// newPartsPerAuthor bounds the parts of an epoch that an auditor remembers on one peer's word alone.
const newPartsPerAuthor = 1024

// leastCopiesInPart is what a part counts for at least, so that the bound on copies is one on parts too.
const leastCopiesInPart = 8

// heardPart is one part of a statement in one epoch.
type heardPart struct {
	carriers map[mesh.AuditorID]bool
	quorate  bool
	own      bool // the auditor has put it in a batch
	// copies are set, and receipted, once the auditor's own batch with the part has a receipt.
	receipted bool
	copies    []batch.Target
}

func (p *heardPart) sure() bool { return p.quorate && p.receipted }

// heardStatements is what the batches of one epoch have carried.
type heardStatements struct {
	parts map[string]*heardPart
	added map[mesh.AuditorID]int
	own   int // the copies that the auditor's own parts name
}

// skips is the copies that their daemons do not serve.
type skips struct {
	rules      rules.Copies
	running    mesh.Epoch
	statements map[mesh.Epoch]*heardStatements // of the epochs that are not final
	skipped    map[copyID]bool                 // in the running epoch
	skippedAt  map[mesh.ProviderID]int
}

func newSkips() skips {
	return skips{statements: map[mesh.Epoch]*heardStatements{}, skipped: map[copyID]bool{}, skippedAt: map[mesh.ProviderID]int{}}
}

func (s *skips) statementsOf(epoch mesh.Epoch) *heardStatements {
	if s.statements[epoch] == nil {
		s.statements[epoch] = &heardStatements{parts: map[string]*heardPart{}, added: map[mesh.AuditorID]int{}}
	}
	return s.statements[epoch]
}

func (h *heardStatements) part(key string) *heardPart {
	if h.parts[key] == nil {
		h.parts[key] = &heardPart{carriers: map[mesh.AuditorID]bool{}}
	}
	return h.parts[key]
}

// hearStatements counts the parts that a batch carries.
func (a *Agenda) hearStatements(roster mesh.Roster, b *batch.Batch) {
	for key := range b.Statements() {
		heard := a.statementsOf(b.Epoch)
		p := heard.parts[string(key)]
		if p == nil {
			if heard.added[b.Author] == newPartsPerAuthor {
				continue
			}
			heard.added[b.Author]++
			p = heard.part(string(key))
		}
		p.carriers[b.Author] = true
		if !p.quorate && len(p.carriers) >= roster.Quorum() {
			p.quorate = true
			a.skipIfSure(b.Epoch, p)
		}
	}
}

// MayCarry reports whether the auditor's own batch may have a part, and if so counts it towards the epoch's verdict.MaxCarried.
// No part counts without an honest carrier, so that bounds what verdicts list, and what the agenda keeps.
func (a *Agenda) MayCarry(epoch mesh.Epoch, part batch.StatementPart) bool {
	heard, key := a.statementsOf(epoch), part.Key()
	if p := heard.parts[key]; p != nil && p.own {
		return true
	}
	copies := max(part.Copies.Len(), leastCopiesInPart)
	if heard.own+copies > verdict.MaxCarried {
		return false
	}
	heard.part(key).own, heard.own = true, heard.own+copies
	return true
}

// LateVerdict returns the epoch of the latest verdict, if that is so old that only rules which keep skips let its copies be skipped.
// Otherwise it returns 0.
func (a *Agenda) LateVerdict() mesh.Epoch {
	if !a.rules.KeepsSkips || verdict.Skips(a.rules, a.settled, a.running) {
		return 0
	}
	return a.settled
}

// Receipted takes a part that the auditor's own batch has carried with a receipt, and the copies that it names.
func (a *Agenda) Receipted(epoch mesh.Epoch, part batch.StatementPart, copies []batch.Target) {
	if epoch > a.settled {
		p := a.statementsOf(epoch).part(part.Key())
		p.receipted, p.copies = true, copies
		a.skipIfSure(epoch, p)
	}
}

// Carried reports whether Receipted has been told of a part in an epoch.
func (a *Agenda) Carried(epoch mesh.Epoch, part batch.StatementPart) bool {
	p := a.statementsOf(epoch).parts[part.Key()]
	return p != nil && p.receipted
}

// Skipped reports whether a copy is not to be asked for, since its daemon has said that it does not serve it.
func (a *Agenda) Skipped(t batch.Target) bool {
	return a.skippedAt[t.Provider] > 0 && a.skipped[copyID{t.Provider, t.Item}]
}

// Gone reports whether a copy is skipped, or known to be lost.
func (a *Agenda) Gone(t batch.Target) bool { return a.Lost(t) || a.Skipped(t) }

// lasts reports whether a statement that no verdict has counted yet is still gone by. While verdicts are late,
// those of the epochs just after the latest do not run out. Later ones do, which bounds what the agenda keeps.
func (a *Agenda) lasts(stated mesh.Epoch) bool {
	return verdict.Skips(a.rules, stated, a.running) || verdict.Skips(a.rules, a.LateVerdict(), stated)
}

func (a *Agenda) skipIfSure(stated mesh.Epoch, p *heardPart) {
	if !p.sure() || stated > a.running || !a.lasts(stated) {
		return
	}
	for _, t := range p.copies {
		// While verdicts have no room for a provider's copies, only audits can show the archive which are gone.
		if a.state.Unlisted[t.Provider] == 0 {
			a.skip(copyID{t.Provider, t.Item})
		}
	}
}

func (a *Agenda) skip(c copyID) {
	if !a.skipped[c] {
		a.skipped[c], a.changed[c.provider] = true, true
		a.skippedAt[c.provider]++
	}
}

// renewSkips works them out for an epoch, from the latest verdict and what has been heard since.
func (a *Agenda) renewSkips(running mesh.Epoch) {
	a.running = running
	clear(a.skipped)
	clear(a.skippedAt)
	clear(a.remaining)
	maps.DeleteFunc(a.statements, func(epoch mesh.Epoch, _ *heardStatements) bool {
		return epoch <= a.settled || !a.lasts(epoch)
	})
	asOf := cmp.Or(a.LateVerdict(), running)
	for _, record := range a.state.Absences {
		if verdict.Skips(a.rules, record.Stated, asOf) {
			a.skip(copyID{record.Provider, record.Item})
		}
	}
	for stated, heard := range a.statements {
		for _, p := range heard.parts {
			a.skipIfSure(stated, p)
		}
	}
}
