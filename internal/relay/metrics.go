package relay

import (
	"fmt"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

type metrics struct {
	registry         *prometheus.Registry
	requests, logins *prometheus.CounterVec
}

func newMetrics(r *Relay) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	add := promauto.With(prometheus.WrapRegistererWithPrefix("auditmesh_relay_", registry))
	add.NewGaugeFunc(prometheus.GaugeOpts{Name: "providers", Help: "Listed providers that have a tunnel."},
		func() float64 { n, _, _ := r.tenants.count(); return float64(n) })
	add.NewGaugeFunc(prometheus.GaugeOpts{Name: "newcomers", Help: "Tunnels of keys that the catalog does not list."},
		func() float64 { _, n, _ := r.tenants.count(); return float64(n) })
	add.NewGaugeFunc(prometheus.GaugeOpts{Name: "month_bytes", Help: "Bytes forwarded in this calendar month."},
		func() float64 { month, _ := r.traffic.add(0); return float64(month.Bytes) })
	add.NewCounterFunc(prometheus.CounterOpts{Name: "forwarded_bytes_total", Help: "Bytes forwarded to and from daemons."},
		func() float64 { _, total := r.traffic.add(0); return float64(total) })
	return &metrics{
		registry: registry,
		requests: add.NewCounterVec(prometheus.CounterOpts{Name: "requests_total", Help: "Requests for providers, by result."}, []string{"result"}),
		logins:   add.NewCounterVec(prometheus.CounterOpts{Name: "logins_total", Help: "Attempts to open a tunnel, by result."}, []string{"result"}),
	}
}

func (r *Relay) adminRoutes() http.Handler {
	routes := http.NewServeMux()
	routes.Handle("GET /metrics", promhttp.HandlerFor(r.metrics.registry, promhttp.HandlerOpts{}))
	routes.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	routes.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if _, _, known := r.tenants.count(); !known {
			http.Error(w, "the relay has yet to learn the mesh's providers", http.StatusServiceUnavailable)
		} else if err := r.traffic.check(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		} else {
			fmt.Fprintln(w, "ok")
		}
	})
	return routes
}
