package auditor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/auditor/brake"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/inputs"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	// The pause before a file that could not be fetched is asked for again grows fourfold between these.
	minHistoryPause = time.Second
	maxHistoryPause = time.Hour
	// historyTries is how often a file must be asked for before history counts as fetched without it.
	historyTries = 3
	// maxHistoryGap is how many verdicts in a row may be missing before older ones are
	// likely to be gone too. They are still asked for, but nobody waits for that.
	maxHistoryGap = 8
	// fetchRest is how many times as long as a fetch took the next one waits. Checking
	// every signature is heavy, so most of the time is left to auditing.
	fetchRest = 2
)

// history looks after what the auditor keeps of the past. It checks those files, and fetches any that are missing or damaged.
type history struct {
	schedule     mesh.Schedule
	log          *slog.Logger
	diskFailures prometheus.Counter
	brake        *brake.Brake
	latest       func() *held
	shelf        *shelf
	catalog      *catalog.Store
	pool         *remote.Pool

	// pastPool also has the auditors that have left, who may be the only ones with old verdicts.
	pastPool *remote.Pool
	gaps     chan struct{} // files may be missing
	// tried is set while every kept verdict has been fetched or asked for: see noteProgress.
	tried atomic.Bool
}

// openHistory needs the disk and the pool.
func (n *node) openHistory(pastPool *remote.Pool) {
	n.history = &history{
		schedule: n.schedule, log: n.log, diskFailures: n.metrics.diskFailures, brake: n.brake,
		latest: n.latest.Load, shelf: n.shelf, catalog: n.catalog, pool: n.pool,
		pastPool: pastPool, gaps: make(chan struct{}, 1),
	}
}

// A mender fetches whatever this auditor should hold and does not: the kept verdicts with
// their inputs and catalog versions, and every charter, handover and change. It deletes
// nothing, and replaces a file only by a checked copy. Only keepHistory's goroutine touches it.
type mender struct {
	*history
	// misses has the files that could not be fetched, by name. A pass moves those that
	// are still wanted from earlier, so that the rest are forgotten.
	misses, earlier map[string]miss

	// The rest are of the pass in progress.
	usePastPool func() error
	failure     error
	awaited     bool // a file has had fewer than historyTries
}

type miss struct {
	tries int
	pause time.Duration
	again time.Time
}

// keepHistory mends in passes. Nothing waits for it but a handover, and pruning the catalog.
func (h *history) keepHistory(ctx context.Context) {
	m := &mender{history: h, misses: map[string]miss{}}
	for again := time.After(maxHistoryPause); ; {
		select {
		case <-ctx.Done():
			return
		case <-h.gaps:
		case <-again:
		}
		m.pass(ctx)
		pause := maxHistoryPause
		for _, missed := range m.misses {
			pause = min(pause, time.Until(missed.again))
		}
		if again = time.After(pause); m.failure != nil && ctx.Err() == nil {
			h.log.Info("history is incomplete", "files", len(m.misses), "error", m.failure, "retry_in", pause.Round(time.Second))
		}
	}
}

// pass looks at everything once, newest first. Behind a gap it gives way to a newer pass.
func (m *mender) pass(ctx context.Context) {
	latest := m.shelf.Latest()
	if latest == nil {
		return
	}
	m.earlier, m.misses = m.misses, map[string]miss{}
	m.usePastPool, m.failure, m.awaited = sync.OnceValue(m.refreshPastPool), nil, false
	m.mendCharters(ctx, latest)
	m.mendChanges(ctx)
	e, gap := latest.Epoch, 0
	mendVerdict := func() {
		if gap++; m.shelf.holds(e) || m.try(ctx, layout.Epoch(e), func() error { return m.fetchEpoch(ctx, e) }) {
			gap = 0
		}
	}
	for ; e >= m.oldestKept() && gap < maxHistoryGap && ctx.Err() == nil; e-- {
		mendVerdict()
	}
	m.noteProgress(latest)
	for ; e >= m.oldestKept() && len(m.gaps) == 0 && ctx.Err() == nil; e-- {
		mendVerdict()
	}
	for ; e >= m.oldestKept(); e-- {
		if missed, ok := m.earlier[layout.Epoch(e)]; ok {
			m.misses[layout.Epoch(e)] = missed
		}
	}
	if oldest := m.shelf.OldestCatalog(); oldest > 0 {
		m.attempt(layout.Trees, func() error { return m.catalog.Rebuild(ctx, oldest) })
	}
	m.attempt(layout.Expired, func() error { return m.fetchExpired(ctx) })
}

// fetchExpired gets the headers from before this auditor's time, so that they outlast those who had them.
func (m *mender) fetchExpired(ctx context.Context) error {
	return m.shelf.FetchExpired(m.pastPool.Origin().Epoch+1, func(e mesh.Epoch, root mesh.Hash) ([]*verdict.Header, error) {
		if err := m.usePastPool(); err != nil {
			return nil, err
		}
		chain, err := m.pastPool.Chain(ctx, e, root)
		if remote.Absent(err) {
			err = fs.ErrNotExist
		}
		return chain, err
	})
}

// noteProgress says whether history has been fetched, as far as any server has it. An auditor
// that only follows the mesh is always one input set behind, and that does not count against it.
func (m *mender) noteProgress(from *verdict.Head) {
	m.tried.Store(!m.awaited && m.shelf.Latest().Epoch <= from.Epoch+1)
}

// try is attempt for a file that is fetched.
func (m *mender) try(ctx context.Context, name string, fetch func() error) bool {
	began := time.Now()
	done := m.attempt(name, func() error {
		if err := m.usePastPool(); err != nil {
			return err
		}
		return fetch()
	})
	m.awaited = m.awaited || !done && m.misses[name].tries < historyTries
	wait.For(ctx, fetchRest*time.Since(began))
	return done
}

