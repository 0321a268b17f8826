package auditor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/inputs"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// maxHistoryPause is the longest wait before history that no server had is
// asked for again.
const maxHistoryPause = time.Hour

// maxHistoryGap is how many verdicts in a row may be missing before history is taken to end there.
const maxHistoryGap = 8

// keepHistory fills in the verdicts that this auditor missed, so that it can
// serve them. Nothing waits for it.
func (n *node) keepHistory(ctx context.Context) {
	pause := time.Second
	var retry <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.gaps:
			pause = time.Second
		case <-retry:
		}
		retry = nil
		if err := n.fillHistory(ctx); err != nil && ctx.Err() == nil {
			n.log.Info("history is incomplete", "error", err, "retry_in", pause)
			retry, pause = time.After(pause), min(4*pause, maxHistoryPause)
		}
	}
}

// fillHistory works from the newest verdict back, and returns the first failure.
// It stops after maxHistoryGap in a row, since older ones are likelier still to be gone.
func (n *node) fillHistory(ctx context.Context) (failure error) {
	latest := n.shelf.Latest()
	if latest == nil {
		return nil
	}
	for e, gap, pooled := latest.Epoch, 0, false; e >= n.oldestKept() && gap < maxHistoryGap; e-- {
		if _, err := n.shelf.Head(e); err == nil && n.shelf.Has(layout.Table(e)) && n.shelf.Has(layout.Inputs(e)) {
			gap = 0
			continue
		}
		if !pooled {
			if err := n.refreshPastPool(); err != nil {
				return err
			}
			pooled = true
		}
		began := time.Now()
		if err := n.fetchEpoch(ctx, e); err != nil {
			failure, gap = cmp.Or(failure, fmt.Errorf("epoch %d: %w", e, err)), gap+1
			continue
		}
		// Checking every signature is heavy, so most of the time is left to auditing.
		if gap = 0; !wait.For(ctx, 2*time.Since(began)) {
			return ctx.Err()
		}
	}
	n.historyTried.Store(true)
	return failure
}

// refreshPastPool lists every auditor that the mesh has ever had.
func (n *node) refreshPastPool() error {
	charters, err := n.shelf.Charters()
	byURL := map[string]mesh.Auditor{}
	for _, charter := range charters {
		for _, a := range charter.Roster {
			byURL[a.URL] = a
		}
	}
	n.pastPool.SetRoster(slices.DeleteFunc(slices.Collect(maps.Values(byURL)), n.isSelf))
	return err
}

func (n *node) fetchEpoch(ctx context.Context, e mesh.Epoch) error {
	found, err := n.pastPool.Head(ctx, n.pool.Origin(), e)
	if err != nil {
		return err
	}
	h := &held{certificate: &found.Head.Certificate}
	if h.table, err = n.shelf.Table(e); err != nil {
		if h.table, err = n.pastPool.Table(ctx, e, h.certificate.Root); err != nil {
			return err
		}
	}
	if h.set, err = n.pastPool.Inputs(ctx, &found.Head.Header, found.Charter()); err != nil {
		return err
	}
	if err := n.shelf.AddPath(found.Path); err != nil {
		return err
	}
	n.brake.wait(ctx) // Publishing would displace the verdict that is being signed.
	return n.shelf.publish(h)
}

func (n *node) oldestKept() mesh.Epoch {
	return max(n.shelf.Horizon(n.shelf.Latest().Epoch), n.schedule.First)
}

// scrubRest is how many times as long as an epoch took to read the scrub then rests.
const scrubRest = 9

// scrubHistory reads once through the verdicts that were on disk at the start,
// using a tenth of the time. It deletes damaged files, which makes them gaps
// for keepHistory: they are copies, and of no use to anyone.
func (n *node) scrubHistory(ctx context.Context) {
	latest := n.shelf.Latest()
	if latest == nil {
		return
	}
	for e := latest.Epoch; e >= n.oldestKept(); e-- {
		began := time.Now()
		switch head, err := n.shelf.Head(e); {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil || n.shelf.Uncertified(head):
			n.drop(e, layout.Head(e))
		default:
			n.dropDamaged(head)
		}
		if !wait.For(ctx, scrubRest*time.Since(began)) {
			return
		}
	}
}

// dropDamaged deletes an epoch's damaged files.
func (n *node) dropDamaged(head *verdict.Head) {
	for _, name := range n.damagedFiles(head) {
		n.drop(head.Epoch, name)
	}
}

// drop deletes a damaged file, and has it fetched again.
func (n *node) drop(e mesh.Epoch, name string) {
	n.log.Error("a published file is damaged, and will be fetched again", "file", n.publicPath(name))
	if err := n.shelf.Withdraw(e, name); err != nil {
		n.log.Warn("cannot delete it", "error", err)
	}
	n.metrics.diskFailures.Inc()
	wait.Signal(n.gaps)
}

// damagedFiles lists an epoch's files that can be read and do not match its head.
func (n *node) damagedFiles(head *verdict.Head) (names []string) {
	e := head.Epoch
	if data, err := os.ReadFile(n.publicPath(layout.Table(e))); err == nil {
		if _, err := verdict.OpenTable(data, head.Certificate.Root); err != nil {
			names = append(names, layout.Table(e))
		}
	}
	charter, err := n.shelf.Charter(head.Terms.Charter)
	if err != nil {
		return names
	}
	if data, err := os.ReadFile(n.publicPath(layout.Inputs(e))); err == nil {
		// The root does not cover signatures, and outsiders check those too.
		if set, err := inputs.Open(n.pool.Scope(charter), data); err != nil || set.Root() != head.Inputs {
			names = append(names, layout.Inputs(e))
		}
	}
	return names
}

func (n *node) publicPath(name string) string {
	return filepath.Join(n.cfg.DataDir, PublicDir, filepath.FromSlash(name))
}
