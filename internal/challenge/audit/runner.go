package audit

import (
	"cmp"
	"context"
	"crypto/rand"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/challenge/link"
	"github.com/auditmesh/auditmesh/internal/challenge/rerun"
	"github.com/auditmesh/auditmesh/internal/challenge/trial"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// Pinger tests the auditor's own network.
type Pinger interface {
	link.Peers
	// Ping asks every peer to answer at once. It does not wait.
	Ping(round uint64)
	// Check makes a probe or a lookup. Calls overlap.
	Check(context.Context, link.Check) link.Result
}

// Config sets up a Runner.
type Config struct {
	Setup
	// Publish stores a batch durably and then sends it. Calls come in order, one at a time.
	Publish func(*batch.Batch) error
	Peers   Pinger
	// Transport makes the reads.
	Transport Transport
	// FetchInput adds to a job's input on disk. It may be nil if Rerun needs none.
	FetchInput func(context.Context, View, *job.Record, *rerun.Fetch) rerun.Outcome
	// Rerun runs a job again.
	Rerun func(context.Context, View, *job.Record) (job.Digest, error)
	// Header, if not nil, returns that of an earlier verdict, for re-runs. It may block.
	Header func(mesh.Epoch) (*verdict.Header, error)
	// With Setup.Trials, Alarm sends a message to every peer's HearAlarms, and Found takes
	// the changes in the auditor's findings. Neither may block. Both may keep their argument.
	Alarm func(message []byte)
	Found func(changes []bulletin.Entry)
	// TrialRates, if not nil, returns the trial.Provider.Rate of each provider that states one.
	TrialRates func(challenge.Catalog) map[mesh.ProviderID]uint32
	// SavedFindings, if not nil, returns what Findings did before a restart.
	SavedFindings func() []trial.Record
	// Trouble, if not nil, is told of each Crash, and of nil once a slot has been signed since.
	Trouble func(error)
	Log     *slog.Logger
	Seams
}

// Seams are points at which a laboratory can take part. All may be nil.
type Seams struct {
	// Now replaces the wall clock. It may jump.
	Now func() time.Time
	// Generate gives a read's outcome, at no cost in sockets or catalog lookups,
	// or false to have it really made. It is called for all of a slot's challenges
	// as that opens. Every auditor must generate for the same providers, or their
	// tickets disagree.
	Generate func(p mesh.ProviderID, at time.Time) (mesh.Outcome, bool)
	// Edit may change a slot's body before it is signed.
	Edit func(origin batch.Origin, plan *challenge.Plan, body *batch.Body)
	// Observe is told of each challenge that was really made, whether or not the
	// link lets it count.
	Observe func(challenge.Observation)
	// Home replaces trial.Provider.Home, since a laboratory has many homes on one host.
	Home func(mesh.ProviderID) uint64
}

// Runner drives a Machine by the clock, against real peers and providers. Its
// methods are safe for concurrent use, and only Run blocks.
type Runner struct {
	pinged uint64 // the last round of any Machine; only Run uses it
	config Config
	found  map[mesh.ProviderID]bool // those with a finding; only Run uses it

	mu    sync.Mutex
	inbox []func(*Desk)
	table *verdict.Table // the latest, until the desk has learnt it
	// latest and heard are what a new Machine must be told: the latest verdict, and the batches since.
	latest *verdict.Table
	heard  []*batch.Batch
	stats  Stats
	since  time.Time // of the link
	health link.Health

	alarms    map[mesh.AuditorID][]trial.Alarm // that wait for the machine
	list      bulletin.List                    // of the newest bulletin
	listIsNew bool
	records   atomic.Pointer[[]trial.Record]
}

// NewRunner returns a runner. Before Run, give it the latest verdict and every
// stored batch of later epochs.
func NewRunner(config Config) *Runner {
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	if config.Now == nil {
		config.Now = time.Now
	}
	if config.Trouble == nil {
		config.Trouble = func(error) {}
	}
	return &Runner{config: config, found: map[mesh.ProviderID]bool{}, health: link.Health{Share: 1}}
}

// Hear takes each valid batch once: peers', and the auditor's own from its disk
// or from recovery. Those that the runner itself published may be left out.
func (r *Runner) Hear(b *batch.Batch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.heard, r.inbox = append(r.heard, b), append(r.inbox, hearing(b))
}

func hearing(b *batch.Batch) func(*Desk) {
	return func(d *Desk) { d.Hear(b) }
}

func (r *Runner) post(event func(*Desk)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.inbox = append(r.inbox, event)
}

// Acknowledged takes the header of an own batch for which there is a receipt.
// Later batches can then be shorter.
func (r *Runner) Acknowledged(h batch.Header) { r.post(func(d *Desk) { d.Acknowledged(&h) }) }

// Learn takes a final verdict.
func (r *Runner) Learn(t *verdict.Table) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.latest == nil || t.Epoch > r.latest.Epoch {
		r.table, r.latest = t, t
		r.heard = slices.DeleteFunc(r.heard, func(b *batch.Batch) bool { return b.Epoch <= t.Epoch })
	}
}

