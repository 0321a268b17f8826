package archivecmd

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/service"
	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// verdictRetry is how long a command that could get no verdict goes on without asking again.
const verdictRetry = 30 * time.Second

// A verdictWatch tells a command what the newest verdict says of copies, each time that it asks.
// It downloads a verdict's table only once.
type verdictWatch struct {
	flags   *connect.ArchiveFlags
	cmd     *cobra.Command
	archive *archive.Archive
	// patience, unless it is 0, makes it look for providers that have been disputed for so many epochs.
	patience uint32

	client *client.Client // opened when it is first needed
	last   *health.Health // by the newest verdict so far
	failed time.Time      // when it last got none
	warned bool
	// verdict is the one that last is from. Tasks read it to report damage.
	verdict atomic.Pointer[client.Verdict]

	away     health.Away
	awayFrom mesh.CatalogRef

	bulletin *client.Bulletin // the newest so far
	outages  health.Outages
}

func watchVerdicts(cmd *cobra.Command, f *connect.ArchiveFlags, a *archive.Archive) *verdictWatch {
	return &verdictWatch{flags: f, cmd: cmd, archive: a}
}

// latest asks for the newest verdict.
func (w *verdictWatch) latest() (_ *health.Health, err error) {
	if w.client == nil {
		if w.client, err = w.flags.Client(w.cmd, w.archive); err != nil {
			return nil, err
		}
	}
	var v *client.Verdict
	if w.last == nil || w.flags.Epoch != 0 {
		v, err = w.flags.Choose(w.cmd, w.client) // which warns if it is stale
	} else {
		v, err = w.client.Latest(w.cmd.Context())
	}
	if err != nil {
		return nil, err
	}
	if v.Unconfirmed != nil {
		w.failed = time.Now()
	}
	return w.by(v)
}

// latestIfAny is latest, but returns nil if the mesh has had no verdict, and none is due.
// It asks the mesh whatever this machine's clock says, since that may have been reset.
func (w *verdictWatch) latestIfAny() (*health.Health, error) {
	if w.archive.Genesis == nil {
		return nil, nil
	}
	h, err := w.latest()
	if errors.Is(err, client.ErrNoVerdict) && !deliver.VerdictIsDue(w.archive) {
		return nil, nil
	}
	return h, err
}

// latestOrLate is latestIfAny for work that must go on while the mesh is down.
// If a verdict is due and none can be had, it returns what it knew before, as late.
func (w *verdictWatch) latestOrLate() *health.Health {
	if w.failed.IsZero() || time.Since(w.failed) >= min(verdictRetry, w.archive.Genesis.Schedule.EpochLength()) {
		h, err := w.latestIfAny()
		if err == nil {
			return h
		}
		if !w.warned && w.last == nil && w.cmd.Context().Err() == nil {
			w.warned = true
			warnOfNoHealth(w.cmd, err)
		}
		w.failed = time.Now()
	}
	late := *cmp.Or(w.last, &health.Health{Epoch: w.archive.Epoch()})
	late.Late = true
	return &late
}

// reportDamage is a transfer.Copying.ReportDamage. A report that fails is repeated by the next repair.
func (w *verdictWatch) reportDamage(ctx context.Context, damaged health.Placed, offset uint64) {
	if v := w.verdict.Load(); v != nil {
		_ = v.ReportDamage(ctx, damaged.Provider, damaged.Item, offset)
	}
}

// awaitNext waits for a verdict after the newest so far. It reports false if none comes for two epochs.
func (w *verdictWatch) awaitNext() bool {
	if w.client == nil {
		return false
	}
	schedule := w.archive.Genesis.Schedule
	ctx, cancel := context.WithTimeout(w.cmd.Context(), 2*schedule.EpochLength()+verdictRetry)
	defer cancel()
	_, err := w.client.Next(ctx, cmp.Or(w.last, new(health.Health)).Epoch)
	w.failed = time.Time{}
	return err == nil
}

// by returns what a verdict says of copies.
func (w *verdictWatch) by(v *client.Verdict) (_ *health.Health, err error) {
	if err := connect.CheckAdopted(w.archive, v); err != nil {
		return nil, err
	}
	if w.last == nil || w.last.Epoch != v.Epoch {
		fresh, err := w.read(v)
		if err != nil {
			return nil, err
		}
		w.last = fresh
		w.verdict.Store(v)
	}
	if newest := w.archive.Version; newest.Ref() != w.awayFrom {
		// This fails if another command has just replaced the version. The last absences then stand.
		if away, err := health.ReadAway(newest, w.archive.Genesis.Schedule); err == nil {
			w.away, w.awayFrom = away, newest.Ref()
		}
	}
	h := *w.last
	h.Away, h.Adopted = w.away, v.CatalogVersion()
	h.Thin, h.Late = v.Thin, v.Overdue() || v.Unconfirmed != nil
	h.News = w.news(v, &h)
	h.Postponed, err = place.WithUnadopted(w.archive, h.Postponed, h.Epoch, v.CatalogVersion())
	return &h, err
}

