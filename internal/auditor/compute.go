package auditor

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/inputs"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// computeRetry is the pause after a computation that lacked a change or disk space.
const computeRetry = 500 * time.Millisecond

// A scoring is the part of a computation that all sets share which score alike. It
// outlasts a request, so that the agreed set need not start again where a guess has got to.
type scoring struct {
	ctx   context.Context
	stop  context.CancelFunc
	set   *inputs.Set
	table atomic.Pointer[verdict.Table] // nil until it is done
	// before is the last scoring, if that adopted another change. A change that
	// comes just before cutoff often misses its quorum, and that result is then needed.
	before *scoring
}

// scoringOf returns the scoring that a set shares, and stops any other.
func (s *session) scoringOf(set *inputs.Set) *scoring {
	last := s.scoring
	if last != nil && last.set.ScoresLike(set) {
		return last
	}
	s.endScoring()
	s.scoring = &scoring{set: set}
	s.scoring.ctx, s.scoring.stop = context.WithCancel(s.ctx)
	if last != nil && last.set.Adopt != set.Adopt {
		if last.before != nil && last.before.set.ScoresLike(set) {
			s.scoring.table.Store(last.before.table.Load())
		}
		s.scoring.before, last.before = last, nil
	}
	return s.scoring
}

// endScoring stops the scoring in progress, and forgets its result.
func (s *session) endScoring() {
	if s.scoring != nil {
		s.scoring.stop()
		s.scoring = nil
	}
}

// takeTurn stops the computation in progress, apart from its scoring, and runs work off the loop once that has ended.
func (s *session) takeTurn(work func(context.Context)) {
	s.stopComputing()
	ctx, stop := context.WithCancel(s.ctx)
	previous, ended := s.computingEnded, make(chan struct{})
	s.stopComputing, s.computingEnded = stop, ended
	s.tasks.Go(func() {
		defer close(ended)
		if previous != nil {
			<-previous
		}
		work(ctx)
	})
}

// startCompute works out the verdict after base, off the loop, and keeps
// trying until it succeeds, or another request or a fetched verdict makes it
// needless. Computations take turns, so the last result is that of the last request.
func (s *session) startCompute(base *held, set *inputs.Set, guess bool) {
	shared := s.scoringOf(set)
	s.takeTurn(func(ctx context.Context) {
		if ctx.Err() == nil && !guess { // A set takes tens of megabytes, and guesses often give way.
			s.tasks.Go(func() { _ = s.shelf.Prepare(set.Root(), set.Pieces()...) }) // Staging writes the set if this fails.
		}
		for ctx.Err() == nil {
			h, err := s.compute(ctx, shared, base, set, s.drafter.draft.Load())
			if ctx.Err() != nil {
				return
			}
			if s.report(troubleCompute, err); err == nil {
				select {
				case s.results <- h:
				case <-ctx.Done():
				}
				return
			}
			wait.For(ctx, computeRetry)
		}
	})
}

// hearComputed takes only the result of the last request. An earlier one runs on while the last waits in the outbox.
func (s *session) hearComputed(h *held) {
	if h.set == s.requested && h.table.Epoch == s.final.table.Epoch+1 {
		s.computed = h
		s.apply(s.machine.Computed(s.now(), h.summary()))
	}
}

// compute returns the verdict once it is stored, so that a signature on its
// root is a promise that a copy exists.
func (n *node) compute(ctx context.Context, shared *scoring, base *held, set *inputs.Set, draft *score.Draft) (*held, error) {
	began := time.Now()
	if rules := base.next.Params.Rules; !n.supports(rules) {
		return nil, fmt.Errorf("%w: epoch %d is scored under version %d; upgrade this program", score.ErrUnknownRules, set.Epoch, rules)
	}
	// A guess displaces no rival change: the rival may yet win, and we may be its only holder.
	needed := catalog.Goal{Ref: base.table.After.Catalog, Displace: true}
	if set.Adopt.Seq > needed.Ref.Seq {
		decided := n.decided.Load()
		needed = catalog.Goal{Ref: set.Adopt, Displace: decided != nil && *decided == set.Root()}
	}
	if err := n.requireCatalog(ctx, needed); err != nil {
		return nil, err
	}
	var err error
	table := shared.table.Load()
	if table == nil {
		table, err = score.ComputeUntil(shared.ctx, score.Input{
			Genesis: n.cfg.Genesis, Prev: base.table, Set: set, Catalogs: n.catalog, Vouchers: &n.vouchers, Draft: draft,
		})
		shared.table.Store(table)
	}
	if err = errors.Join(err, ctx.Err()); err != nil {
		return nil, err
	}
	table = table.WithInputs(set.Root())
	h := &held{table: table, next: base.after, after: base.after, set: set}
	if table.After.Charter != table.Next.Charter {
		if h.after, err = n.charterAt(table.After.Catalog); err != nil {
			return nil, err
		}
	}
	if err := n.shelf.stage(h); err != nil {
		return nil, err
	}
	timed(n.metrics.computeSeconds, began)
	n.observe(Event{Step: Computed, Epoch: set.Epoch, Hash: table.Inputs, Took: time.Since(began)})
	return h, nil
}

func (n *node) charterAt(ref mesh.CatalogRef) (*mesh.Charter, error) {
	v, err := n.catalog.At(ref.Seq)
	if err != nil {
		return nil, err
	}
	return v.Charter(), nil
}

func (n *node) supports(rules uint64) bool {
	return score.Supports(rules) && (n.seams.NewestRules == 0 || rules <= n.seams.NewestRules)
}

// checkCatalog ends the node if err shows that the catalog's files are damaged.
func (n *node) checkCatalog(err error) {
	if errors.Is(err, catalog.ErrDamaged) {
		n.fail(err)
	}
}