// Stats returns the counts as of a moment ago.
func (r *Runner) Stats() Stats {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.stats
}

// LinkedSince is Machine.LinkedSince as of a moment ago.
func (r *Runner) LinkedSince() time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.since
}

// Health returns the state of the auditor's own network as of a moment ago.
func (r *Runner) Health() link.Health {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.health
}

// exchange hands the desk what has come in, and takes what callers may ask for.
func (r *Runner) exchange(m *Machine) {
	d := m.Desk
	r.mu.Lock()
	inbox, table, errorsBefore := r.inbox, r.table, r.stats.Errors
	r.inbox, r.table, r.stats, r.since, r.health = nil, nil, d.stats, m.LinkedSince(), m.link.Health()
	r.mu.Unlock()

	if n := d.stats.Errors - errorsBefore; n > 0 {
		r.config.Log.Warn("some auditing could not be done", "times", n, "error", d.stats.LastError)
	}
	if table != nil {
		state, err := docket.LoadShared(table)
		if d.note(err); err == nil {
			d.Learn(table, state)
		}
	}
	r.exchangeTrials(m, table)
	// A backlog must not break the link, but all stored batches come before the first.
	for began := r.config.Now(); len(inbox) > 0 && (d.now == nil || !m.closing && r.config.Now().Sub(began) < m.link.Tolerance()/2); inbox = inbox[1:] {
		inbox[0](d)
	}
	if len(inbox) > 0 {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.inbox = slices.Concat(inbox, r.inbox)
	}
}

// Run audits until ctx ends, and returns once its goroutines have. Slots that
// are open then are not signed. Call it once.
//
// After a Crash it begins again as a new process would, so the open slots count as not
// asked. It waits a slot first, which keeps the load on providers within its cap.
func (r *Runner) Run(ctx context.Context) {
	c, outbox := &r.config, make(chan *batch.Batch, 4*mesh.MaxSlots)
	for crashed := false; ; crashed = true {
		crash := r.live(ctx, outbox, crashed)
		if crash == nil {
			return
		}
		c.Log.Error("auditing crashed, and begins again in a slot; please report this", "cause", crash.Cause, "stack", string(crash.Stack))
		c.Trouble(crash)
		r.withdrawFindings()
		c.Transport.Reset()
		if r.rewind(); !wait.For(ctx, c.Genesis.Schedule.SlotLength()) {
			return
		}
	}
}

// live runs one Machine until ctx ends or any of its goroutines crashes.
func (r *Runner) live(ctx context.Context, outbox chan *batch.Batch, crashed bool) *Crash {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var workers sync.WaitGroup
	var first atomic.Pointer[Crash]
	guarded := func(work func()) {
		if crash := Guard(work); crash != nil {
			first.CompareAndSwap(nil, crash)
			stop()
		}
	}
	start := func(work func()) { workers.Go(func() { guarded(work) }) }
	start(func() { r.publish(ctx, outbox) })
	guarded(func() { r.drive(ctx, start, outbox, crashed) })
	workers.Wait()
	return first.Load()
}

