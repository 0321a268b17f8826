package audit

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// DefaultMaxInFlight allows for a third of 58,000 runs in a 30 s slot taking
	// the full 5 s to answer.
	DefaultMaxInFlight = 4096
)

// Quorum is the auditor's contact with the others on a roster. It counts towards a quorum itself.
type Quorum interface {
	// Heard returns the latest time, on the clock Now, since which a quorum has
	// been heard from. Peers must be heard about twice in each time to answer.
	Heard(mesh.Roster) time.Time
	// Call makes a roll call: every peer is asked to answer at once.
	Call()
	// Answered reports whether a quorum has answered the latest Call.
	Answered(mesh.Roster) bool
}

// Config sets up a Runner.
type Config struct {
	Setup
	// Publish stores a batch durably and then sends it. Calls come in order, one at a time.
	Publish func(*batch.Batch) error
	Quorum  Quorum
	// Probe makes one verified read within the time to answer. It gives NotAsked
	// for trouble of its own, such as a pause or a lack of sockets.
	Probe func(context.Context, View, batch.Target) ([]byte, mesh.Outcome, error)
	// Rerun runs a job again.
	Rerun func(context.Context, View, *job.Record) (job.Digest, error)
	// MaxInFlight caps the challenges that await an answer. 0 means the default.
	MaxInFlight int
	Log         *slog.Logger
	Seams
}

// Seams are points at which a laboratory can take part. All may be nil.
type Seams struct {
	// Now replaces the wall clock. It may jump.
	Now func() time.Time
	// Generate gives a read's outcome, at no cost in goroutines or catalog
	// lookups, or false to leave it to Probe. It is called concurrently, and for
	// all of a slot's challenges as that opens. Every auditor must generate for
	// the same providers, or their tickets disagree.
	Generate func(p mesh.ProviderID, at time.Time) (mesh.Outcome, bool)
	// Edit may change a slot's body before it is signed.
	Edit func(origin batch.Origin, plan *challenge.Plan, body *batch.Body)
	// Observe is told of each challenge of a run that went to Probe, before any
	// is discarded as the auditor's own trouble. It is called concurrently.
	Observe func(challenge.Observation)
}

// Runner runs slots by the clock and publishes one batch for each. Its methods
// are safe for concurrent use, and only Run blocks.
type Runner struct {
	config Config
	mesh   mesh.Hash

	mu    sync.Mutex
	inbox []func(*Desk)
	table *verdict.Table // the latest, until the desk has learnt it
	stats Stats
}

// NewRunner returns a runner. Before Run, give it the latest verdict and every
// stored batch of later epochs.
func NewRunner(config Config) *Runner {
	config.MaxInFlight = cmp.Or(config.MaxInFlight, DefaultMaxInFlight)
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	if config.Now == nil {
		config.Now = time.Now
	}
	return &Runner{config: config, mesh: config.Genesis.ID()}
}

// Hear takes each valid batch once: peers', and the auditor's own from its disk
// or from recovery. Those that the runner itself published may be left out.
func (r *Runner) Hear(b *batch.Batch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.inbox = append(r.inbox, func(d *Desk) { d.Hear(b) })
}

// Acknowledged takes the header of an own batch for which there is a receipt.
// Later batches can then be shorter.
func (r *Runner) Acknowledged(h batch.Header) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.inbox = append(r.inbox, func(d *Desk) { d.Acknowledged(&h) })
}

// Learn takes a final verdict.
func (r *Runner) Learn(t *verdict.Table) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.table == nil || t.Epoch > r.table.Epoch {
		r.table = t
	}
}

// Stats returns the counts as of a moment ago.
func (r *Runner) Stats() Stats {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.stats
}

// exchange hands the desk what has come in, and takes what callers may ask for.
func (r *Runner) exchange(d *Desk) {
	r.mu.Lock()
	inbox, table, errorsBefore := r.inbox, r.table, r.stats.Errors
	r.inbox, r.table, r.stats = nil, nil, d.stats
	r.mu.Unlock()

	if n := d.stats.Errors - errorsBefore; n > 0 {
		r.config.Log.Warn("some auditing could not be done", "times", n, "error", d.stats.LastError)
	}
	if table != nil {
		state, err := docket.Load(table)
		if d.note(err); err == nil {
			d.Learn(table, state)
		}
	}
	// A backlog must not cost a slot, but all stored batches come before the first.
	for began := r.config.Now(); len(inbox) > 0 && (d.now == nil || r.config.Now().Sub(began) < longestPause); inbox = inbox[1:] {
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
func (r *Runner) Run(ctx context.Context) {
	l := &loop{
		Config: r.config, desk: NewDesk(r.config.Setup), world: world{ctx, &r.config},
		done: make(chan func(), 1024), outbox: make(chan *batch.Batch, 4*mesh.MaxSlots),
		roll: roll{slow: map[mesh.ProviderID]bool{}},
	}
	defer l.workers.Wait()
	l.workers.Go(func() { l.publish(ctx) })
	l.desk.generate = l.Generate
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case apply := <-l.done:
			apply()
		case <-timer.C:
			began := l.Now()
			hushed := l.hushed(began)
			if !hushed {
				r.exchange(l.desk)
			}
			if !hushed || l.desk.now != nil { // nothing may be opened before the stored batches are heard
				l.step(l.Now())
			}
			pause := l.pause(began)
			timer.Reset(min(pause, began.Add(pause).Sub(l.Now())))
		}
	}
}
