package audit

import (
	"context"
	"errors"
	"io/fs"
	"sync/atomic"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/challenge/rerun"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestACheatThatWithholdsInputsIsNotPaidWhileHalfAreOff(t *testing.T) {
	isPaid := func(off mesh.ProviderID) (paid bool) {
		withRig(t, 4, 5, 2, func(rig *rig) {
			r := &payroll{rig: rig}
			r.answer = func(_ int, t batch.Target) mesh.Outcome { return outcomeIf(t.Provider >= 4-off, mesh.NoAnswer) }
			r.adjust = func(_ int, c *Config) { c.FetchInput = refusing(func(*job.Record) bool { return true }) }
			r.startAll()
			r.until(1, 0.5)
			for n := range 5 {
				r.carry(r.jobOnItem(0, n, job.Digest{2}), 1)
			}
			r.verdict()
			paid = r.jobPay(0)
		})
		return paid
	}
	if isPaid(1) {
		t.Fatal("it is paid with one provider of four off")
	}
	if isPaid(2) {
		t.Error("it is paid with two providers of four off")
	}
}

func TestAHeldCheatStaysUnpaidOnceNoAuditorHasTheModule(t *testing.T) {
	pay := func(moduleLost bool) (paid int) {
		withRig(t, 4, 5, 2, func(rig *rig) {
			r := &payroll{rig: rig}
			var lost atomic.Bool
			r.adjust = func(_ int, c *Config) {
				refuse := refusing(func(*job.Record) bool { return true })
				c.FetchInput = func(ctx context.Context, v View, rec *job.Record, f *rerun.Fetch) rerun.Outcome {
					if lost.Load() {
						return rerun.Outcome{Err: rerun.ErrNoModule}
					}
					return refuse(ctx, v, rec, f)
				}
			}
			r.startAll()
			r.until(1, 0.5)
			r.carry(r.jobOnItem(0, 0, job.Digest{2}), 1)
			if r.verdict(); !isHeld(rig) {
				r.t.Fatal("the job is not held")
			}
			lost.Store(moduleLost)
			for range 2 * docket.Lifetime {
				r.verdict()
			}
			paid = r.paid[0]
		})
		return paid
	}
	const rounding = 100
	if paid := pay(false); paid > rounding {
		t.Fatalf("with the module kept, the wrong result earns %d", paid)
	}
	paid := pay(true)
	if paid > rounding {
		t.Errorf("the wrong result earns %d", paid)
	}
}

// oldJob returns a job of epoch 2 on item 0 of two, and the terms of epoch 11. In between, an item is dropped and the provider moves.
func oldJob(t *testing.T, dropped int) (*job.Record, *jobTerms) {
	items := catalogtest.Items(2, 1, 1)
	drop := []mesh.ItemID{items[dropped].ID}
	m := catalogtest.New(t, 7, catalogtest.WithJobs(catalogtest.Providers(1)), items)
	moved := m.Version.Providers()[0]
	moved.URL = "http://moved.example.org"
	headers := []verdict.Header{verdict.Origin(m.Genesis).Header}
	for e := range 10 {
		if draft, changes := map[int]catalog.Draft{3: {Drop: drop}, 4: {Providers: []catalog.Provider{moved}}}[e]; changes {
			m.Change(t, draft)
		}
		headers = append(headers, headers[e].Successor(mesh.Hash{}, m.Version.Ref(), m.Version.CharterHash()))
	}
	d := NewDesk(setup(m, 0))
	d.Learn(verdict.NewTable(headers[10], nil), new(docket.State))
	must(d.Open(11, 0))
	program := job.Program{Client: job.Tag(m.Archive.Public().Sign)}
	rec := job.Sign(catalogtest.ProviderKey(0), m.Genesis.ID(), program.On(2, 0, items[0].ID, items[0].Size), job.Digest{1})
	must(0, rec.Countersign(m.Archive, m.Genesis.ID(), 2))
	terms := d.jobTerms()
	terms.header = func(e mesh.Epoch) (*verdict.Header, error) { return &headers[e], nil }
	return &rec, &terms
}