// news returns what the newest bulletin adds to a verdict, or nil if there is no fresh one.
// If none can be fetched, the last one holds until it is stale.
func (w *verdictWatch) news(v *client.Verdict, h *health.Health) map[mesh.ProviderID]health.News {
	if v.Unconfirmed == nil {
		if b, err := v.Bulletin(w.cmd.Context()); err == nil {
			w.bulletin = b
		}
	}
	if b := w.bulletin; b != nil && time.Since(b.Time).Abs() <= bulletin.MaxAge {
		return w.outages.News(h, b.Entries, b.Time)
	}
	w.outages = health.Outages{}
	return nil
}

func (w *verdictWatch) read(v *client.Verdict) (*health.Health, error) {
	ctx, schedule := w.cmd.Context(), w.archive.Genesis.Schedule
	table, err := v.Table(ctx)
	if err != nil {
		return nil, err
	}
	h := health.NewHealth(table.Epoch, table.Providers, table.Findings, table.Postponed)
	h.SetAbsences(table.Absences, table.Findings, v.Charter().Rules().Copies)
	h.EpochLength, h.PassedEpochs = schedule.EpochLength(), table.Passed
	h.Suspect, h.ArchiveKey = table.LargeLosses, v.Charter().Archive
	h.Sleeps = service.Sleeps(w.archive)
	h.Audits = w.audits(v)
	if disputed := w.longDisputed(h); len(disputed) > 0 {
		fetcher, err := w.flags.Fetcher(w.archive)
		if err != nil {
			return nil, err
		}
		if h.Unreachable, err = place.Unreachable(ctx, w.archive, fetcher, disputed, h); err != nil {
			return nil, err
		}
	}
	return h, nil
}

// audits reads the earlier verdicts that passed epochs are counted from. One that cannot be read only delays releases.
func (w *verdictWatch) audits(v *client.Verdict) health.Audits {
	ctx, schedule := w.cmd.Context(), w.archive.Genesis.Schedule
	needed := challenge.AuditEpochs(&v.Charter().Params, schedule.Slots)
	var audits health.Audits
	for _, epoch := range health.LookBack(v.Epoch, schedule.First, needed) {
		old, err := w.client.At(ctx, epoch)
		if err != nil {
			break
		}
		passed, errPassed := old.Passed(ctx)
		postponed, errPostponed := old.Postponed(ctx)
		if errPassed != nil || errPostponed != nil {
			break
		}
		needed = max(needed, challenge.AuditEpochs(&old.Charter().Params, schedule.Slots))
		audits = append(audits, health.AuditStart{Epoch: epoch, Change: old.AuditedVersion(), Passed: passed, Postponed: postponed, Needed: needed})
	}
	return audits
}

// longDisputed returns the providers whose failure is disputed, and that no verdict within the
// patience has passed. A verdict does not count such epochs, so it reads the earlier ones.
func (w *verdictWatch) longDisputed(h *health.Health) (disputed []mesh.ProviderID) {
	if w.patience == 0 || h.Epoch+1 < w.archive.Genesis.Schedule.First+mesh.Epoch(w.patience) {
		return nil
	}
	for _, row := range h.Providers {
		if row.Disputed {
			disputed = append(disputed, row.ID)
		}
	}
	for back := mesh.Epoch(1); back < mesh.Epoch(w.patience) && len(disputed) > 0; back++ {
		v, err := w.client.At(w.cmd.Context(), h.Epoch-back)
		if err != nil {
			return nil
		}
		table, err := v.Table(w.cmd.Context())
		if err != nil {
			return nil
		}
		disputed = slices.DeleteFunc(disputed, (&health.Health{Providers: table.Providers}).Usable)
	}
	return disputed
}

// healthIfAny returns what the latest verdict says of copies, or nil if none can be had.
func healthIfAny(cmd *cobra.Command, f *connect.ArchiveFlags, a *archive.Archive) *health.Health {
	h, err := watchVerdicts(cmd, f, a).latestIfAny()
	warnOfNoHealth(cmd, err)
	return h
}

func warnOfNoHealth(cmd *cobra.Command, why error) {
	if why != nil {
		cmd.PrintErrf("warning: choosing among all providers, failing or not, because %v\n", why)
	}
}
