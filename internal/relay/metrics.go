package relay

import (
	"context"
	"errors"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/auditmesh/auditmesh/internal/system/httpd"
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
	return httpd.AdminRoutes(promhttp.HandlerFor(r.metrics.registry, promhttp.HandlerOpts{}), func(context.Context) error {
		if _, _, known := r.tenants.count(); !known {
			return errors.New("the relay has yet to learn the mesh's providers")
		}
		return r.traffic.check()
	})
}
