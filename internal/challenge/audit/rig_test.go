package audit

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/audit/exam"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/challenge/link"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/inputs"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/job/carry"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/score"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

func setup(m *catalogtest.Mesh, seat int) Setup {
	return Setup{
		Records: carry.New(m.Genesis.Schedule), Tips: new(exam.Tips),
		Genesis: m.Genesis, Secrets: []*keys.Secret{m.Auditors[seat]},
		View: func(_ mesh.Epoch, seq uint64) (View, error) {
			if seq == 0 {
				return View{Catalog: m.Version, Charter: m.Genesis.Charter}, nil
			}
			v, err := m.Store.At(seq)
			return View{Catalog: v, Charter: m.Genesis.Charter}, err
		},
	}
}

// rig is a mesh of runners in virtual time, with the shortest epochs in use:
// 5 s, and 200 ms to answer. Batches reach everyone at once.
type rig struct {
	rigged
	adopts mesh.CatalogRef // if set, what the next verdicts adopt

	t        *testing.T
	schedule mesh.Schedule
	// refusing has reads that get no answer end at once.
	refusing bool
	// answer decides each read. Silence takes the whole time to answer.
	answer    func(seat int, t batch.Target) mesh.Outcome
	adjust    func(seat int, c *Config)
	inputSize uint64       // that jobOnItem states
	offset    atomic.Int64 // of every clock
	cut       atomic.Bool  // too few peers are in reach
	held      atomic.Bool  // peers wait for the archive's word, and give no receipts

	mu        sync.Mutex
	runners   []*Runner
	stops     []func()
	published map[batch.Origin]*batch.Batch
	table     *verdict.Table
	state     *docket.State
	rows      []verdict.ProviderRow
}

const (
	rigAnswer   = 200 * time.Millisecond
	rigAuditors = 7
)

// withRig runs a test of 7 auditors, whose epoch 1 begins a second from now.
func withRig(t *testing.T, providers, itemsEach int, runs uint64, test func(*rig)) {
	onRig(t, rigMesh(t, providers, itemsEach, runs), test)
}

// rigged is a rig's mesh and its items.
type rigged struct {
	*catalogtest.Mesh
	items []catalog.Item // item i is with provider i%providers
}

func rigMesh(t *testing.T, providers, itemsEach int, runs uint64) rigged {
	return rigMeshUnder(t, mesh.DefaultParams().Rules, providers, itemsEach, runs)
}

func rigMeshUnder(t *testing.T, rules uint64, providers, itemsEach int, runs uint64, edits ...func(*mesh.Genesis)) rigged {
	m := meshtest.New(7)
	m.Genesis.Charter.Params.Rules = rules
	m.Genesis.Schedule = mesh.NewSchedule(time.Date(2000, 1, 1, 0, 0, 1, 0, time.UTC), 5*time.Second)
	params := &m.Genesis.Charter.Params
	params.AnswerMillis, params.MinRuns, params.RerunPercent = uint64(rigAnswer.Milliseconds()), 7*runs, 100
	for _, edit := range edits {
		edit(m.Genesis)
	}
	items := catalogtest.Items(providers*itemsEach, providers, 1)
	return rigged{catalogtest.Found(t, m, catalogtest.WithJobs(catalogtest.Providers(providers)), items), items}
}

func onRig(t *testing.T, m rigged, test func(*rig)) {
	bubble.Test(t, func(t *testing.T) {
		r := &rig{
			rigged: m, t: t, schedule: m.Genesis.Schedule, table: verdict.Origin(m.Genesis),
			runners: make([]*Runner, 7), stops: make([]func(), 7), published: map[batch.Origin]*batch.Batch{},
			answer: func(int, batch.Target) mesh.Outcome { return mesh.Pass }, adjust: func(int, *Config) {},
		}
		defer func() {
			for seat := range r.stops {
				r.stop(seat)
			}
		}()
		test(r)
	})
}

func (r *rig) now() time.Time { return time.Now().Add(time.Duration(r.offset.Load())) }

func (r *rig) startAll() {
	for seat := range r.runners {
		r.start(seat)
	}
}

func (r *rig) config(seat int) Config {
	config := Config{
		Setup: setup(r.Mesh, seat), Publish: r.publish, Peers: &rigPeers{cut: r.cut.Load, roundTrip: 20 * time.Millisecond}, Seams: Seams{Now: r.now},
		Transport: probing(func(_ context.Context, _ View, t batch.Target) ([]byte, mesh.Outcome, error) {
			outcome := r.answer(seat, t)
			if outcome == mesh.NoAnswer && !r.refusing {
				time.Sleep(rigAnswer)
			}
			return binary.AppendUvarint(t.Item[:], t.Offset), outcome, nil
		}),
		Rerun: func(context.Context, View, *job.Record) (job.Digest, error) { return job.Digest{1}, nil },
	}
	r.adjust(seat, &config)
	return config
}

// start starts an auditor, with all that its disk would hold.
func (r *rig) start(seat int) {
	runner := NewRunner(r.config(seat))
	r.mu.Lock()
	defer r.mu.Unlock()
	runner.Learn(r.table)
	for _, b := range r.published {
		runner.Hear(b)
	}
	r.runners[seat], r.stops[seat] = runner, start(runner)
}

func (r *rig) stop(seat int) {
	if r.stops[seat] != nil {
		r.stops[seat]()
	}
}

// rigPeers answer pings as over TCP: one that is sent during a cut arrives as that ends.
type rigPeers struct {
	cut       func() bool
	roundTrip time.Duration
	check     func(link.Check) link.Result // if nil, all pass

	sent []time.Time     // of the rounds that have not been answered
	took []time.Duration // by each that has
}