// rewind replaces what waited for a Machine that has crashed with what a new one must be told.
func (r *Runner) rewind() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.table, r.inbox, r.since = r.latest, nil, time.Time{}
	r.listIsNew = true
	for _, b := range r.heard {
		r.inbox = append(r.inbox, hearing(b))
	}
}

// checksPerStep is how many results of checks one step takes. Others wait for the next.
const checksPerStep = 256

// drive steps a new Machine until ctx ends. Start runs work on another goroutine.
func (r *Runner) drive(ctx context.Context, start func(work func()), outbox chan<- *batch.Batch, crashed bool) {
	c := &r.config
	setup := c.Setup
	rand.Read(setup.Nonce[:])
	m, transport := NewMachine(setup, c.Seams), c.Transport
	m.stats = r.Stats()
	m.link.CountFrom(r.pinged)
	r.beginTrials(m)
	answer := func(id ReadID, outcome mesh.Outcome, data []byte, ways Ways) {
		m.NoteWays(id, ways)
		m.Answer(c.Now(), id, outcome, data)
	}
	checked := make(chan func(), checksPerStep)
	for ctx.Err() == nil {
		for range len(checked) {
			(<-checked)()
		}
		m.closing = r.closing(c.Now())
		if m.now == nil || !m.hushed(c.Now()) { // nothing may be opened before the stored batches are heard
			r.exchange(m)
		}
		now := c.Now()
		effects := m.Step(now, c.Peers)
		if effects.Ping != 0 {
			r.pinged = effects.Ping
			c.Peers.Ping(effects.Ping)
		}
		for _, check := range effects.Checks {
			start(func() {
				result := c.Peers.Check(ctx, check)
				select {
				case checked <- func() { m.Checked(check, result) }:
				case <-ctx.Done():
				}
			})
		}
		transport.Begin(ctx, effects.Reads)
		r.announce(effects)
		for _, q := range effects.Jobs {
			start(func() {
				q.terms.header = c.Header
				q.Run(rerunner{ctx, c})
				r.post(func(d *Desk) { d.Finish(q) })
			})
		}
		for _, b := range effects.Batches {
			select {
			case outbox <- b:
			default:
				c.Log.Error("dropping a batch: earlier ones are still not stored", "epoch", b.Epoch, "slot", b.Slot)
			}
		}
		if crashed && len(effects.Batches) > 0 {
			crashed = false
			c.Trouble(nil)
		}
		for _, warning := range effects.Warnings {
			c.Log.Warn(warning.Error())
		}
		// The first bound holds if the clock has gone back.
		transport.Wait(ctx, min(effects.Wake.Sub(now), effects.Wake.Sub(c.Now())), answer)
	}
}

// publish keeps a slow disk from delaying challenges.
func (r *Runner) publish(ctx context.Context, outbox <-chan *batch.Batch) {
	for {
		select {
		case <-ctx.Done():
			return
		case b := <-outbox:
			if err := r.config.Publish(b); err == nil {
				r.Hear(b)
			} else if ctx.Err() == nil {
				r.config.Log.Error("could not publish a batch", "epoch", b.Epoch, "slot", b.Slot, "error", err)
			}
		}
	}
}

// rerunner is the World of a Runner's jobs.
type rerunner struct {
	ctx    context.Context // that of Run
	config *Config
}

func (w rerunner) FetchInput(view View, rec *job.Record, order *rerun.Fetch) rerun.Outcome {
	if w.config.FetchInput == nil {
		return rerun.Outcome{}
	}
	return w.config.FetchInput(w.ctx, view, rec, order)
}

func (w rerunner) Rerun(view View, rec *job.Record) (job.Digest, error) {
	return w.config.Rerun(w.ctx, view, rec)
}
