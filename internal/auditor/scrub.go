package auditor

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	// scrubRest is how many times as long as a file took to read the scrub then rests.
	scrubRest = 9
	// scrubPause lies between one scrub and the next.
	scrubPause = 7 * 24 * time.Hour
)

// scrubHistory reads through all that is kept, after each start and then now and again,
// using a tenth of the time. It deletes only a published file that it has read and found
// wrong, which is of use to nobody. Whatever it cannot vouch for, it leaves to keepHistory.
func (h *history) scrubHistory(ctx context.Context) {
	for h.scrub(ctx); wait.For(ctx, scrubPause); {
		h.scrub(ctx)
	}
}

func (h *history) scrub(ctx context.Context) {
	latest := h.shelf.Latest()
	if latest == nil {
		return
	}
	rested := h.resting(ctx)
	// What is kept for good comes first, since every newcomer needs all of it.
	// They are found by their folders, since a damaged head does not say which came before it.
	stored, err := h.shelf.Stored()
	if err != nil {
		h.log.Warn("cannot list the kept verdicts, so old handovers go unchecked", "error", err)
	}
	for _, e := range stored {
		if e < h.oldestKept() && rested() {
			h.checkHead(e)
		}
	}
	for seq := h.catalog.Head().Seq; seq > 0 && rested(); seq-- {
		if err := h.catalog.CheckChange(ctx, seq); err != nil && ctx.Err() == nil {
			h.doubt(layout.Change(seq), err)
		}
	}
	for e := latest.Epoch; e >= h.oldestKept() && rested(); e-- {
		if head := h.checkHead(e); head != nil {
			h.judgeFile(e, layout.Table(e), h.shelf.CheckTable(e))
			h.dropDamagedInputs(head)
		}
	}
}

// resting returns a function to call between steps of background work. It keeps that to a tenth
// of the time, starts no step while an epoch closes, and reports false once ctx has ended.
func (h *history) resting(ctx context.Context) func() bool {
	began := time.Now()
	return func() bool {
		wait.For(ctx, scrubRest*time.Since(began))
		h.brake.Wait(ctx)
		began = time.Now()
		return ctx.Err() == nil
	}
}

// checkHead returns a stored head, or nil unless it is intact.
func (h *history) checkHead(e mesh.Epoch) *verdict.Head {
	head, err := h.shelf.CertifiedHead(e)
	h.judgeFile(e, layout.Head(e), err)
	return head
}

// dropDamagedInputs deletes an epoch's input set if it does not match a trusted head.
func (h *history) dropDamagedInputs(head *verdict.Head) {
	charter, err := h.shelf.Charter(head.Terms.Charter)
	if err != nil {
		h.doubt(layout.Epoch(head.Epoch), err)
		return
	}
	_, err = h.shelf.Inputs(head, h.pool.Scope(charter))
	h.judgeFile(head.Epoch, layout.Inputs(head.Epoch), err)
}

// judgeFile acts on the result of reading one of an epoch's files.
func (h *history) judgeFile(e mesh.Epoch, name string, err error) {
	switch {
	case err == nil || errors.Is(err, fs.ErrNotExist):
	case errors.Is(err, publish.ErrDamaged):
		h.log.Error("a published file is damaged, and will be fetched again", "file", h.shelf.Path(name))
		h.diskFailures.Inc()
		if err := h.shelf.Withdraw(e, name); err != nil {
			h.doubt(layout.Epoch(e), err)
		}
		wait.Signal(h.gaps)
	default:
		h.doubt(layout.Epoch(e), err)
	}
}

// doubt has keepHistory read a change or an epoch's files again, and replace them if need be.
func (h *history) doubt(name string, why error) {
	h.log.Warn("a kept file could not be checked; it stays until it can, or until a good copy is fetched", "name", name, "error", why)
	h.diskFailures.Inc()
	h.shelf.doubts.Store(name, why)
	wait.Signal(h.gaps)
}

// doubtProblem describes the kept files that are in doubt, or returns "" if there are none.
// An epoch that has become too old to keep is no longer mended, and does not count.
func (h *history) doubtProblem() string {
	causes := map[string]error{}
	for name, why := range h.shelf.doubts.Range {
		causes[name.(string)] = why.(error)
	}
	maps.DeleteFunc(causes, func(name string, _ error) bool { return h.hasExpired(name) })
	if len(causes) == 0 {
		return ""
	}
	first := slices.Min(slices.Collect(maps.Keys(causes)))
	return fmt.Sprintf("%d kept changes or verdicts are damaged or unreadable, and no good copy has been fetched yet, such as %s: %v", len(causes), first, causes[first])
}

// hasExpired reports whether name is that of an epoch from before the oldest that is kept.
func (h *history) hasExpired(name string) bool {
	e, err := strconv.ParseUint(strings.TrimPrefix(name, layout.Epochs+"/"), 10, 64)
	return err == nil && mesh.Epoch(e) < h.oldestKept()
}
