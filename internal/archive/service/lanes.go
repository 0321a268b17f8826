package service

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/packer"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// retryEvery is how soon work that failed is tried again, if no verdict comes first.
	retryEvery = 5 * time.Minute
	// signEvery bounds both the work that a crash wastes, and the changes that auditors must take.
	signEvery = time.Minute
	// Upkeep looks at every item about once in sweepEpochs verdicts, and at no fewer than leastSweep copies in each.
	sweepEpochs = 168
	leastSweep  = 20_000
)

// A lane starts rounds of one kind. It does not wait for their copies: those stay in the
// service's set of tasks, and each round starts only what is not in that.
type lane struct {
	name string
	// next returns the round that is due by the census, or nil. With retry, one is due if there is any work. begun tells it that the round was started.
	next func(c *health.Census, retry bool) (r *place.Round, begun func())
	wake chan struct{}
	// retryAt, unless it is zero, is when work that has failed is tried again. Service.mu guards it.
	retryAt time.Time
}

// lastCopies returns the lane's next for items that are down to their last copy. A round is due for
// each item that comes to that, after each verdict, and every retryEvery.
func (s *Service) lastCopies() func(*health.Census, bool) (*place.Round, func()) {
	var tried map[mesh.ItemID]bool
	var epoch mesh.Epoch
	var began time.Time
	return func(c *health.Census, retry bool) (*place.Round, func()) {
		ids, now := c.Open(health.LastCopy), c.Judge.Health.Epoch
		if len(ids) == 0 {
			s.metrics.setTrouble("last copies", nil)
		}
		due := retry || now != epoch || time.Since(began) >= retryEvery || slices.ContainsFunc(ids, func(id mesh.ItemID) bool { return !tried[id] })
		if !due || len(ids) == 0 || time.Since(began) < s.within(0.25, signEvery) {
			return nil, nil
		}
		return &place.Round{Items: ids}, func() {
			tried, epoch, began = make(map[mesh.ItemID]bool, len(ids)), now, time.Now()
			for _, id := range ids {
				tried[id] = true
			}
		}
	}
}

// afterVerdicts returns the lane's next for all other work.
func (s *Service) afterVerdicts() func(*health.Census, bool) (*place.Round, func()) {
	var epoch, filled mesh.Epoch
	var listed mesh.ProviderID // how many providers there were in epoch filled
	return func(c *health.Census, retry bool) (*place.Round, func()) {
		now, providers := c.Judge.Health.Epoch, mesh.ProviderID(len(c.Version.Providers()))
		if now == epoch && !retry {
			return nil, nil
		}
		r, fill := &place.Round{Items: c.Open(health.Short, health.Waiting), Upkeep: true}, filled == 0 || now >= filled+place.TrialEvery
		if fill { // a provider that was just added may be meant for a move
			r.FillBelow = listed
		}
		return r, func() {
			if epoch = now; fill {
				filled, listed = now, providers
			}
		}
	}
}

func (s *Service) runLane(ctx context.Context, l *lane) {
	var rounds sync.WaitGroup
	defer rounds.Wait()
	var due time.Time // since when a round has been waiting, or zero
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.wake:
		}
		r, begun := s.nextRound(l)
		if r == nil {
			due = time.Time{}
			continue
		} else if due.IsZero() {
			due = time.Now()
		}
		if s.standby.defers(due) {
			continue
		}
		begun()
		due = time.Time{}
		// The lane waits until the round may copy, so that rounds do not pile up while the folder or the auditors are busy.
		copying := make(chan struct{})
		ready := sync.OnceFunc(func() { close(copying) })
		rounds.Go(func() {
			defer ready()
			if err := s.runRound(ctx, *r, ready); ctx.Err() == nil {
				s.noteOutcome(l, err)
			}
		})
		<-copying
	}
}

func (s *Service) nextRound(l *lane) (_ *place.Round, begun func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.census.Version == nil {
		return nil, nil
	}
	r, tell := l.next(&s.census, !l.retryAt.IsZero() && !time.Now().Before(l.retryAt))
	return r, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		tell()
		l.retryAt = time.Time{}
	}
}

