package load

import (
	"context"
	"errors"
	"net/http"
	"path/filepath"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/auditor"
	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/inputs"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/lab/record"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

type witness struct {
	*world.World
	charter *mesh.Charter
	client  *client.Client
	pool    *remote.Pool
	catalog *catalog.Store
}

// Witness is the outsider. It recomputes every epoch from published files, and
// logs what the verdict says beside a plain count of the honest reports.
func Witness(ctx context.Context, w *world.World, g *mesh.Genesis, dataDir string, log *record.Log) error {
	dir := filepath.Join(dataDir, auditor.CatalogDir)
	cl, err := client.New(g, client.Options{StateDir: dataDir, CatalogDir: dir, Allow: w.Hosts.Allow})
	if err != nil {
		return err
	}
	store, err := catalog.Open(dir)
	if err != nil {
		return err
	}
	t := &witness{w, g.Charter, cl, remote.New(g, remote.Options{HTTP: http.DefaultClient, RosterHTTP: http.DefaultClient}), store}
	wait.Until(ctx, w.Schedule.Start(w.Schedule.First))
	for epoch := w.Schedule.First; epoch <= w.LastEpoch() && ctx.Err() == nil; {
		entry, err := t.review(ctx, epoch)
		if err != nil {
			log.Add(record.Entry{Kind: record.Unchecked, Epoch: epoch, Note: err.Error()})
			wait.For(ctx, time.Second)
			continue
		}
		log.Add(entry)
		epoch++
	}
	return nil
}

func (t *witness) review(ctx context.Context, epoch mesh.Epoch) (entry record.Entry, err error) {
	if _, err := t.client.Next(ctx, epoch-1); err != nil {
		return entry, err
	}
	wait.For(ctx, min(t.Schedule.SlotLength(), 5*time.Second)) // let the crowds go first
	v, err := t.client.At(ctx, epoch)
	if err != nil {
		return entry, err
	}
	begun := time.Now()
	checked, err := v.Verify(ctx)
	if err != nil && !errors.Is(err, client.ErrMismatch) {
		return entry, err
	}
	r := &record.Review{Recomputed: checked.Recomputed}
	entry = record.Entry{Kind: record.Witnessed, Epoch: epoch, Hash: v.Root, Took: time.Since(begun), Review: r}
	table, err := t.pool.Table(ctx, epoch, v.Root)
	if err != nil {
		return entry, err
	}
	return entry, errors.Join(t.count(r, checked.Inputs), summarize(r, table))
}

// count tallies the input set one result at a time, sharing nothing with scoring.
func (t *witness) count(r *record.Review, set *inputs.Set) error {
	for _, b := range set.Batches {
		r.Batches = append(r.Batches, b.ID())
	}
	for _, fork := range set.Forks {
		for _, sealed := range fork.Sealed {
			r.Batches = append(r.Batches, sealed.ID)
		}
	}
	tallies := make([]record.Accusation, t.Providers)
	reporters, thorough := make([]int, t.Providers), make([]int, t.Providers)
	plans := map[uint64]*challenge.Plan{}
	for a := range mesh.AuditorID(t.Auditors) {
		slots, work, err := t.countAuditor(r, set, a, plans, tallies)
		if err != nil {
			return err
		}
		for p, w := range work {
			if w.made > 0 {
				reporters[p]++
			}
			if w.made >= w.runs*t.Slots && w.made > 0 && t.Honest(a) {
				thorough[p]++
			}
		}
		if slots == t.Slots && t.Honest(a) {
			r.Complete = append(r.Complete, a)
		}
	}
	for p, tally := range tallies {
		if tally.Provider = mesh.ProviderID(p); tally.Failures > 0 {
			r.Accused = append(r.Accused, tally)
		}
		if reporters[p] <= mesh.Faulty(t.Auditors) {
			r.Unjudged = append(r.Unjudged, tally.Provider)
		}
		if thorough[p] < mesh.Quorum(t.Auditors) {
			r.Underaudited = append(r.Underaudited, tally.Provider)
		}
	}
	return nil
}

// effort is what one auditor did for one provider. The slots after a failure count as made.
type effort struct{ runs, made int }

// countAuditor adds one auditor's results to the tallies. It returns how many
// slots the auditor reported, and its effort for each provider.
func (t *witness) countAuditor(r *record.Review, set *inputs.Set, a mesh.AuditorID, plans map[uint64]*challenge.Plan, tallies []record.Accusation) (slots int, work []effort, err error) {
	work = make([]effort, t.Providers)
	var ended []bool
	var series batch.Series
	honest := t.Honest(a)
	for slot := range mesh.Slot(t.Slots) {
		b := set.Batch(a, slot)
		if b == nil {
			continue
		}
		if plans[b.Catalog] == nil {
			version, err := t.catalog.At(b.Catalog)
			if err != nil {
				return 0, nil, err
			}
			if plans[b.Catalog], err = challenge.NewPlan(version, set.Epoch); err != nil {
				return 0, nil, err
			}
		}
		plan := plans[b.Catalog]
		if slots++; len(ended) != plan.Runs() {
			ended = make([]bool, plan.Runs())
		}
		results := series.Read(b, 0, plan.Runs())
		for p := range mesh.ProviderID(plan.Providers()) {
			work[p].runs = plan.RunsOf(p)
			for run := plan.First(p); run < plan.First(p)+plan.RunsOf(p); run++ {
				if ended[run] {
					continue
				}
				result := results[run]
				ended[run] = result.End.Failed()
				if work[p].made += result.Challenges(); ended[run] {
					work[p].made += t.Slots - 1 - int(slot)
				}
				if r.Observations += result.Challenges(); !honest {
					continue
				}
				r.Planned++
				r.Made += min(result.Challenges(), 1)
				if tallies[p].Challenges += result.Challenges(); ended[run] {
					tallies[p].Failures++
				}
			}
		}
	}
	return slots, work, nil
}

// summarize notes whom the verdict fails.
func summarize(r *record.Review, table *verdict.Table) error {
	providers, providersErr := table.ProviderRows()
	auditors, auditorsErr := table.AuditorRows()
	cases, casesErr := docket.Load(table)
	if err := errors.Join(providersErr, auditorsErr, casesErr); err != nil {
		return err
	}
	r.Runs = map[mesh.ProviderID]int{}
	for _, row := range providers {
		if row.Runs > 1 {
			r.Runs[row.ID] = int(row.Runs)
		}
		if row.Unverified {
			r.Unverified++
		} else if row.Disputed {
			r.Disputed = append(r.Disputed, row.ID)
		}
		if row.Standing.Failed() && !row.Unverified {
			r.Failed = append(r.Failed, row.ID)
		}
		if row.BarredUntil != 0 {
			r.Cheats = append(r.Cheats, row.ID)
		}
	}
	for _, row := range cases.Placements {
		if row.Lost {
			r.FailedCopies = append(r.FailedCopies, record.Copy{Provider: row.Provider, Item: row.Item})
		}
	}
	total := 0.0
	for _, row := range auditors {
		total += float64(row.Weight)
	}
	for _, row := range auditors {
		r.Trust = append(r.Trust, make([]float64, int(row.ID)-len(r.Trust))...) // for those that have left
		r.Trust = append(r.Trust, float64(row.Weight)/total)
	}
	return nil
}
