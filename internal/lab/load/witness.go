package load

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/history/format"
	history "github.com/auditmesh/auditmesh/history/record"
	"github.com/auditmesh/auditmesh/history/watch"
	"github.com/auditmesh/auditmesh/internal/auditor"
	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/lab/record"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// sourceTime is how long one auditor may take to give an epoch's files, or with long epochs up to a minute.
const sourceTime = 15 * time.Second

type witness struct {
	*world.World
	lying   []int
	client  *client.Client
	catalog *catalog.Store
	// sources are the honest auditors, in the order in which to ask them.
	sources []*watch.Watcher
	last    *format.Table // of the epoch before
}

// Witness has the client recompute every epoch from published files. It also
// records those for the judge, whose code reads them, and logs what they say.
func Witness(ctx context.Context, w *world.World, g *mesh.Genesis, dataDir, logs string, log *record.Log) error {
	dir, run := filepath.Join(dataDir, auditor.CatalogDir), w.Describe(g)
	cl, clientErr := client.New(g, client.Options{StateDir: dataDir, CatalogDir: dir, Allow: w.Hosts.Allow})
	store, storeErr := catalog.Open(dir)
	genesis, genesisErr := format.ParseGenesis(run.Genesis)
	writer, writerErr := history.Create(record.Dir(logs, "witness"))
	if err := errors.Join(clientErr, storeErr, genesisErr, writerErr); err != nil {
		return err
	}
	writer.Write(history.Event{Machine: -1, Run: run})
	t := &witness{w, run.Script.Lying, cl, store, watch.Roster(writer, genesis), nil}
	if len(run.Script.Survivors) > 0 {
		t.sources = slices.DeleteFunc(t.sources, func(source *watch.Watcher) bool { return !w.Survives(mesh.AuditorID(source.Seat)) })
	}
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
	entry = record.Entry{Kind: record.Witnessed, Epoch: epoch, Hash: v.Root, Took: time.Since(begun), Review: &record.Review{Recomputed: checked.Recomputed}}
	files, err := t.fetch(ctx, epoch)
	if err != nil {
		return entry, err
	}
	if err := t.addPlans(files); err != nil {
		return entry, err
	}
	files.Abstract(t.last, t.lying)
	files.Record()
	t.last = files.Table
	t.sumInputs(entry.Review, files)
	return entry, sumTable(entry.Review, files.Table)
}

// fetch returns an epoch's files from the first source that gives them in time.
func (t *witness) fetch(ctx context.Context, epoch mesh.Epoch) (files *watch.Verdict, err error) {
	for range t.sources {
		limited, cancel := context.WithTimeout(ctx, max(sourceTime, min(t.Epoch/3, time.Minute)))
		files, err = t.sources[0].Verdict(limited, int(epoch))
		if cancel(); err == nil {
			break
		}
		t.sources = append(t.sources[1:], t.sources[0])
	}
	return files, err
}

// addPlans tells the judge how batches under another catalog version than the table's number their runs.
func (t *witness) addPlans(files *watch.Verdict) error {
	plans := map[int][]int{}
	for _, b := range files.Inputs.Batches {
		if b.Catalog == files.Plan || plans[b.Catalog] != nil {
			continue
		}
		version, err := t.catalog.At(uint64(b.Catalog))
		if err != nil {
			return err
		}
		plan, err := challenge.NewPlan(version, mesh.Epoch(files.Epoch))
		if err != nil {
			return err
		}
		for p := range mesh.ProviderID(plan.Providers()) {
			plans[b.Catalog] = append(plans[b.Catalog], plan.RunsOf(p))
		}
	}
	files.Inputs.Plans = plans
	return nil
}

func (t *witness) sumInputs(r *record.Review, files *watch.Verdict) {
	slots := map[int]int{}
	for _, b := range files.Inputs.Batches {
		r.Batches = append(r.Batches, mesh.Hash(b.ID))
		a := mesh.AuditorID(files.Roster[b.Seat].ID)
		if slots[b.Seat]++; slots[b.Seat] == t.Slots && t.Honest(a) {
			r.Complete = append(r.Complete, a)
		}
	}
	for _, sealed := range files.Inputs.Forks {
		for _, id := range sealed {
			r.Batches = append(r.Batches, mesh.Hash(id))
		}
	}
	for p, read := range files.Inputs.Readings {
		r.Observations, r.Made, r.Planned = r.Observations+read.Challenges(), r.Made+read.Honest.Made, r.Planned+read.Honest.Due
		if failures := read.Honest.Failures(); failures > 0 {
			r.Accused = append(r.Accused, record.Accusation{Provider: mesh.ProviderID(p), Challenges: read.Honest.Challenges(), Failures: failures})
		}
	}
}

// sumTable notes whom the verdict fails.
func sumTable(r *record.Review, table *format.Table) error {
	r.Runs = map[mesh.ProviderID]int{}
	for _, row := range table.Providers {
		id := mesh.ProviderID(row.ID)
		if row.Runs > 1 {
			r.Runs[id] = row.Runs
		}
		if row.Unverified && row.Runs > 0 {
			r.Unverified++
		} else if row.Disputed && !row.Unverified {
			r.Disputed = append(r.Disputed, id)
		}
		if row.Failed() && !row.Unverified {
			r.Failed = append(r.Failed, id)
		}
		if row.BarredUntil != 0 {
			r.Cheats = append(r.Cheats, id)
		}
	}
	for held, lost := range table.Lost {
		c := record.Copy{Provider: mesh.ProviderID(held.Provider)}
		if err := c.Item.UnmarshalText([]byte(held.Item)); err != nil {
			return err
		} else if lost {
			r.FailedCopies = append(r.FailedCopies, c)
		}
	}
	total := 0.0
	for _, row := range table.Auditors {
		total += float64(row.Weight)
	}
	for _, row := range table.Auditors {
		r.Trust = append(r.Trust, make([]float64, row.ID-len(r.Trust))...) // for those that have left
		r.Trust = append(r.Trust, float64(row.Weight)/total)
	}
	return nil
}
