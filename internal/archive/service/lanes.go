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
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// retryEvery is how soon work that failed is tried again, if no verdict comes first.
	retryEvery = 5 * time.Minute
	// signEvery bounds both the work that a crash wastes, and the changes that auditors must take.
	signEvery = time.Minute
	// After roundTime a round starts no more copies, so that the next can put newer trouble first.
	roundTime = time.Hour
	// Upkeep looks at every item about once in sweepEpochs verdicts, and at no fewer than leastSweep copies in each.
	sweepEpochs = 168
	leastSweep  = 20_000
)

// A lane works on one round at a time.
type lane struct {
	name string
	// next returns the round that is due by the census, or nil. done tells it that the round was tried.
	next func(*health.Census) (r *place.Round, done func(failure error))
	wake chan struct{}
}

// lastCopies returns the lane's next for items that are down to their last copy. Each is tried
// once, until the next verdict or retry.
func (s *Service) lastCopies() func(*health.Census) (*place.Round, func(error)) {
	var tried map[mesh.ItemID]bool
	var epoch mesh.Epoch
	var cleared, began time.Time
	return func(c *health.Census) (*place.Round, func(error)) {
		if now := c.Judge.Health.Epoch; now != epoch || time.Since(cleared) >= retryEvery {
			tried, epoch, cleared = map[mesh.ItemID]bool{}, now, time.Now()
		}
		ids := c.Open(health.LastCopy)
		if len(ids) == 0 {
			s.metrics.setTrouble("last copies", nil)
		}
		ids = slices.DeleteFunc(ids, func(id mesh.ItemID) bool { return tried[id] })
		if len(ids) == 0 || time.Since(began) < s.within(0.25, signEvery) {
			return nil, nil
		}
		now := time.Now()
		return &place.Round{Items: ids}, func(error) {
			began = now
			for _, id := range ids {
				tried[id] = true
			}
		}
	}
}

// afterVerdicts returns the lane's next for all other work.
func (s *Service) afterVerdicts() func(*health.Census) (*place.Round, func(error)) {
	var epoch, filled mesh.Epoch
	var failed time.Time
	var listed mesh.ProviderID // how many providers there were in epoch filled
	return func(c *health.Census) (*place.Round, func(error)) {
		now, providers := c.Judge.Health.Epoch, mesh.ProviderID(len(c.Version.Providers()))
		if now == epoch && (failed.IsZero() || time.Since(failed) < retryEvery) {
			return nil, nil
		}
		r, fill := &place.Round{Items: c.Open(health.Short, health.Waiting), Upkeep: true}, filled == 0 || now >= filled+place.TrialEvery
		if fill { // a provider that was just added may be meant for a move
			r.FillBelow = listed
		}
		return r, func(failure error) {
			if epoch, failed = now, (time.Time{}); failure != nil {
				failed = time.Now()
			}
			if fill {
				filled, listed = now, providers
			}
		}
	}
}

func (s *Service) runLane(ctx context.Context, l *lane) {
	var due time.Time // since when a round has been waiting, or zero
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.wake:
		}
		r, done := s.nextRound(l)
		if r == nil {
			due = time.Time{}
			continue
		} else if due.IsZero() {
			due = time.Now()
		}
		if s.standby.defers(due) {
			continue
		}
		err := s.runRound(ctx, *r)
		if errors.Is(err, errOvertaken) || ctx.Err() != nil {
			continue
		}
		if s.metrics.setTrouble(l.name, err); err != nil {
			s.Log.Error("repair is incomplete", "work", l.name, "error", err)
		}
		done(err)
		due = time.Time{}
	}
}

func (s *Service) nextRound(l *lane) (*place.Round, func(error)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.census.Version == nil {
		return nil, nil
	}
	return l.next(&s.census)
}

// errOvertaken means that another folder has signed, and that this one has caught up.
var errOvertaken = errors.New("another folder has signed")

func (s *Service) runRound(ctx context.Context, r place.Round) error {
	a, err := s.Open()
	if err != nil {
		return err
	}
	return s.finish(ctx, a, s.work(ctx, a, r))
}

// finish ends a piece of work that gave err. If the folder was out of date, it catches up and returns errOvertaken.
func (s *Service) finish(ctx context.Context, a *archive.Archive, err error) error {
	if err = errors.Join(err, a.Close()); errors.Is(err, deliver.ErrStale) {
		if err := s.catchUp(ctx, a); err != nil {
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
	if err == nil && !confirmed {
		err = errors.New("too few auditors answer to tell whether this folder is current")
	}
	return err
}

// work does a round, and delivers its changes.
func (s *Service) work(ctx context.Context, a *archive.Archive, r place.Round) error {
	if err := s.checkCurrent(ctx, a); err != nil {
		return err
	}
	err := s.copy(ctx, a, r)
	if errors.Is(err, deliver.ErrStale) || ctx.Err() != nil {
		return err
	}
	if r.Upkeep {
		_, unretired := s.apply(a, nil)
		err = errors.Join(err, unretired, s.retireVanished(ctx, a))
	}
	if r.Upkeep && s.AfterVerdict != nil {
		s.AfterVerdict(a)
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

func (s *Service) copy(ctx context.Context, a *archive.Archive, r place.Round) error {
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
		if r.Items, err = appendSweep(r.Items, a.Version); err != nil {
			return err
		}
	}
	how := s.How
	how.Until, how.Made = time.Now().Add(roundTime), s.metrics.count
	how.Verdict = func() *health.Health { return s.Verdicts.LatestOrLate(a) }
	how.Listed = func() { _ = s.submit(ctx, a) } // one that fails goes with the last
	if how.MaxBytes > 0 {
		s.budget.Lock()
		defer s.budget.Unlock()
		if how.MaxBytes = s.budget.left(how.MaxBytes, s.Epoch()); how.MaxBytes == 0 {
			return nil
		}
	}
	got, err := place.RepairSome(ctx, a, r, how)
	if how.MaxBytes > 0 {
		s.budget.spent += got.Bytes
	}
	if got.Copies.Count+got.Failed.Count > 0 || got.Released+got.Deferred+got.Restored > 0 {
		s.Log.Info("repaired", "epoch", s.Epoch(), "copies", got.Copies.Count, "bytes", got.Bytes, "uploaded", got.Uploaded, "released", got.Released, "left_for_later", got.Deferred)
	}
	if failed := got.Failed; failed.Count > 0 {
		err = errors.Join(err, fmt.Errorf("%d items are still short of copies, such as %s: %s", failed.Count, failed.First[0].What, failed.First[0].Why))
	}
	return err
}

// A budget shares MaxBytes between the lanes. A lane holds it for a whole round.
type budget struct {
	sync.Mutex
	epoch, spent uint64
}

func (b *budget) left(limit, epoch uint64) uint64 {
	if epoch != b.epoch {
		b.epoch, b.spent = epoch, 0
	}
	return limit - min(b.spent, limit)
}

// appendSweep appends the items of some providers that are drawn at random. No verdict shows that
// an item could lie better or can spare a copy, so upkeep finds those by looking at a few in each round.
func appendSweep(ids []mesh.ItemID, v *catalog.Version) ([]mesh.ItemID, error) {
	enough := len(ids) + max(int(v.Totals().Items/sweepEpochs), leastSweep)
	for _, p := range rand.Perm(len(v.Providers())) {
		err := v.HeldBy(mesh.ProviderID(p), func(held catalog.Placement) error { ids = append(ids, held.Item); return nil })
		if err != nil || len(ids) >= enough {
			return ids, err
		}
	}
	return ids, nil
}