// noteOutcome shows how a round has ended, and has the lane try again if it fell short.
func (s *Service) noteOutcome(l *lane, err error) {
	retryAt := time.Now()
	if !errors.Is(err, errOvertaken) {
		if s.metrics.setTrouble(l.name, err); err == nil {
			return
		}
		s.Log.Error("repair is incomplete", "work", l.name, "error", err)
		retryAt = retryAt.Add(retryEvery)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if l.retryAt.IsZero() || retryAt.Before(l.retryAt) {
		l.retryAt = retryAt
	}
}

// runRound does a round to its end. It calls ready once it has found that the folder can sign.
func (s *Service) runRound(ctx context.Context, r place.Round, ready func()) error {
	a, err := s.Open()
	if err != nil {
		return err
	}
	return s.finish(ctx, a, s.work(ctx, a, r, ready))
}

// finish ends a piece of work that gave err. If the folder was out of date, it catches up and returns errOvertaken.
func (s *Service) finish(ctx context.Context, a *archive.Archive, err error) error {
	if err = errors.Join(err, a.Close()); errors.Is(err, errOvertaken) {
		return errOvertaken
	} else if errors.Is(err, deliver.ErrStale) {
		if _, err := s.catchUp(ctx, a); err != nil {
			return err
		}
		return errOvertaken
	}
	if a.Signed {
		s.takeOver()
	}
	return err
}

// checkCurrent comes before anything is signed. It fails unless a quorum says that the
// folder is current: one from an old backup would otherwise start a rival chain.
func (s *Service) checkCurrent(ctx context.Context, a *archive.Archive) error {
	if s.Offline {
		return nil
	}
	confirmed, err := deliver.CanAdopt(ctx, a)
	for tries := 0; errors.Is(err, deliver.ErrStale) && tries < maxCatchUps; tries++ {
		if yields, err := s.catchUp(ctx, a); err != nil {
			return err
		} else if yields {
			return errOvertaken
		}
		confirmed, err = deliver.CanAdopt(ctx, a)
	}
	if err == nil && !confirmed {
		err = errors.New("too few auditors answer to tell whether this folder is current")
	}
	return err
}

// work does a round, and delivers its changes.
func (s *Service) work(ctx context.Context, a *archive.Archive, r place.Round, ready func()) error {
	if err := s.checkCurrent(ctx, a); err != nil {
		return err
	}
	err := s.copy(ctx, a, r, ready)
	if errors.Is(err, deliver.ErrStale) || ctx.Err() != nil {
		return err
	}
	if r.Upkeep {
		_, unretired := s.apply(a, nil)
		err = errors.Join(err, unretired, s.retireVanished(ctx, a), place.RecordProofs(a))
	}
	return errors.Join(err, s.submit(ctx, a)) // which also sends what a crash or an outage left unsent
}

func (s *Service) submit(ctx context.Context, a *archive.Archive) error {
	if s.Offline {
		return nil
	}
	d, err := deliver.Submit(ctx, a)
	if err == nil && !d.Enough {
		err = fmt.Errorf("change %d is signed, but too few auditors have it", d.Change)
	}
	return err
}

func (s *Service) copy(ctx context.Context, a *archive.Archive, r place.Round, ready func()) error {
	if err := a.Ready(); err != nil {
		return err
	}
	stored, err := place.StoredCopies(a)
	if err != nil {
		return err
	}
	// It stores nothing unless the catalog has no number yet, so two services cannot keep undoing each other's settings.
	if r.Policy, err = place.AdoptPolicy(a, health.Policy{Patience: s.Asked.Patience}, stored.Copies > 0); err != nil {
		return err
	}
	if r.Upkeep {
		s.mu.Lock()
		holders := slices.Clone(s.census.WholeHolders)
		s.mu.Unlock()
		if r.Items, err = appendSweep(r.Items, a.Version, holders); err != nil {
			return err
		}
	}
	codes, err := packer.ReadCodes(a)
	if err != nil {
		return err
	}
	how := s.How
	how.Made, how.Coded = s.metrics.count, codes.Coded
	how.Verdict = func() *health.Health { return s.Verdicts.LatestOrLate(a) }
	how.Listed = func() { _ = s.submit(ctx, a) } // one that fails goes with the last
	r.Tasks, r.Budget = &s.tasks, s.budgetOfVerdict()
	ready()
	got, err := place.RepairSome(ctx, a, r, how)
	if got.Copies.Count+got.Failed.Count > 0 || got.Released+got.Deferred+got.Restored > 0 {
		s.Log.Info("repaired", "epoch", s.Epoch(), "copies", got.Copies.Count, "bytes", got.Bytes, "uploaded", got.Uploaded, "released", got.Released, "left_for_later", got.Deferred)
	}
	if failed := got.Failed; failed.Count > 0 {
		err = errors.Join(err, fmt.Errorf("%d items are still short of copies, such as %s: %s", failed.Count, failed.First[0].What, failed.First[0].Why))
	}
	if stuck := got.Stuck; stuck.Count > 0 {
		err = errors.Join(err, fmt.Errorf("%d moves cannot go on, such as that of %s: %s", stuck.Count, stuck.First[0].What, stuck.First[0].Why))
	}
	return err
}

// budgetOfVerdict returns what is left of MaxBytes for the rounds that start under the newest verdict.
func (s *Service) budgetOfVerdict() *place.Budget {
	s.mu.Lock()
	defer s.mu.Unlock()
	if epoch := s.Epoch(); s.budget == nil || epoch != s.budgetEpoch {
		s.budget, s.budgetEpoch = place.NewBudget(s.How.MaxBytes), epoch
	}
	return s.budget
}

// appendSweep appends the items of some providers that are drawn at random. No verdict shows that
// an item could lie better or can spare a copy, so upkeep finds those by looking at a few in each round.
// A shard is of use there only as a trial copy, so providers that have nothing else give at most leastSweep.
func appendSweep(ids []mesh.ItemID, v *catalog.Version, holders health.WholeHolders) ([]mesh.ItemID, error) {
	enough, shards := len(ids)+max(int(v.Totals().Items/sweepEpochs), leastSweep), 0
	for _, p := range rand.Perm(len(v.Providers())) {
		before, onlyShards := len(ids), !holders.Has(mesh.ProviderID(p))
		if onlyShards && shards >= leastSweep {
			continue
		}
		err := v.HeldBy(mesh.ProviderID(p), func(held catalog.Placement) error { ids = append(ids, held.Item); return nil })
		if err != nil || len(ids) >= enough {
			return ids, err
		}
		if onlyShards {
			shards += len(ids) - before
		}
	}
	return ids, nil
}
