// Package route makes an auditor's reads, each by the cheapest path that still
// stands for a client's read.
//
// An ordinary read opens a connection, as a client does. The cheap paths are a
// datagram exchange with a daemon, and a kept connection to an https provider.
// A provider that takes neither loses nothing: it is read the ordinary way. One
// that serves only them is found out, as suspicion.go describes.
package route

import (
	"context"
	crand "crypto/rand"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/datagram"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// maxKept leaves room, among 20,000 descriptors, for the reads in flight, peers and clients.
const maxKept = 6000

// Config sets up a Router.
type Config struct {
	Network  *Network
	Schedule mesh.Schedule
	// View is audit.Setup.View. If it is nil, no daemon is greeted.
	View func(epoch mesh.Epoch, seq uint64) (audit.View, error)
	// Redirect, if set, gives the address that datagrams go to in place of one that
	// passed the guard. It is to them what fetch.Config.Dial is to connections, and
	// none are sent if only that is set.
	Redirect func(netip.AddrPort) netip.AddrPort
	Log      *slog.Logger
}

// Router is an audit.Transport and an audit.Watch. Only Stats may be called on
// another goroutine than the Runner's.
type Router struct {
	config Config
	stats  struct{ datagram, kept, ordinary, unheard, spared, suspects, received, sent atomic.Uint64 }
	*state
}

// state is what Reset forgets.
type state struct {
	suspicion *suspicion
	datagrams *datagram.Reader[flight]
	kept      *fetch.Pool
	poller    fetch.Poller             // of the connections that take the place of datagrams
	connected int                      // reads under way over connections
	daemons   []daemon                 // by provider
	warmed    int                      // keeps the compiler from dropping warm's loads
	spare     []*datagram.Read[flight] // that nothing refers to, the latest last
	greeting  greeting
	slotEnd   time.Time // of the slot that is open
	polled    time.Time
	timer     *time.Timer
	workers   *workers

	mu   sync.Mutex
	done []func(answer) // what the workers have left for the Runner's goroutine
}

// answer takes the outcome of a read.
type answer = func(id audit.ReadID, outcome mesh.Outcome, data []byte)

// New returns a Router, which must be closed.
func New(config Config) *Router { return &Router{config: config, state: newState(config)} }

func newState(config Config) *state {
	var seed [32]byte
	_, _ = crand.Read(seed[:]) // never fails
	return &state{
		suspicion: newSuspicion(config.Schedule, rand.New(rand.NewChaCha8(seed))),
		datagrams: datagram.NewReader[flight](config.Network.Fetch.Sources), timer: time.NewTimer(0), workers: newWorkers(),
		kept: fetch.NewPool(maxKept, 2*config.Schedule.SlotLength()),
	}
}

// Close waits for the reads under way, whose context must have ended.
func (r *Router) Close() {
	r.workers.close()
	r.datagrams.Close()
	r.kept.CloseIdle()
}

// Reset is Close, after which the Router is as new but for its Stats.
func (r *Router) Reset() {
	r.Close()
	old := r.datagrams
	r.state = newState(r.config)
	r.datagrams.Received, r.datagrams.Sent = old.Received, old.Sent
}

// Open is told of each slot before its first challenge.
func (r *Router) Open(slot mesh.Slot, plan *challenge.Plan, failed func(mesh.ProviderID) int) {
	r.suspicion.open(slot, plan, failed)
	r.slotEnd = r.config.Schedule.SlotStart(plan.Epoch, slot+1)
	r.stats.suspects.Store(uint64(r.suspicion.count()))
	if r.suspicion.cheap && len(r.daemons) < plan.Providers() {
		r.daemons = append(r.daemons, make([]daemon, plan.Providers()-len(r.daemons))...)
	}
}

// Hear takes each batch once.
func (r *Router) Hear(b *batch.Batch) { r.suspicion.hear(b) }

// Suspects returns the reports for the batch that is being closed.
func (r *Router) Suspects() batch.Set { return r.suspicion.report() }

// Learn takes the rows of the latest verdict.
func (r *Router) Learn(rows []verdict.ProviderRow) {
	var failed []mesh.ProviderID
	for i := range rows {
		if rows[i].Standing.Failed() {
			failed = append(failed, rows[i].ID)
		}
	}
	r.suspicion.learn(failed)
}

// Begin starts reads. A recheck is always ordinary, since it asks whether clients can have a copy.
func (r *Router) Begin(ctx context.Context, reads []audit.Read) {
	now, polled := time.Now(), r.poller.Attach(ctx)
	r.warm(reads)
	for i := range reads {
		read, way := &reads[i], always
		if read.Kind != audit.Recheck && int(read.Provider) < len(r.daemons) {
			way = r.suspicion.choose(read.Provider)
		}
		if way == always {
			r.connect(ctx, *read, false, nil)
		} else if d := r.daemon(read); read.Kind != audit.Planned && read.Kind.Challenge() && now.Before(d.strained) {
			id := read.ID
			r.stats.spared.Add(1)
			r.leave(func(tell answer) { tell(id, mesh.NotAsked, nil) })
		} else if way == sample && read.Kind.Challenge() {
			r.sample(polled, *read, d)
		} else if r.expects(d) && d.pace.turns(read.Patience, r.slotEnd.Sub(now)) == 0 {
			r.connect(polled, *read, false, nil)
		} else if r.takes(d, read) {
			r.stats.datagram.Add(1)
			r.send(ctx, now, r.prepare(now, read, d), d)
		} else {
			r.connect(polled, *read, d.place.Secure, nil)
		}
	}
}

// sample makes an ordinary read in place of a cheap one. Failing it is worth a
// report only if the provider has a cheap path to hide behind.
func (r *Router) sample(ctx context.Context, read audit.Read, d *daemon) {
	if !r.expects(d) && !d.place.Secure {
		r.connect(ctx, read, false, nil)
		return
	}
	r.connect(ctx, read, false, func(outcome mesh.Outcome) bool {
		if outcome.Failed() {
			r.suspicion.sampleFailed(read.Provider)
		}
		return true
	})
}

// connect makes a read over a new connection, or a kept one, on a goroutine of its
// own. If settle is not nil it sees the outcome first, on the Runner's goroutine,
// and reports whether to pass it on.
func (r *Router) connect(ctx context.Context, read audit.Read, keep bool, settle func(mesh.Outcome) bool) {
	fetcher, count := r.fetcher(&read).Within(read.Patience), &r.stats.ordinary
	if keep {
		fetcher, count = fetcher.Keeping(r.kept), &r.stats.kept
	}
	count.Add(1)
	r.connected++
	began := time.Now()
	r.work(func() {
		data, outcome, err := fetcher.Challenge(ctx, source(read.View, read.Provider), read.Item, read.Size, read.Offset, read.Length)
		if errors.Is(err, content.ErrNoStore) {
			outcome = noStore(read.Kind)
		}
		if err != nil {
			r.config.Log.Debug("a read did not pass", "provider", read.Provider, "item", read.Item, "outcome", outcome, "error", err)
		}
		took := time.Since(began)
		r.leave(func(tell answer) {
			if outcome == mesh.Pass && read.Kind != audit.Recheck && int(read.Provider) < len(r.daemons) {
				r.daemons[read.Provider].pace.note(r.suspicion.plan.Epoch, took, true)
			}
			if r.connected--; settle == nil || settle(outcome) {
				tell(read.ID, outcome, data)
			}
		})
	})
}

func (r *Router) fetcher(read *audit.Read) *fetch.Fetcher {
	return r.config.Network.fetcher(read.View.Charter.Params.AnswerTime())
}

// work runs a job on another goroutine. If that panics, so does the next Wait.
func (r *Router) work(job func()) {
	r.workers.run(func() {
		if crash := audit.Guard(job); crash != nil {
			r.leave(func(answer) { panic(crash) })
		}
	})
}

func (r *Router) leave(work func(answer)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.done = append(r.done, work)
}

const (
	// leastPollGap keeps a Runner that is catching up from polling after every few reads.
	leastPollGap = time.Millisecond
	// longestLookGap bounds what the poller adds to each round trip of a connection.
	longestLookGap = 30 * time.Millisecond
)

// sleep reports whether the time passed before ctx ended.
func (r *Router) sleep(ctx context.Context, d time.Duration) bool {
	r.timer.Reset(d)
	select {
	case <-r.timer.C:
		return true
	case <-ctx.Done():
		return false
	}
}

// Wait sleeps, and then hands over the outcomes that have arrived. Waking for each
// would cost more than the read.
func (r *Router) Wait(ctx context.Context, d time.Duration, tell answer) {
	if d > 0 {
		end := time.Now().Add(d)
		for r.suspicion.cheap && r.connected > 0 && time.Until(end) > longestLookGap && r.sleep(ctx, longestLookGap) {
			r.poller.Look(time.Now())
		}
		if !r.sleep(ctx, time.Until(end)) {
			return
		}
	} else if runtime.Gosched(); time.Since(r.polled) < leastPollGap { // peers' messages must not queue behind challenges
		return
	}
	now := time.Now()
	r.polled = now
	r.poller.Look(now)
	r.datagrams.Poll(now, func(read *datagram.Read[flight], event datagram.Event, data []byte) {
		r.hearDatagram(ctx, now, read, event, data, tell)
	})
	r.greet(ctx, now)
	r.stats.received.Store(r.datagrams.Received)
	r.stats.sent.Store(r.datagrams.Sent)
	r.mu.Lock()
	done := r.done
	r.done = nil
	r.mu.Unlock()
	for _, work := range done {
		work(tell)
	}
}

// Stats is what a Router has done.
type Stats struct {
	// Datagram, Kept and Ordinary count the reads begun on each path.
	Datagram uint64 `json:"datagram"`
	Kept     uint64 `json:"kept"`
	Ordinary uint64 `json:"ordinary"`
	// Unheard counts the datagram reads that had to turn to a connection.
	Unheard uint64 `json:"unheard"`
	// Spared counts the make-ups and contests that were not asked, of daemons that seemed to be behind.
	Spared uint64 `json:"spared"`
	// Suspects is how many providers are suspect now.
	Suspects uint64 `json:"suspects"`
	// Received and Sent count the bytes of datagrams.
	Received uint64 `json:"-"`
	Sent     uint64 `json:"-"`
}

// Stats returns the counts so far.
func (r *Router) Stats() Stats {
	s := &r.stats
	return Stats{s.datagram.Load(), s.kept.Load(), s.ordinary.Load(), s.unheard.Load(), s.spared.Load(), s.suspects.Load(), s.received.Load(), s.sent.Load()}
}