func (p *rigPeers) Ping(uint64) { p.sent = append(p.sent, time.Now()) }

func (p *rigPeers) Answers(round uint64, within time.Duration, roster mesh.Roster) int {
	for len(p.sent) > 0 && !p.cut() && time.Since(p.sent[0]) >= p.roundTrip {
		p.sent, p.took = p.sent[1:], append(p.took, time.Since(p.sent[0]))
	}
	// Seat 0 stands for the auditor itself. During a cut, one peer too few answers.
	last := mesh.AuditorID(rigAuditors - 1)
	if uint64(len(p.took)) < round || p.took[round-1] > within {
		last = mesh.AuditorID(mesh.LinkSize(rigAuditors) - 2)
	}
	return seatsIn(roster, 1, last)
}

func (p *rigPeers) Check(_ context.Context, c link.Check) link.Result {
	if p.check == nil {
		return link.Passed
	}
	return p.check(c)
}

// seatsIn counts the auditors with IDs from first to last.
func seatsIn(roster mesh.Roster, first, last mesh.AuditorID) (count int) {
	for i := range roster {
		if id := roster[i].ID; id >= first && id <= last {
			count++
		}
	}
	return count
}

func never() bool { return false }

func (r *rig) publish(b *batch.Batch) error {
	scope := batch.Scope{Mesh: r.Genesis.ID(), Slots: r.schedule.Slots, Charter: r.Genesis.Charter}
	if _, err := scope.Open(b.Bytes()); err != nil {
		r.t.Errorf("published an invalid batch: %v", err)
	}
	if r.offset.Load() == 0 && r.now().After(r.schedule.Cutoff(b.Epoch).Add(-r.schedule.Grace()/2)) {
		r.t.Errorf("%+v was signed too late to be acknowledged", b.Origin())
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.published[b.Origin()] != nil {
		r.t.Errorf("%+v was signed twice", b.Origin())
	}
	r.published[b.Origin()] = b
	for _, runner := range r.runners {
		if runner != nil {
			runner.Hear(b)
		}
	}
	if !r.cut.Load() && !r.held.Load() {
		r.runners[b.Author].Acknowledged(b.Header)
	}
	return nil
}

// at returns a time in an epoch, in slots from its start.
func (r *rig) at(epoch mesh.Epoch, slots float64) time.Time {
	return r.schedule.Start(epoch).Add(time.Duration(slots * float64(r.schedule.SlotLength())))
}

func (r *rig) until(epoch mesh.Epoch, slots float64) { time.Sleep(r.at(epoch, slots).Sub(r.now())) }

func (r *rig) batches(keep func(*batch.Batch) bool) (kept []*batch.Batch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, b := range r.published {
		if keep(b) {
			kept = append(kept, b)
		}
	}
	slices.SortFunc(kept, func(a, b *batch.Batch) int { return a.Origin().Compare(b.Origin()) })
	return kept
}

// verdict waits for the next epoch's cutoff, and gives everyone its verdict.
func (r *rig) verdict() {
	r.t.Helper()
	r.verdictWith(nil)
}

// verdictWith is verdict for an epoch in which some auditors forked.
func (r *rig) verdictWith(forks []inputs.Fork) {
	r.t.Helper()
	epoch := r.table.Epoch + 1
	time.Sleep(r.schedule.Cutoff(epoch).Sub(r.now()))
	set := inputs.New(epoch, cmp.Or(r.adopts, r.Genesis.Catalog), r.batches(func(b *batch.Batch) bool { return b.Epoch == epoch }), forks)
	table, err := score.Compute(score.Input{Genesis: r.Genesis, Prev: r.table, Set: set, Catalogs: r.Store})
	if err == nil {
		r.rows, err = table.ProviderRows()
	}
	if err == nil {
		r.state, err = docket.Load(table)
	}
	if err != nil {
		r.t.Fatal(err)
	}
	r.table = table
	for _, runner := range r.runners {
		if runner != nil {
			runner.Learn(table)
		}
	}
}

// expectFailed checks that exactly these providers fail, and all others pass.
func (r *rig) expectFailed(failed ...mesh.ProviderID) {
	r.t.Helper()
	for _, row := range r.rows {
		if bad := slices.Contains(failed, row.ID); row.Standing.Failed() != bad || row.Standing.Passes() == bad {
			r.t.Errorf("verdict %d: provider %d is %v", r.table.Epoch, row.ID, row.Standing)
		}
	}
}

// expectNoFailures checks that no batch of an epoch reports a failure.
func (r *rig) expectNoFailures(epoch mesh.Epoch) {
	r.t.Helper()
	plan := must(challenge.NewPlan(r.Version, epoch))
	for seat := range r.runners {
		for run := range plan.Runs() {
			if _, failures := r.reported(seat, epoch, run); failures > 0 {
				r.t.Fatalf("auditor %d reported a failure of provider %d", seat, plan.Provider(run))
			}
		}
	}
}

// reported sums what a seat's batches of an epoch say of a run.
func (r *rig) reported(seat int, epoch mesh.Epoch, run int) (passes, failures int) {
	var series batch.Series
	for _, b := range r.batches(func(b *batch.Batch) bool { return b.Epoch == epoch && int(b.Author) == seat }) {
		result := series.Read(b, run, 1)[0]
		passes, failures = passes+int(result.Passes), failures+result.Challenges()-int(result.Passes)
	}
	return passes, failures
}

func outcomeIf(failing bool, outcome mesh.Outcome) mesh.Outcome {
	if failing {
		return outcome
	}
	return mesh.Pass
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
