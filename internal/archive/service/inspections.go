package service

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/inspector"
	"github.com/auditmesh/auditmesh/internal/archive/inspector/rule"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Inspections says how the service inspects providers.
type Inspections struct {
	// Gap is as in inspector.Config.
	Gap time.Duration
	// Complaints is as in inspector.Config.
	Complaints func(context.Context, mesh.Auditor) ([]mesh.ProviderID, error)
	// Adopted returns the number of the newest change that an epoch's verdict adopts.
	Adopted func(context.Context, mesh.Epoch) (uint64, error)
}

// newInspector returns an inspector that takes over a handle on the folder.
func (s *Service) newInspector(a *archive.Archive) *inspector.Inspector {
	tests := s.metrics.inspections.tests
	return inspector.New(inspector.Config{
		Archive: a, Fetcher: s.How.Fetcher, Gap: s.Inspections.Gap, Complaints: s.Inspections.Complaints, Sign: s.impose, Log: s.Log,
		Idle:  func() bool { return s.standby.defers(time.Time{}) },
		Count: func(o rule.Observation) { tests.WithLabelValues(o.Test.String(), o.Outcome.String()).Inc() },
	})
}

// suspect tells the inspector of a provider that has failed a read of the service's own.
func (s *Service) suspect(p mesh.ProviderID) {
	if s.inspector != nil {
		transfer.NoteFailedRead(s.inspector.Archive, p)
	}
}

// impose signs and delivers penalties. It returns those that are signed, even if they could not be delivered yet.
func (s *Service) impose(ctx context.Context, penalties []inspector.Penalty) (signed []inspector.Penalty, err error) {
	a, err := s.Open()
	if err != nil {
		return nil, err
	}
	verdicts := inspector.Verdicts{Latest: mesh.Epoch(s.Epoch()), Adopted: func(e mesh.Epoch) (uint64, error) { return s.Inspections.Adopted(ctx, e) }}
	if err = s.checkCurrent(ctx, a); err == nil {
		signed, err = inspector.Impose(a, verdicts, penalties)
	}
	if err = errors.Join(err, a.Close()); a.Signed {
		err = errors.Join(err, s.submit(ctx, a))
	}
	if err = s.finish(ctx, a, err); errors.Is(err, errOvertaken) {
		return nil, nil
	}
	return signed, err
}

type inspectionMetrics struct {
	tests                       *prometheus.CounterVec
	providers                   *prometheus.GaugeVec
	unsigned, overdue, troubled prometheus.Gauge
}

func newInspectionMetrics(add promauto.Factory) inspectionMetrics {
	const prefix = "auditmesh_archive_"
	return inspectionMetrics{
		tests:     add.NewCounterVec(prometheus.CounterOpts{Name: prefix + "inspections_total", Help: "Tests of providers."}, []string{"test", "outcome"}),
		providers: add.NewGaugeVec(prometheus.GaugeOpts{Name: prefix + "inspected_providers", Help: "Providers that inspections hold something against."}, []string{"state"}),
		overdue:   add.NewGauge(prometheus.GaugeOpts{Name: prefix + "providers_overdue", Help: "Providers that nobody scrubs, and whose copies have not been read whole in time."}),
		troubled:  add.NewGauge(prometheus.GaugeOpts{Name: prefix + "inspections_troubled", Help: "1 while failures are not counted, since too many providers do not answer the service."}),
		unsigned:  add.NewGauge(prometheus.GaugeOpts{Name: prefix + "penalties_unsigned", Help: "Results of inspections that wait for the daily limit, or for the auditors."}),
	}
}

func (m inspectionMetrics) set(s inspector.Summary) {
	m.providers.WithLabelValues("on_trial").Set(float64(s.OnTrial))
	m.providers.WithLabelValues("stopped").Set(float64(s.Stopped))
	m.providers.WithLabelValues("convicted").Set(float64(s.Convicted))
	m.unsigned.Set(float64(s.Unsigned))
	if m.troubled.Set(0); s.Troubled {
		m.troubled.Set(1)
	}
}
