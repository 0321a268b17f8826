// Package rebuild replaces the shards that stripes have lost, and releases those that they can spare.
//
// Packages health and plan decide both. After a survey of all stripes, a round starts a job for each that is down to
// its threshold, worst first (rebuild.go). The job chooses new holders, has a worker read K shards and compute
// the missing ones, and uploads those (job.go). The round then takes the folder, asks for the newest verdict,
// decides again, and signs (sign.go). A rebuilt shard has its old ID, so a change only adds or releases holders.
//
// Nothing is remembered on disk. A crash wastes the uploads that were not signed, and their daemons prune those once another holder serves the shard.
package rebuild

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// DefaultParallel is how many stripes a worker rebuilds at once. Each takes a temporary file for its new shards.
	DefaultParallel = 8
	// defaultSignEvery bounds the work that a crash wastes.
	defaultSignEvery = time.Minute
)

// A Rebuilder runs rounds. They may overlap: a new one takes over the stripes that an earlier one has not begun.
type Rebuilder struct {
	// Patience, unless it is 0, takes the place of the archive's: for how many epochs a holder that is away still counts.
	Patience uint32
	// Workers has the URLs of machines that do the reading and sending. This one does that if there are none, or one fails.
	Workers []string
	// Suspect, unless nil, hears of each passing provider that failed to send its shard while others sent theirs. It must be safe for concurrent use.
	Suspect func(mesh.ProviderID)

	mu     sync.Mutex
	newest *round
	busy   map[stripe.ID]bool
	load   map[string]int // jobs under way, by worker; "" is this machine
	ended  chan struct{}  // closed and replaced when a job ends or a round begins
}

// A Report says what a round did.
type Report struct {
	// Stripes counts those that got shards. Copied has the shards, and the stripes that are still short.
	Stripes int
	place.Copied
}

// AddTo adds the report to that of a repair.
func (r *Report) AddTo(all *place.Copied) {
	all.Copies.Join(r.Copies)
	all.Failed.Join(r.Failed)
	all.StruckOut.Join(r.StruckOut)
	all.Bytes, all.Uploaded, all.Released = all.Bytes+r.Bytes, all.Uploaded+r.Uploaded, all.Released+r.Released
	all.Deferred, all.Restored = all.Deferred+r.Deferred, all.Restored+r.Restored
}

// A round is the work that one survey calls for.
type round struct {
	*Rebuilder
	archive *archive.Archive // jobs do not use it, since signing reads it afresh
	dir     string
	warn    func(string)
	how     transfer.Copying
	budget  *place.Budget
	stripes *health.Stripes
	sender  *place.Sender
	report  Report

	// inherited has the stripes that earlier rounds had under way when it began. Its version may not show what they sign.
	inherited map[stripe.ID]bool

	results chan *job
	running int
	done    []*job // and not yet signed
	signed  time.Time
}

// Survey looks at every stripe of the archive's version.
func (b *Rebuilder) Survey(a *archive.Archive, h *health.Health) (health.StripeSurvey, error) {
	stripes, err := b.judge(a, h)
	if err != nil {
		return health.StripeSurvey{}, err
	}
	return stripes.Survey()
}

func (b *Rebuilder) judge(a *archive.Archive, h *health.Health) (*health.Stripes, error) {
	if h == nil {
		return nil, errors.New("there is no verdict to judge the stripes by")
	}
	stripes, err := place.Stripes(a, h)
	if err == nil && b.Patience > 0 {
		stripes.Judge = stripes.Judge.Health.Judge(health.Policy{Patience: b.Patience})
	}
	return stripes, err
}

// Round does the work that a survey has found, as far as the newest version and verdict still call for it. how.Verdict must be set.
// budget, unless nil, has what is left of how.MaxBytes. It signs what has succeeded even if ctx ends.
func (b *Rebuilder) Round(ctx context.Context, a *archive.Archive, found health.StripeSurvey, how transfer.Copying, budget *place.Budget) (_ *Report, err error) {
	r := &round{Rebuilder: b, archive: a, how: how, budget: cmp.Or(budget, place.NewBudget(how.MaxBytes)), results: make(chan *job), signed: a.Now()}
	b.supersede(r)
	if err := r.tidy(found.Untidy); err != nil || found.ToRebuild == 0 {
		return &r.report, err
	}
	if r.sender, err = place.NewSender(ctx, a, how); err != nil {
		return &r.report, err
	}
	if r.stripes, err = b.judge(a, r.sender.Health()); err != nil {
		return &r.report, err
	}
	r.dir, r.warn = a.Dir, a.Warn
	err = r.runAll(ctx, queue(found.Needs))
	r.report.StruckOut = r.sender.StruckOut()
	return &r.report, cmp.Or(err, ctx.Err())
}