func TestADroppedHeldInputIsSoughtAtTheNewAddress(t *testing.T) {
	address := func(dropped int) (asked, listed string) {
		rec, terms := oldJob(t, dropped)
		return must(terms.viewFor(rec)).Catalog.Providers()[0].URL, terms.term.Catalog.Providers()[0].URL
	}
	if asked, listed := address(1); asked != listed {
		t.Fatalf("with another item dropped, the input is sought at %s", asked)
	}
	asked, listed := address(0)
	if asked != listed {
		t.Errorf("the input is sought at %s, and the provider is at %s", asked, listed)
	}
}

func TestAHeldJobIsRerunOnceItsVerdictsAreGone(t *testing.T) {
	rec, terms := oldJob(t, 0)
	must(0, exacting(must(terms.viewFor(rec)), rec))
	terms.held = true
	terms.header = func(mesh.Epoch) (*verdict.Header, error) { return nil, fs.ErrNotExist }
	view, err := terms.viewFor(rec)
	if err == nil {
		err = exacting(view, rec)
	}
	if err != nil {
		t.Errorf("the re-run's error is: %v", err)
	}
}

// The record states none of these sizes, and the verdicts that had the higher limits are gone.
func TestAHeldJobsManifestOutlastsTheLimitsThatItWasOrderedUnder(t *testing.T) {
	rec, terms := oldJob(t, 1)
	rec.Features |= job.HasManifest
	terms.held = true
	terms.header = func(mesh.Epoch) (*verdict.Header, error) { return nil, fs.ErrNotExist }
	now, part := terms.term.Charter.Params, job.Part{Hash: mesh.Hash{1}, Size: job.PartBytes}
	for name, m := range map[string]job.Manifest{
		"module":       {Module: job.Part{Size: 2 * now.JobModuleBytes}},
		"quota":        {Module: part, DiskBytes: 2 * now.JobMemoryBytes},
		"mounted item": {Module: part, Files: []job.File{{Path: "a", Size: 2 * now.JobInputBytes, Item: mesh.ItemID{1}}}},
	} {
		if _, err := rec.ManifestIn(m.Encode(), now); err == nil {
			t.Fatalf("the %s is within today's limits", name)
		}
		params := must(terms.viewFor(rec)).Charter.Params
		if _, err := rec.ManifestIn(m.Encode(), params); err != nil || params.JobMillis != now.JobMillis {
			t.Errorf("the job with a large %s gets %d ms, and the error: %v", name, params.JobMillis, err)
		}
	}
}

// steadyWorld has every input. Each job gives Digest{1}, if it has so many milliseconds.
type steadyWorld struct{ needs uint64 }

func (steadyWorld) FetchInput(View, *job.Record, *rerun.Fetch) rerun.Outcome { return rerun.Outcome{} }

func (w steadyWorld) Rerun(v View, _ *job.Record) (job.Digest, error) {
	if v.Charter.Params.JobMillis < w.needs {
		return job.Digest{}, rerun.ErrEndless
	}
	return job.Digest{1}, nil
}

func TestAHeldJobWhoseKeysAreGoneCanBeFoundRightButNotWrong(t *testing.T) {
	rec, terms := oldJob(t, 1)
	terms.held = true
	terms.header = func(mesh.Epoch) (*verdict.Header, error) { return nil, fs.ErrNotExist }
	rec.ClientSignature[0]++
	rec.ProviderSignature[0]++
	for result, want := range map[job.Digest]error{{1}: nil, {2}: rerun.ErrUnproved} {
		rec.Result = result
		q := &Inquiry{task: &rerun.Task{Record: rec}, terms: *terms}
		if q.Run(steadyWorld{}); !errors.Is(q.outcome.Err, want) {
			t.Errorf("result %d gives %v, want %v", result[0], q.outcome.Err, want)
		}
	}
}

func TestACheatIsBarredByAuditorsThatNeedFourTimesTheUsualTime(t *testing.T) {
	withRig(t, 4, 5, 2, func(r *rig) {
		slow := steadyWorld{4 * r.Genesis.Charter.Params.JobMillis}
		r.adjust = func(_ int, c *Config) {
			c.Rerun = func(_ context.Context, v View, rec *job.Record) (job.Digest, error) { return slow.Rerun(v, rec) }
		}
		r.startAll()
		r.until(1, 0.5)
		for n := range 5 {
			r.carry(r.jobOnItem(0, n, job.Digest{2}), 1)
		}
		for range docket.Lifetime {
			r.verdict()
		}
		if !isBarred(r) {
			r.t.Error("it is not barred")
		}
	})
}
