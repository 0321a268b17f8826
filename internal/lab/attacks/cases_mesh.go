package attacks

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/challenge/audit/exam"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/challenge/rerun"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/inputs"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/score"
)

const (
	// caseSteps is how often in a slot an auditor is asked for its next reads.
	caseSteps = 6
	// leastPlacementsPerRun is the least that a charter may have.
	leastPlacementsPerRun = 100
	// caseReads is an auditor's budget in a slot. The providers here stand for the
	// troubled few of a full-scale mesh, whose plan has 58,000 runs.
	caseReads = 58_000 * exam.BudgetPercent / 100
)

// caseMesh is a mesh without a network. Each honest auditor is the product's
// own desk, batches are really signed, and verdicts are really computed.
// Everyone hears a slot's batches as the next slot begins.
type caseMesh struct {
	*catalogtest.Mesh
	id        mesh.Hash
	rand      *rand.Rand
	providers []*caseProvider
	honest    []*caseAuditor // the first seats; the liars have the rest
	liars     caseLiars
	vouchers  docket.Vouchers
	name      string
	progress  func(string, mesh.Epoch)

	epoch  mesh.Epoch // being played
	plan   *challenge.Plan
	tick   int // slots since the start
	heard  []*batch.Batch
	table  *verdict.Table
	state  *docket.State
	rows   []verdict.ProviderRow
	newest *catalog.Version // that verdicts adopt; Version is the one in force
	bytes  int              // of the largest epoch's batches
	slowed time.Duration    // the longest verdict computation
}

// caseAuditor is one honest auditor, and the world as it meets it.
type caseAuditor struct {
	m    *caseMesh
	seat int
	desk *audit.Desk
	rand *rand.Rand

	reads, reruns int // made by its inquiries
}

// newCaseMesh founds a mesh, with its catalog in dir.
func newCaseMesh(name string, o CaseOptions, dir string, providers []*caseProvider) (*caseMesh, error) {
	m := &caseMesh{rand: rand.New(rand.NewPCG(o.Seed, uint64(len(providers)))), providers: providers, name: name, progress: o.Progress}
	test := meshtest.New(o.Auditors)
	test.Genesis.Name = fmt.Sprintf("cases %d", o.Seed)
	test.Genesis.Charter.Params.Rules = cmp.Or(o.Rules, test.Genesis.Charter.Params.Rules)
	if o.OneRun {
		test.Genesis.Charter.Params.MinRuns = uint64(o.Auditors)
	} else if !o.Defaults { // each provider gets the runs that it would from a full roster, and so the same cap on its load
		params := &test.Genesis.Charter.Params
		params.PlacementsPerRun = max(leastPlacementsPerRun, params.PlacementsPerRun/uint64(max(1, (caseAuditors+o.Auditors/2)/o.Auditors)))
	}
	test.Genesis.Charter.Params.BatchProviders *= uint64(max(1, caseAuditors/o.Auditors)) // so fewer can carry as many jobs
	listed, items := caseCatalog(m.rand, providers)
	var err error
	if m.Mesh, err = catalogtest.Build(dir, test, listed, slices.Values(items)); err != nil {
		return nil, err
	}
	m.id, m.table, m.state = m.Genesis.ID(), verdict.Origin(m.Genesis), new(docket.State)
	m.newest = m.Version
	for seat := range o.Auditors - o.Liars {
		m.honest = append(m.honest, &caseAuditor{
			m: m, seat: seat, rand: rand.New(rand.NewPCG(m.rand.Uint64(), 0)),
			desk: audit.NewDesk(audit.Setup{
				Genesis: m.Genesis, Secrets: []*keys.Secret{m.Auditors[seat]}, Vouchers: &m.vouchers, LeastReads: caseReads,
				View: m.view,
			}),
		})
	}
	return m, nil
}

// view is audit.Setup.View.
func (m *caseMesh) view(_ mesh.Epoch, seq uint64) (audit.View, error) {
	version, err := m.Store.At(cmp.Or(seq, m.Version.Ref().Seq))
	return audit.View{Catalog: version, Charter: m.Version.Charter()}, err
}

// play runs the next epoch to its verdict. It calls before ahead of each slot.
func (m *caseMesh) play(before func(mesh.Slot)) error {
	if m.epoch++; m.progress != nil {
		m.progress(m.name, m.epoch)
	}
	var err error
	if m.Version, err = m.Store.At(m.table.Next.Catalog.Seq); err != nil {
		return err
	}
	plan, err := challenge.NewPlan(m.Version, m.epoch)
	if err != nil {
		return err
	}
	m.plan = plan
	var all []*batch.Batch
	for slot := range mesh.Slot(m.Genesis.Schedule.Slots) {
		before(slot)
		batches := make([]*batch.Batch, len(m.Auditors))
		var g errgroup.Group
		g.SetLimit(runtime.GOMAXPROCS(0))
		for seat, a := range m.honest {
			g.Go(func() (err error) {
				batches[seat], err = a.play(slot)
				return err
			})
		}
		if err := g.Wait(); err != nil {
			return err
		}
		m.lie(plan, slot, batches)
		m.heard, all = batches, append(all, batches...)
		m.tick++
	}
	return m.judge(all)
}