// queue returns the stripes to rebuild, worst first. Those that too few holders serve go last, since each may only cost a time limit.
func queue(needs []health.StripeNeed) []health.StripeNeed {
	var readable, others []health.StripeNeed
	for _, need := range needs {
		if need.Missing > 0 && need.Served >= need.Code.K {
			readable = append(readable, need)
		} else if need.Missing > 0 {
			others = append(others, need)
		}
	}
	return append(readable, others...)
}

// runAll returns once all the jobs that it has started have ended, and are signed.
func (r *round) runAll(ctx context.Context, queue []health.StripeNeed) (err error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	defer r.sender.Watch(ctx)()
	tick := time.NewTicker(time.Second)
	defer tick.Stop()
	for {
		var ended <-chan struct{}
		if err == nil && ctx.Err() == nil {
			queue, ended, err = r.startSome(ctx, queue)
		}
		if err != nil {
			stop()
		}
		if ctx.Err() != nil {
			queue, ended = nil, nil
		}
		if len(queue) == 0 && r.running == 0 {
			return cmp.Or(err, r.sign())
		}
		select {
		case j := <-r.results:
			r.finish(j)
		case <-ended:
		case <-tick.C:
			r.sender.FollowNews()
		}
		if err == nil && r.archive.Now().Sub(r.signed) >= cmp.Or(r.how.SignEvery, defaultSignEvery) {
			err = r.signAndTell()
		}
	}
}

// startSome starts jobs while some worker has room. It returns the rest, and a channel that is closed once that may have changed.
func (r *round) startSome(ctx context.Context, queue []health.StripeNeed) (rest []health.StripeNeed, ended <-chan struct{}, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.newest != r {
		return nil, nil, nil
	}
	workers, most := r.Workers, cmp.Or(max(r.how.Parallel, 0), DefaultParallel)
	if len(workers) == 0 {
		workers = []string{""}
	}
	if r.how.DryRun {
		workers, most = workers[:1], 1 // so that the plan is repeatable
	}
	for ; len(queue) > 0; queue = queue[1:] {
		worker := slices.MinFunc(workers, func(x, y string) int { return r.load[x] - r.load[y] })
		if r.load[worker] >= most {
			break
		}
		if r.inherited[queue[0].ID] {
			continue
		}
		st, err := r.stripes.Get(queue[0].ID)
		if err != nil {
			return nil, nil, err
		} else if st == nil || st.Missing() == nil {
			continue
		}
		j := &job{round: r, Stripe: st, worker: worker}
		r.busy[st.ID], r.load[worker], r.running = true, r.load[worker]+1, r.running+1
		go func() {
			j.err = j.run(ctx)
			r.results <- j
		}()
	}
	return queue, r.ended, nil
}

// finish takes a job that has ended. Its stripe stays busy until what it did is signed.
func (r *round) finish(j *job) {
	r.running, r.done = r.running-1, append(r.done, j)
	switch {
	case errors.Is(j.err, errBudget):
		r.report.Deferred++
	case j.err != nil && !errors.Is(j.err, context.Canceled):
		r.report.Failed.Add(archive.Problem{What: "stripe " + j.ID.String(), Why: j.err.Error()})
	}
	for _, made := range j.made {
		if r.report.Uploaded += j.ID.ShardSize(); r.how.Made != nil {
			r.how.Made(j.copyOf(made))
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.load[j.worker]--
	r.wakeRounds()
}

// supersede makes a round the only one that starts jobs.
func (b *Rebuilder) supersede(r *round) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.newest = r; b.busy == nil {
		b.busy, b.load, b.ended = map[stripe.ID]bool{}, map[string]int{}, make(chan struct{})
	}
	r.inherited = maps.Clone(b.busy)
	b.wakeRounds()
}

// wakeRounds is called with the lock held.
func (b *Rebuilder) wakeRounds() {
	close(b.ended)
	b.ended = make(chan struct{})
}

func (b *Rebuilder) free(jobs []*job) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, j := range jobs {
		delete(b.busy, j.ID)
	}
}
