package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// repairRetry is how soon a repair that failed is tried again, if no verdict comes first.
const repairRetry = 5 * time.Minute

// A repairFollower repairs after every verdict.
type repairFollower struct {
	*repairFlags
	cmd     *cobra.Command
	log     *slog.Logger
	metrics *repairMetrics
}

// follow returns an error only if it cannot start. Later trouble is logged and
// shown in the metrics, and the work is tried again.
func (f *repairFlags) follow(cmd *cobra.Command) error {
	a, err := f.archive.open(cmd)
	if err != nil {
		return err
	}
	c, err := f.copies.mesh.client(cmd, a)
	if err == nil {
		err = f.copies.prepare(cmd, a)
	}
	if err == nil && !f.copies.DryRun {
		_, err = place.WantedCopies(a, f.policy.Copies)
		err = cmp.Or(err, a.Ready())
	}
	if err != nil {
		return err
	}
	log, flush := startLog(cmd.ErrOrStderr(), func(out io.Writer, options *slog.HandlerOptions) slog.Handler {
		if wantsJSON(cmd) {
			return slog.NewJSONHandler(out, options)
		}
		return slog.NewTextHandler(out, options)
	}, nil)
	defer flush()
	r := &repairFollower{f, cmd, log, newRepairMetrics(a)}
	if f.metrics != "" {
		listener, err := net.Listen("tcp", f.metrics)
		if err != nil {
			return fmt.Errorf("--metrics: %w", err)
		}
		server := &http.Server{Handler: r.metrics.handler, ReadHeaderTimeout: time.Minute}
		defer server.Close()
		go server.Serve(listener) //nolint:errcheck // it ends when it is closed
	}
	r.log.Info("following", "mesh", a.Genesis.Name)
	var vouching sync.WaitGroup
	defer vouching.Wait()
	if !f.copies.DryRun && !f.archive.noSubmit {
		vouching.Go(func() { f.archive.keepVouching(cmd, log, a.Genesis.Schedule, r.metrics.epoch.Load) })
	}
	r.run(cmd.Context(), c)
	return nil
}

func (r *repairFollower) run(ctx context.Context, c *client.Client) {
	var after client.Epoch
	v, _ := c.Latest(ctx) // with none, Next waits for one
	for ctx.Err() == nil {
		waiting, stop := context.WithCancel(ctx)
		if v != nil {
			after = v.Epoch
			if err := r.repair(ctx, c, v); err != nil && ctx.Err() == nil {
				r.log.Error("repair is incomplete", "epoch", v.Epoch, "error", err)
				time.AfterFunc(repairRetry, stop)
			}
		}
		if next, err := c.Next(waiting, after); err == nil {
			v = next
		} else if waiting.Err() == nil {
			r.log.Error("cannot follow the verdicts", "error", err)
			wait.For(waiting, repairRetry)
		}
		stop()
	}
}

// repair makes one pass. It opens the folder anew, since other commands change it.
func (r *repairFollower) repair(ctx context.Context, c *client.Client, v *client.Verdict) (err error) {
	defer func() { r.metrics.incomplete.Store(err != nil) }()
	a, err := r.archive.open(r.cmd)
	if err != nil {
		return err
	}
	defer a.Close()
	watch := r.watch(r.cmd, a)
	watch.client = c
	h, err := watch.by(v)
	if err != nil {
		return err
	}
	if err = r.count(a, h); err != nil || r.copies.DryRun {
		return err
	}
	err = r.copy(ctx, a, h, watch)
	if news := r.archive.raiseRules(ctx, a); news != "" {
		r.log.Info("rules", "news", news)
	}
	// Submitting every time also sends what a crash or an outage left unsent.
	if !r.archive.noSubmit && ctx.Err() == nil {
		_, undelivered := submitChanges(r.cmd, a)
		err = errors.Join(err, undelivered)
	}
	return err
}

