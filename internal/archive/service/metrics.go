package service

import (
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/status"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

type metrics struct {
	handler http.Handler
	epoch   atomic.Uint64
	since   atomic.Pointer[time.Time] // when epoch was last changed
	trouble sync.Map                  // the trouble of each loop whose last work failed
	drops   atomic.Pointer[[]status.Drop]

	items, placing, failing                   *prometheus.GaugeVec
	toRepair, unplaced, lost, toMove, standby prometheus.Gauge
	copies, bytes, uploaded, catchUps         prometheus.Counter

	dropped, payees prometheus.Counter
	wanted          prometheus.Gauge

	stripes stripeMetrics

	inspections inspectionMetrics

	requests        *prometheus.CounterVec
	requestsFailing prometheus.Gauge
}

func newMetrics(schedule mesh.Schedule) *metrics {
	registry := prometheus.NewRegistry()
	add := promauto.With(registry)
	gauge := func(name, help string) prometheus.GaugeOpts {
		return prometheus.GaugeOpts{Name: "auditmesh_archive_" + name, Help: help}
	}
	counter := func(name, help string) prometheus.Counter {
		return add.NewCounter(prometheus.CounterOpts(gauge(name, help)))
	}
	m := &metrics{
		handler:  promhttp.HandlerFor(registry, promhttp.HandlerOpts{}),
		items:    add.NewGaugeVec(gauge("items", "Items, by how many good copies they have."), []string{"good_copies"}),
		placing:  add.NewGaugeVec(gauge("items_being_placed", "Those of them that are still getting their first copies."), []string{"good_copies"}),
		failing:  add.NewGaugeVec(gauge("provider_failed_epochs", "Epochs in a row that a provider with copies has failed. Those that pass are left out."), []string{"provider"}),
		toRepair: add.NewGauge(gauge("items_to_repair", "Items with too few good copies.")),
		unplaced: add.NewGauge(gauge("items_unplaced", "Those of them that have no listed copy.")),
		lost:     add.NewGauge(gauge("lost_copies", "Copies that are confirmed lost, and not yet replaced.")),
		toMove:   add.NewGauge(gauge("copies_to_move", "Copies that recorded moves have yet to release.")),
		standby:  add.NewGauge(gauge("standby", "1 while this service leaves the work to another folder.")),
		copies:   counter("repaired_copies_total", "Copies that this process has had made."),
		bytes:    counter("repaired_bytes_total", "The bytes of those copies."),
		uploaded: counter("uploaded_bytes_total", "Those of the bytes that the archive sent itself."),
		catchUps: counter("catch_ups_total", "How often it found changes that another folder had signed."),

		wanted:  add.NewGauge(gauge("wanted_copies", "The number of copies that the archive wants of each item, or 0 if it has not said.")),
		dropped: counter("dropped_items_total", "Items that changes have dropped, whichever folder signed them."),
		payees:  counter("new_payees_total", "How often a listed provider got another payee."),

		requests:        add.NewCounterVec(prometheus.CounterOpts(gauge("requests_total", "Answers to the requests of providers.")), []string{"outcome"}),
		requestsFailing: add.NewGauge(gauge("requests_failing", "1 if the service could not fetch or answer the requests of providers at its last try.")),
	}
	m.stripes = newStripeMetrics(add)
	m.inspections = newInspectionMetrics(add)
	m.epoch.Store(uint64(schedule.First - 1))
	m.since.Store(new(time.Now()))
	add.NewGaugeFunc(gauge("verdict_epoch", "The epoch of the verdict that the other figures are from."), func() float64 { return float64(m.epoch.Load()) })
	add.NewGaugeFunc(gauge("epochs_behind", "Epochs that have begun since the one after that verdict's. Up to 1 is normal."), func() float64 {
		return m.epochsBehind(schedule, time.Now())
	})
	add.NewGaugeFunc(gauge("repair_incomplete", "1 if the last repair failed, left items short, or was not delivered."), func() (incomplete float64) {
		m.trouble.Range(func(_, _ any) bool { incomplete = 1; return false })
		return incomplete
	})
	return m
}

func (m *metrics) setTrouble(loop string, err error) {
	if err != nil {
		t, _ := m.trouble.LoadOrStore(loop, trouble{since: time.Now()})
		m.trouble.Store(loop, trouble{t.(trouble).since, err.Error()})
	} else {
		m.trouble.Delete(loop)
	}
}

func (m *metrics) setRequestsFailing(failing bool) {
	if failing {
		m.requestsFailing.Set(1)
	} else {
		m.requestsFailing.Set(0)
	}
}

func (m *metrics) setCensus(c *health.Census) {
	for good, items := range c.ByGood {
		m.items.WithLabelValues(c.Label(good)).Set(float64(items))
	}
	for good, items := range c.Placing {
		m.placing.WithLabelValues(c.Label(good)).Set(float64(items))
	}
	m.items.WithLabelValues("stripes").Set(float64(c.Coded))
	m.toRepair.Set(float64(c.ToRepair))
	m.unplaced.Set(float64(c.Unplaced))
	m.lost.Set(float64(c.Lost))
	if epoch := uint64(c.Judge.Health.Epoch); epoch != m.epoch.Load() {
		m.since.Store(new(time.Now()))
		m.epoch.Store(epoch)
	}
}

// waited returns for how long there has been no new verdict, by the monotonic clock.
func (m *metrics) waited() time.Duration { return time.Since(*m.since.Load()) }

// epochsBehind goes by the system's time, or by the wait since the last verdict if that shows the time to be slow.
func (m *metrics) epochsBehind(schedule mesh.Schedule, wall time.Time) float64 {
	seen := mesh.Epoch(m.epoch.Load())
	if least := schedule.Cutoff(seen).Add(m.waited()); seen >= schedule.First && wall.Before(least) {
		wall = least
	}
	now, _, _ := schedule.At(wall)
	return max(float64(now)-float64(seen)-1, 0)
}

func (m *metrics) setFailing(failing map[string]uint32) {
	m.failing.Reset()
	for name, epochs := range failing {
		m.failing.WithLabelValues(name).Set(float64(epochs))
	}
}

func (m *metrics) count(c transfer.Copy) {
	m.copies.Inc()
	if m.bytes.Add(float64(c.Size)); c.Uploaded {
		m.uploaded.Add(float64(c.Size))
	}
}
