package gateway

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/system/httpd"
)

// probeTimeout is how long /readyz and /metrics wait for a verdict.
const probeTimeout = 3 * time.Second

type metrics struct {
	registry      *prometheus.Registry
	requests      *prometheus.CounterVec
	firstByte     *prometheus.HistogramVec
	sent, fetched prometheus.Counter
	ready, epoch  prometheus.Gauge
}

func newMetrics(g *Gateway) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	add := promauto.With(prometheus.WrapRegistererWithPrefix("auditmesh_gateway_", registry))
	add.NewGaugeFunc(prometheus.GaugeOpts{Name: "cache_bytes", Help: "Memory that the cache uses."},
		func() float64 { return float64(g.cache.bytes()) })
	add.NewGaugeFunc(prometheus.GaugeOpts{Name: "read_ahead_bytes", Help: "Memory that downloads have reserved."},
		func() float64 { return float64(g.readAhead.bytes()) })
	return &metrics{
		registry: registry,
		requests: add.NewCounterVec(prometheus.CounterOpts{Name: "requests_total", Help: "Requests by result: a status, broken (by the gateway) or abandoned (by the client)."},
			[]string{"protocol", "result"}),
		firstByte: add.NewHistogramVec(prometheus.HistogramOpts{Name: "first_byte_seconds", Help: "Time until an answer begins."}, []string{"protocol"}),
		sent:      add.NewCounter(prometheus.CounterOpts{Name: "sent_bytes_total", Help: "Bytes sent to clients."}),
		fetched:   add.NewCounter(prometheus.CounterOpts{Name: "fetched_bytes_total", Help: "Verified bytes of files read from providers."}),
		ready:     add.NewGauge(prometheus.GaugeOpts{Name: "ready", Help: "1 while /readyz answers 200."}),
		epoch:     add.NewGauge(prometheus.GaugeOpts{Name: "verdict_epoch", Help: "The epoch of the verdict in use."}),
	}
}

func (m *metrics) count(protocol string, w *answer, began time.Time) {
	result := strconv.Itoa(w.status)
	if w.abandoned {
		result = "abandoned"
	} else if w.broken {
		result = "broken"
	}
	m.requests.WithLabelValues(protocol, result).Inc()
	m.sent.Add(float64(w.sent))
	if !w.begun.IsZero() {
		m.firstByte.WithLabelValues(protocol).Observe(w.begun.Sub(began).Seconds())
	}
}

// Admin returns the handler for /metrics, /healthz and /readyz.
func (g *Gateway) Admin() http.Handler {
	scrape := promhttp.HandlerFor(g.metrics.registry, promhttp.HandlerOpts{})
	return httpd.AdminRoutes(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		v, err := g.probe(r.Context())
		g.metrics.epoch.Set(float64(v.Epoch))
		if err == nil {
			g.metrics.ready.Set(1)
		} else {
			g.metrics.ready.Set(0)
		}
		scrape.ServeHTTP(w, r)
	}), g.ready)
}

func (g *Gateway) probe(ctx context.Context) (client.Summary, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return g.source.Current(ctx)
}

func (g *Gateway) ready(ctx context.Context) error {
	_, err := g.probe(ctx)
	return err
}