// attempt calls mend, unless it has failed for that name too lately, and reports whether it succeeded.
func (m *mender) attempt(name string, mend func() error) bool {
	missed, again := m.misses[name]
	if !again {
		missed = m.earlier[name]
	}
	if !time.Now().Before(missed.again) {
		err := mend()
		if err == nil {
			return true
		}
		missed.tries, missed.pause = missed.tries+1, min(max(4*missed.pause, minHistoryPause), maxHistoryPause)
		missed.again, m.failure = time.Now().Add(missed.pause), cmp.Or(m.failure, fmt.Errorf("%s: %w", name, err))
	}
	m.misses[name] = missed
	return false
}

// mendCharters sees to the charters that latest names, and to the handovers that lead to it.
func (m *mender) mendCharters(ctx context.Context, latest *verdict.Head) {
	for head := latest; head != nil; head = m.handoverBefore(ctx, head) {
		for _, terms := range []mesh.Terms{head.Terms, head.Next, head.After} {
			if _, err := m.shelf.Charter(terms.Charter); err != nil {
				m.try(ctx, layout.Charter(terms.Charter), func() error {
					charter, err := m.pastPool.Charter(ctx, terms.Charter)
					if err != nil {
						return err
					}
					return m.shelf.AddCharter(charter)
				})
			}
		}
	}
}

// handoverBefore returns the last head under the charter before later's, or nil if there is none to be had.
func (m *mender) handoverBefore(ctx context.Context, later *verdict.Head) *verdict.Head {
	e := later.Terms.CharterSince - 1
	if later.Terms.CharterSince <= m.schedule.First || e >= later.Epoch {
		return nil
	}
	head, err := m.shelf.Head(e)
	if err == nil {
		return head
	}
	m.try(ctx, layout.Head(e), func() error {
		found, err := m.pastPool.HandoverTo(ctx, &later.Header, m.shelf.CertifiedHead)
		if err != nil {
			return err
		}
		if err := m.shelf.AddPath(found.Path); err != nil {
			return err
		}
		head = found.Head
		return m.shelf.Mend(head, nil, nil)
	})
	return head
}

// mendChanges replaces the changes that the scrub could not read as they should be.
func (m *mender) mendChanges(ctx context.Context) {
	for seq := m.catalog.Head().Seq; seq > 0; seq-- {
		if name := layout.Change(seq); m.shelf.doubted(name) && m.try(ctx, name, func() error { return m.fetchChange(ctx, seq) }) {
			m.shelf.doubts.Delete(name)
		}
	}
}

func (m *mender) fetchChange(ctx context.Context, seq uint64) error {
	if m.catalog.CheckChange(ctx, seq) == nil {
		return nil // it was only unreadable, or followed by a damaged one
	}
	return m.pastPool.MendChange(ctx, m.catalog, seq)
}

// refreshPastPool lists every auditor that the mesh has ever had.
func (h *history) refreshPastPool() error {
	charters, err := h.shelf.Charters()
	byURL := map[string]mesh.Auditor{}
	for _, charter := range append(charters, h.latest().next, h.latest().after) {
		for _, a := range charter.Roster {
			byURL[a.URL] = a
		}
	}
	h.pastPool.SetRoster(slices.Collect(maps.Values(byURL)))
	return err
}

// fetchHead also stores the handovers and charters that lead to the head.
func (h *history) fetchHead(ctx context.Context, e mesh.Epoch) (*verdict.Head, error) {
	found, err := h.pastPool.HeadBelow(ctx, h.shelf.Latest(), h.shelf.CertifiedHead, e)
	if err != nil {
		return nil, err
	}
	return found.Head, h.shelf.AddPath(found.Path)
}

// fetchEpoch gets the files of an epoch that cannot be read here. If no server has
// the input set, it stores the verdict all the same.
func (h *history) fetchEpoch(ctx context.Context, e mesh.Epoch) error {
	head, err := h.shelf.KeptHead(e)
	if err != nil {
		if head, err = h.fetchHead(ctx, e); err != nil {
			return err
		}
	}
	var table *verdict.Table
	if h.shelf.CheckTableOf(head) != nil {
		if table, err = h.pastPool.Table(ctx, e, head.Certificate.Root); err != nil {
			return err
		}
	}
	set, noInputs := h.fetchInputs(ctx, head)
	if noInputs != nil {
		h.dropDamagedInputs(head) // or the head would have them served
	}
	h.brake.Wait(ctx) // The disk is needed for the verdict that is being signed.
	if err := errors.Join(noInputs, h.shelf.Mend(head, table, set)); err != nil {
		return err
	}
	h.shelf.doubts.Delete(layout.Epoch(e))
	return nil
}

// fetchInputs returns nil if the published input set is intact.
func (h *history) fetchInputs(ctx context.Context, head *verdict.Head) (*inputs.Set, error) {
	charter, err := h.shelf.Charter(head.Terms.Charter)
	if err != nil {
		return nil, err
	}
	if _, err := h.shelf.Inputs(head, h.pool.Scope(charter)); err == nil {
		return nil, nil
	}
	if set, err := h.shelf.SpareInputs(head, h.pool.Scope(charter)); err == nil {
		return set, nil
	}
	return h.pastPool.Inputs(ctx, &head.Header, charter)
}

func (h *history) oldestKept() mesh.Epoch {
	return max(h.shelf.Promised(h.shelf.Latest().Epoch), h.schedule.First)
}
