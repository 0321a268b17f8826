package provider

import (
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
)

const metricPrefix = "auditmesh_provider_"

type metrics struct {
	registry     *prometheus.Registry
	add          promauto.Factory
	requests     *prometheus.CounterVec
	assignments  *prometheus.CounterVec
	seconds      *prometheus.HistogramVec
	sent, stored prometheus.Counter
	free, ready  prometheus.Gauge
}

func newMetrics(authority *Authority, downloads *traffic) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	own := prometheus.WrapRegistererWithPrefix(metricPrefix, registry)
	if authority != nil {
		own.MustRegister(standingMetrics{authority})
	}
	add := promauto.With(own)
	add.NewGaugeFunc(prometheus.GaugeOpts{Name: "month_download_bytes", Help: "Bytes that downloads took in this calendar month."},
		func() float64 { return float64(downloads.used(time.Now())) })
	m := &metrics{
		registry: registry,
		add:      add,
		assignments: add.NewCounterVec(prometheus.CounterOpts{Name: "assignments_total", Help: "Assignments that have ended, by result."},
			[]string{"result"}),
		requests: add.NewCounterVec(prometheus.CounterOpts{Name: "requests_total", Help: "Requests by kind and result."},
			[]string{"kind", "result"}),
		seconds: add.NewHistogramVec(prometheus.HistogramOpts{Name: "request_seconds", Help: "Time to answer."},
			[]string{"kind"}),
		sent:   add.NewCounter(prometheus.CounterOpts{Name: "sent_bytes_total", Help: "Bytes of slices sent."}),
		stored: add.NewCounter(prometheus.CounterOpts{Name: "stored_bytes_total", Help: "Bytes of items uploaded or fetched."}),
		free:   add.NewGauge(prometheus.GaugeOpts{Name: "disk_free_bytes", Help: "Free space on the disk that takes uploads."}),
		ready:  add.NewGauge(prometheus.GaugeOpts{Name: "ready", Help: "1 while /readyz answers 200."}),
	}
	return m
}

// gauge adds a metric whose value is read at each scrape.
func (m *metrics) gauge(name, help string, value func() float64) {
	m.add.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, value)
}

func oneIf(is bool) float64 {
	if is {
		return 1
	}
	return 0
}

// standingMetrics gives what the latest verdict says of this provider, and
// nothing until one lists it.
type standingMetrics struct{ authority *Authority }

var (
	standingMetric = prometheus.NewDesc("standing", "1 for this provider's standing in the latest verdict.", []string{"standing"}, nil)
	behindMetric   = gauge("verdict_epochs_behind", "The running epoch less that of the latest verdict seen.")
	rowMetrics     = map[*prometheus.Desc]func(*Standing) float64{
		gauge("failed", "1 if the latest verdict fails this provider."):    func(s *Standing) float64 { return oneIf(s.Row.Standing.Failed()) },
		gauge("score", "This provider's score, from 0 to 1."):              func(s *Standing) float64 { return float64(s.Row.Score) / verdict.Unit },
		gauge("lost_copies", "Copies that the latest verdict marks lost."): func(s *Standing) float64 { return float64(s.Row.Lost) },
		gauge("verdict_epoch", "The epoch of the latest verdict seen."):    func(s *Standing) float64 { return float64(s.Epoch) },
	}
)

func gauge(name, help string) *prometheus.Desc { return prometheus.NewDesc(name, help, nil, nil) }

func (standingMetrics) Describe(out chan<- *prometheus.Desc) {
	out <- standingMetric
	out <- behindMetric
	for desc := range rowMetrics {
		out <- desc
	}
}

func (m standingMetrics) Collect(out chan<- prometheus.Metric) {
	standing := m.authority.standing.Load()
	if standing == nil || standing.Row == nil {
		return
	}
	out <- prometheus.MustNewConstMetric(standingMetric, prometheus.GaugeValue, 1, standing.Row.Standing.String())
	if genesis := m.authority.genesis; genesis != nil {
		running, _, _ := genesis.Schedule.At(time.Now())
		out <- prometheus.MustNewConstMetric(behindMetric, prometheus.GaugeValue, float64(running)-float64(standing.Epoch))
	}
	for desc, value := range rowMetrics {
		out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, value(standing))
	}
}

// adminRoutes serves what is for the operator only.
func (s *Server) adminRoutes() http.Handler {
	routes := http.NewServeMux()
	routes.Handle("GET /metrics", promhttp.HandlerFor(s.metrics.registry, promhttp.HandlerOpts{}))
	routes.Handle("GET /healthz", s.routes)
	routes.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		if err := s.health(r.Context()); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
	return routes
}
