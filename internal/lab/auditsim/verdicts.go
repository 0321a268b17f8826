package auditsim

import (
	"errors"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/inputs"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score"
)

// report is a signed batch, and who has it.
type report struct {
	*batch.Batch
	holders   set
	sealers   set // those that had it at cutoff
	receipted bool
}

// final is a verdict.
type final struct {
	*verdict.Table
	at    time.Duration // when it was made
	state *docket.State
	rows  []verdict.ProviderRow
}

func (w *world) latest() *final { return w.verdicts[len(w.verdicts)-1] }

func (w *world) publish(a *auditor, b *batch.Batch) {
	if b.Epoch > w.sealed {
		w.reports = append(w.reports, &report{Batch: b, holders: one(a.id)})
		a.hear(b)
		w.spread()
	}
}

// spread passes batches and verdicts to whoever is now in reach of them, and
// makes the verdicts that have a quorum.
func (w *world) spread() {
	for w.broken == nil && w.latest().Epoch < w.sealed && w.decide() {
	}
	for _, a := range w.auditors {
		peers := w.net.during(a.id, w.now, w.now).peers
		for _, other := range w.auditors {
			if peers.has(other.id) && other.known.Epoch > a.known.Epoch {
				if a.known = other.known; a.machine != nil {
					a.machine.Learn(a.known.Table, a.known.state)
				}
			}
		}
		for _, r := range w.reports {
			withheld := w.plot.withholds && w.liars.has(r.Author) && !w.liars.has(a.id) && r.Epoch > w.sealed
			if !r.holders.has(a.id) && r.holders&peers != 0 && !withheld {
				r.holders |= one(a.id)
				a.hear(r.Batch)
			}
		}
	}
	roster := w.version(w.latest().Next.Catalog.Seq).Charter().Roster
	for _, r := range w.reports {
		author := w.auditors[r.Author].machine
		if !r.receipted && r.Epoch == w.sealed+1 && author != nil && (r.holders&seats(roster)).size() >= roster.Quorum() {
			r.receipted = true
			author.Acknowledged(&r.Header)
		}
	}
}

func (w *world) seal(e mesh.Epoch) {
	for _, r := range w.reports {
		if r.Epoch == e {
			r.sealers = r.holders
		}
	}
	w.sealed = e
	w.spread()
}

// decide makes the next verdict, if some honest auditor reaches a quorum. The input
// set is what those had at cutoff.
func (w *world) decide() bool {
	last := w.latest()
	epoch, roster := last.Epoch+1, w.version(last.Next.Catalog.Seq).Charter().Roster
	var quorum set
	leader := slices.IndexFunc(w.auditors, func(a *auditor) bool {
		quorum = w.net.during(a.id, w.now, w.now).peers & seats(roster)
		return !w.liars.has(a.id) && quorum.has(a.id) && quorum.size() >= roster.Quorum()
	})
	if leader < 0 {
		return false
	}
	var batches []*batch.Batch
	w.reports = slices.DeleteFunc(w.reports, func(r *report) bool {
		void := w.Forges && w.forgery == forked && w.liars.has(r.Author)
		if r.Epoch == epoch && !void && seats(roster).has(r.Author) && (r.sealers&quorum != 0 || r.receipted) {
			batches = append(batches, r.Batch)
		}
		return r.Epoch == epoch
	})
	// A backlog adopts a change only in its first verdict, which was sealed in time.
	adopt := last.After.Catalog
	if next := int(adopt.Seq-w.Genesis.Catalog.Seq) + 1; next < len(w.versions) && last.at < w.start(epoch+1) && w.chance(0.6) {
		adopt = w.versions[next].Ref()
	}
	set := inputs.New(epoch, adopt, batches, nil)
	table, err := score.Compute(score.Input{Genesis: w.Genesis, Prev: last.Table, Set: set, Catalogs: w.Store})
	f := &final{Table: table, at: w.now}
	if err == nil {
		var rowsErr error
		f.state, err = docket.Load(table)
		f.rows, rowsErr = table.ProviderRows()
		err = errors.Join(err, rowsErr)
	}
	if err != nil {
		w.fail("scoring: %w", err)
		return false
	}
	w.verdicts, w.auditors[leader].known = append(w.verdicts, f), f
	if m := w.auditors[leader].machine; m != nil {
		m.Learn(f.Table, f.state)
	}
	w.check(f, roster, set.Batches)
	return true
}