func (m *caseMesh) judge(batches []*batch.Batch) error {
	size := 0
	for _, b := range batches {
		size += len(b.Bytes())
	}
	set, began := inputs.New(m.epoch, m.newest.Ref(), batches, nil), time.Now()
	table, err := score.Compute(score.Input{Genesis: m.Genesis, Prev: m.table, Set: set, Catalogs: m.Store, Vouchers: &m.vouchers})
	if err != nil {
		return err
	}
	m.table, m.bytes, m.slowed = table, max(m.bytes, size), max(m.slowed, time.Since(began))
	var rowsErr error
	m.state, err = docket.Load(table)
	m.rows, rowsErr = table.ProviderRows()
	return errors.Join(err, rowsErr)
}

// play runs one slot. A verdict is learnt during the next epoch's first.
func (a *caseAuditor) play(slot mesh.Slot) (*batch.Batch, error) {
	m, d := a.m, a.desk
	for _, b := range m.heard {
		d.Hear(b)
		if b.StatementCount() > 0 && b.Author == m.Version.Charter().Roster[a.seat].ID {
			d.Acknowledged(&b.Header)
		}
	}
	sheet, err := d.Open(m.epoch, slot)
	if err != nil {
		return nil, err
	}
	start, end := m.Genesis.Schedule.SlotStart(m.epoch, slot), m.Genesis.Schedule.SlotStart(m.epoch, slot+1)
	for ask, ok := sheet.Next(end); ok; ask, ok = sheet.Next(end) {
		target := batch.Target{Provider: ask.Provider}
		p := m.providers[ask.Provider]
		if len(p.losses) > 0 {
			if target, err = sheet.Target(ask); errors.Is(err, challenge.ErrNothingToAsk) {
				continue
			} else if err != nil {
				return nil, err
			}
		}
		outcome, loss := p.answer(a, target)
		if loss != nil && ask.Attempt == 0 {
			loss.hit.CompareAndSwap(0, int64(m.tick)+1)
		}
		if sheet.Record(ask, outcome, m.plan.Ticket(sheet.Lot(ask), nil)); outcome.Failed() {
			d.Hasten(sheet, ask)
		}
	}
	d.Learn(m.table, m.state)
	for step := range time.Duration(caseSteps) {
		a.inquire(start.Add(end.Sub(start) * (step + 1) / caseSteps).Add(-1))
	}
	return d.Sign(sheet, d.Close(sheet))
}

func (a *caseAuditor) inquire(now time.Time) {
	for r, ok := a.desk.NextRead(now); ok; r, ok = a.desk.NextRead(now) {
		a.reads++
		outcome, _ := a.m.providers[r.Provider].answer(a, r.Target) // items have no bytes here
		a.desk.FinishRead(r, audit.Answer{Outcome: outcome})
	}
	for q := a.desk.NextInquiry(now); q != nil; q = a.desk.NextInquiry(now) {
		q.Run(a)
		a.desk.Finish(q)
	}
}

// FetchInput implements audit.World. Items have no bytes here.
func (*caseAuditor) FetchInput(audit.View, *job.Record, *rerun.Fetch) rerun.Outcome {
	return rerun.Outcome{}
}

// Rerun implements audit.World.
func (a *caseAuditor) Rerun(audit.View, *job.Record) (job.Digest, error) {
	a.reruns++
	return caseRightResult, nil
}

// Every job has the same right result, and the cartel agrees on one wrong one.
var caseRightResult, caseWrongResult = job.Digest{1}, job.Digest{2}

// runJob has a provider run a job, and hands the record to three auditors. A
// liar among them drops it.
func (m *caseMesh) runJob(p *caseProvider, result job.Digest) (job.Record, error) {
	j := job.Job{
		Program: job.NewProgram(m.Genesis.Charter.Archive, nil, m.Genesis.Charter.Params),
		Epoch:   m.epoch, Provider: p.id, Input: p.items[0].ID, InputSize: p.items[0].Size,
		Args: []string{fmt.Sprint(m.rand.Uint64())},
	}
	rec := job.Sign(catalogtest.ProviderKey(p.id), m.id, j, result)
	if err := rec.Countersign(m.Archive, m.id, m.epoch); err != nil {
		return rec, err
	}
	now := m.Genesis.Schedule.SlotStart(m.epoch, mesh.Slot(m.tick%m.Genesis.Schedule.Slots))
	for rank := range 3 {
		if seat := m.rand.IntN(len(m.Auditors)); seat < len(m.honest) {
			if err := m.honest[seat].desk.Records.Accept(rec, rank, m.Genesis.Charter, now); err != nil {
				return rec, err
			}
		}
	}
	if result == caseRightResult {
		m.liars.rightJob = &rec
	}
	return rec, nil
}