func (r *repairFollower) copy(ctx context.Context, a *archive.Archive, health *health.Health, watch *verdictWatch) error {
	how := r.copies.Copying
	how.Verdict = watch.latestOrLate
	how.Made, how.Listed = func(transfer.Copy) { r.metrics.copies.Inc() }, r.archive.submitting(r.cmd, a)
	got, err := place.Repair(ctx, a, health, r.policy, how)
	if got == nil {
		return err
	}
	if got.Copies.Count+got.Failed.Count == 0 && got.Released+got.Deferred+got.Restored == 0 {
		return err
	}
	r.log.Info("repaired", "epoch", health.Epoch, "copies", got.Copies.Count, "bytes", got.Bytes, "released", got.Released, "left_for_later", got.Deferred)
	if failed := got.Failed; failed.Count > 0 {
		err = errors.Join(err, fmt.Errorf("%d items are still short of copies, such as %s: %s", failed.Count, failed.First[0].What, failed.First[0].Why))
	}
	return errors.Join(err, r.count(a, health))
}

func (r *repairFollower) count(a *archive.Archive, health *health.Health) error {
	policy, err := r.policyToJudge(a)
	if err != nil {
		return err
	}
	census, err := health.Census(a.Version, policy)
	if err == nil {
		r.metrics.set(health.Epoch, census)
	}
	return err
}

type repairMetrics struct {
	handler        http.Handler
	epoch          atomic.Uint64
	incomplete     atomic.Bool
	items, failing *prometheus.GaugeVec
	toRepair, lost prometheus.Gauge
	copies         prometheus.Counter
}

func newRepairMetrics(a *archive.Archive) *repairMetrics {
	registry := prometheus.NewRegistry()
	add, schedule := promauto.With(registry), a.Genesis.Schedule
	gauge := func(name, help string) prometheus.GaugeOpts {
		return prometheus.GaugeOpts{Name: "auditmesh_archive_" + name, Help: help}
	}
	m := &repairMetrics{
		handler:  promhttp.HandlerFor(registry, promhttp.HandlerOpts{}),
		items:    add.NewGaugeVec(gauge("items", "Items, by how many good copies they have."), []string{"good_copies"}),
		failing:  add.NewGaugeVec(gauge("provider_failed_epochs", "Epochs in a row that a provider with copies has failed. Those that pass are left out."), []string{"provider"}),
		toRepair: add.NewGauge(gauge("items_to_repair", "Items with too few good copies.")),
		lost:     add.NewGauge(gauge("lost_copies", "Copies that are confirmed lost, and not yet replaced.")),
		copies:   add.NewCounter(prometheus.CounterOpts(gauge("repaired_copies_total", "Copies that this process has made."))),
	}
	m.epoch.Store(uint64(schedule.First - 1))
	add.NewGaugeFunc(gauge("verdict_epoch", "The epoch of the verdict that the other figures are from."), func() float64 { return float64(m.epoch.Load()) })
	add.NewGaugeFunc(gauge("epochs_behind", "Epochs that have begun since the one after that verdict's. Up to 1 is normal."), func() float64 {
		now, _, _ := schedule.At(time.Now())
		return max(float64(now)-float64(m.epoch.Load())-1, 0)
	})
	add.NewGaugeFunc(gauge("repair_incomplete", "1 if the last repair failed, left items short, or was not delivered."), func() float64 {
		if m.incomplete.Load() {
			return 1
		}
		return 0
	})
	return m
}

func (m *repairMetrics) set(epoch client.Epoch, c *health.Census) {
	for good, label := range []string{"0", "1", "2+"} {
		m.items.WithLabelValues(label).Set(float64(c.ByGood[good]))
	}
	m.failing.Reset()
	for name, epochs := range c.Failing {
		m.failing.WithLabelValues(name).Set(float64(epochs))
	}
	m.toRepair.Set(float64(c.ToRepair))
	m.lost.Set(float64(c.Lost))
	m.epoch.Store(uint64(epoch))
}
