package service

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/rebuild"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// restsPerSurvey is how many times as long as a survey took the service waits before another, unless a verdict comes.
const restsPerSurvey = 20

// A lastSurvey says what the stripes were last surveyed by.
type lastSurvey struct {
	epoch    uint64
	absences health.Absences
	// rested is the earliest time for another under the same verdict, and retry when one is due if there was a stripe to rebuild.
	rested, retry time.Time
}

// isOutdated reports whether there is a new verdict, a bulletin has changed who is down, or a rebuild may have failed.
func (l lastSurvey) isOutdated(epoch uint64, absences health.Absences, now time.Time) bool {
	news := !maps.Equal(absences, l.absences) || !l.retry.IsZero() && !now.Before(l.retry)
	return epoch != l.epoch || news && !now.Before(l.rested)
}

func (s *Service) absences() health.Absences {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.census.Judge == nil {
		return nil
	}
	return s.census.Judge.Absences()
}

// keepStripes surveys the stripes whenever the last survey is outdated, and starts a round of rebuilding if they call for one.
// It does not wait for a round's transfers: the next takes over what that has not begun.
func (s *Service) keepStripes(ctx context.Context) {
	var rounds sync.WaitGroup
	defer rounds.Wait()
	rebuilder := &rebuild.Rebuilder{Patience: s.Asked.Patience, Workers: s.Workers, Suspect: s.suspect}
	var due time.Time // since when there has been work that no round has begun
	for last := (lastSurvey{epoch: uint64(s.schedule.First - 1)}); wait.For(ctx, s.within(0.125, lookEvery)); {
		epoch, absences, began := s.Epoch(), s.absences(), time.Now()
		if !last.isOutdated(epoch, absences, began) {
			continue
		}
		a, found, err := s.surveyStripes(rebuilder)
		last = lastSurvey{epoch: epoch, absences: absences, rested: time.Now().Add(max(restsPerSurvey*time.Since(began), s.within(1, signEvery)))}
		if err != nil || found.ToRebuild > 0 {
			last.retry = began.Add(retryEvery)
		}
		if err != nil || found.ToRebuild+len(found.Untidy) == 0 || s.How.DryRun {
			due = time.Time{}
			s.noteStripes(ctx, err)
			continue
		}
		if due.IsZero() {
			due = time.Now()
		}
		if s.standby.defers(due) {
			continue
		}
		due = time.Time{}
		// As in a lane, rounds must not pile up while the auditors are out of reach.
		if err := s.checkCurrent(ctx, a); err != nil {
			s.noteStripes(ctx, s.finish(ctx, a, err))
			continue
		}
		rounds.Go(func() { s.noteStripes(ctx, s.finish(ctx, a, s.rebuild(ctx, a, rebuilder, found))) })
	}
}

func (s *Service) surveyStripes(with *rebuild.Rebuilder) (a *archive.Archive, found health.StripeSurvey, err error) {
	if a, err = s.Open(); err != nil {
		return nil, found, err
	}
	if health.CodingOf(a.Version) != nil {
		found, err = with.Survey(a, s.Verdicts.LatestOrLate(a))
	}
	if err == nil {
		s.metrics.stripes.set(found)
		s.unreadable.Store(found.Unreadable > 0)
	}
	if found.Unreadable > 0 {
		s.Log.Error("too few holders serve some stripes; 'auditmesh repair status' lists them", "stripes", found.Unreadable)
	}
	return a, found, err
}

func (s *Service) noteStripes(ctx context.Context, err error) {
	if ctx.Err() != nil || errors.Is(err, errOvertaken) {
		return
	}
	if s.metrics.setTrouble("stripes", err); err != nil {
		s.Log.Error("repair is incomplete", "work", "stripes", "error", err)
	}
}

// rebuild does a round, and delivers its changes.
func (s *Service) rebuild(ctx context.Context, a *archive.Archive, with *rebuild.Rebuilder, found health.StripeSurvey) error {
	if err := a.Ready(); err != nil {
		return err
	}
	how := s.How
	how.Made = s.metrics.count
	how.Verdict = func() *health.Health { return s.Verdicts.LatestOrLate(a) }
	how.Listed = func() { _ = s.submit(ctx, a) } // one that fails goes with the last
	got, err := with.Round(ctx, a, found, how, s.budgetOfVerdict())
	if s.metrics.stripes.rebuilt.Add(float64(got.Stripes)); got.Stripes > 0 || got.Released+got.Deferred+got.Restored > 0 {
		s.Log.Info("rebuilt", "epoch", s.Epoch(), "stripes", got.Stripes, "shards", got.Copies.Count, "bytes", got.Bytes, "released", got.Released, "left_for_later", got.Deferred)
	}
	if errors.Is(err, deliver.ErrStale) || ctx.Err() != nil {
		return err
	}
	if failed := got.Failed; failed.Count > 0 {
		err = errors.Join(err, fmt.Errorf("%d stripes are still short of shards, such as %s: %s", failed.Count, failed.First[0].What, failed.First[0].Why))
	}
	return errors.Join(err, place.RecordProofs(a), s.submit(ctx, a))
}

type stripeMetrics struct {
	all, toRebuild, unreadable, leastMargin prometheus.Gauge
	rebuilt                                 prometheus.Counter
}

func newStripeMetrics(add promauto.Factory) stripeMetrics {
	gauge := func(name, help string) prometheus.Gauge {
		return add.NewGauge(prometheus.GaugeOpts{Name: "auditmesh_archive_stripes" + name, Help: help})
	}
	return stripeMetrics{
		all:         gauge("", "Stripes that the catalog lists."),
		toRebuild:   gauge("_to_rebuild", "Stripes that are down to their threshold."),
		unreadable:  gauge("_unreadable", "Stripes of which too few shards are served."),
		leastMargin: gauge("_least_margin", "How many more served shards the worst stripe can do without."),
		rebuilt:     add.NewCounter(prometheus.CounterOpts{Name: "auditmesh_archive_stripes_rebuilt_total", Help: "Stripes that this process has given new shards."}),
	}
}

func (m stripeMetrics) set(found health.StripeSurvey) {
	m.all.Set(float64(found.Stripes))
	m.toRebuild.Set(float64(found.ToRebuild))
	m.unreadable.Set(float64(found.Unreadable))
	m.leastMargin.Set(float64(found.LeastMargin))
}
