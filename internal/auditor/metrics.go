package auditor

import (
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/auditmesh/auditmesh/internal/agree/replica"
)

// metrics counts what happens. What merely is, comes from Status at each scrape.
type metrics struct {
	registry *prometheus.Registry

	diskFailures, badMessages, receipts      prometheus.Counter
	events                                   *prometheus.CounterVec
	syncSeconds, computeSeconds, waitSeconds prometheus.Histogram
}

func newMetrics() *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(registry)
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Namespace: "auditmesh", Name: name, Help: help})
	}
	histogram := func(name, help string, least float64) prometheus.Histogram {
		buckets := prometheus.ExponentialBuckets(least, 2, 14)
		return factory.NewHistogram(prometheus.HistogramOpts{Namespace: "auditmesh", Name: name, Help: help, Buckets: buckets})
	}
	return &metrics{
		registry:     registry,
		diskFailures: counter("disk_failures_total", "Failed writes or syncs, and files found damaged."),
		badMessages:  counter("bad_messages_total", "Messages from peers that were malformed or forged."),
		receipts:     counter("receipts_total", "Own batches that a quorum acknowledged."),
		events: factory.NewCounterVec(prometheus.CounterOpts{
			Namespace: "auditmesh", Name: "protocol_events_total", Help: "Steps towards verdicts, and signs of trouble.",
		}, []string{"kind"}),
		syncSeconds:    histogram("sync_seconds", "Time to write and sync one group of records.", 0.0005),
		computeSeconds: histogram("compute_seconds", "Time to compute and store a verdict.", 0.005),
		waitSeconds:    histogram("verdict_wait_seconds", "Time from an epoch's cutoff until its verdict was served here.", 0.0625),
	}
}

func timed(h prometheus.Histogram, since time.Time) { h.Observe(time.Since(since).Seconds()) }

func (m *metrics) handler(n *node) http.Handler {
	current := prometheus.NewRegistry()
	current.MustRegister(prometheus.CollectorFunc(n.collect))
	// A compressor takes 0.8 MB, for an answer of a few kilobytes.
	return promhttp.HandlerFor(prometheus.Gatherers{m.registry, current}, promhttp.HandlerOpts{MaxRequestsInFlight: 4, DisableCompression: true})
}

func (n *node) collect(out chan<- prometheus.Metric) {
	emit := func(kind prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("auditmesh_"+name, help, nil, labels), kind, value)
	}
	gauge := func(name, help string, value float64) { emit(prometheus.GaugeValue, name, help, value, nil) }
	count := func(name, help string, value uint64, labels prometheus.Labels) {
		emit(prometheus.CounterValue, name, help, float64(value), labels)
	}
	s, flag := n.status(), map[bool]float64{true: 1}
	gauge("ready", "1 if the auditor takes part and serves clients.", flag[s.Ready])
	gauge("waits_for_word", "1 if the auditor signs nothing until running peers or the archive vouch for it.", flag[s.Phase == replica.Waiting])
	gauge("verdict_thin", "1 if the latest verdict verified under half of the providers.", flag[s.Thin])
	gauge("final_epoch", "The epoch of the latest verdict.", float64(s.Final))
	gauge("verdict_late_seconds", "Time since the cutoff of the next verdict, or 0 before it.", s.Late.Seconds())
	gauge("roster_auditors", "Auditors on the roster.", float64(s.Auditors))
	gauge("quorum_auditors", "Auditors that make a quorum.", float64(s.Quorum))
	gauge("connected_auditors", "Auditors connected, this one included.", float64(s.Connected))
	gauge("clock_offset_seconds", "This clock less the median of the peers'.", s.ClockOffset.Seconds())
	gauge("disk_free_bytes", "Space left for the data folder.", float64(s.DiskFree))
	gauge("imported_change", "The newest of the archive's changes that is imported.", float64(s.Imported))
	gauge("adopted_change", "The newest of the archive's changes that a verdict has adopted.", float64(s.Adopted))
	gauge("challenge_share", "The part of its planned challenges that the auditor makes. It is under 1 while its network cannot carry them.", s.Link.Share)
	gauge("new_connections_failing", "1 if peers answer pings, and new connections to them fail or are late.", flag[s.Link.NoConnections])
	gauge("unresolved_zones", "DNS zones of providers in which the resolver does not answer.", float64(len(s.Link.Unresolved)))
	gauge("cut_off", "1 if the auditor fails to reach most providers while its peers reach them.", flag[s.Audit.CutOff])
	gauge("alarm_ration", "The share of its ration for alarms that the auditor has left.", s.Audit.Trials.Ration)
	for reason, total := range map[string]int{"down": s.Audit.Trials.Down, "flaky": s.Audit.Trials.Flaky, "answering": s.Audit.Trials.Answering} {
		emit(prometheus.GaugeValue, "findings", "Providers by what this auditor says of them for bulletins.", float64(total), prometheus.Labels{"reason": reason})
	}
	gauge("problems", "Problems that the status command would list.", float64(len(s.Problems)))

	b := s.Bulletins
	gauge("bulletin_age_seconds", "Time since the newest bulletin was made, or since the auditor started if it has none.", n.bulletinAge(b).Seconds())
	gauge("reporting_auditors", "Auditors whose findings this one has, itself included. A bulletin needs a quorum.", float64(b.Reporting))
	for reason, listed := range map[string]int{"down": b.Down, "flaky": b.Flaky, "answering": b.Answering} {
		emit(prometheus.GaugeValue, "bulletin_providers", "Providers in the newest bulletin.", float64(listed), prometheus.Labels{"reason": reason})
	}
	for step, total := range map[string]uint64{"proposed": b.Proposed, "signed": b.Signed, "certified": b.Certified} {
		count("bulletins_total", "Bulletins that this auditor proposed, signed, and accepted as certified.", total, prometheus.Labels{"step": step})
	}

	count("batches_total", "Own batches signed.", s.Audit.Batches, nil)
	count("voided_challenges_total", "Challenges that do not count, because the auditor's own network was not proven to work around them.", s.Audit.Voided, nil)
	count("skipped_challenges_total", "Challenges that were not made, to relieve the auditor's own network.", s.Audit.Skipped, nil)
	count("probes_total", "New connections to peers that test the auditor's own network. Their 2 KiB each are in no count of bytes.", s.Audit.Probes, nil)
	count("missed_probes_total", "Probes that were late or refused.", s.Audit.MissedProbes, nil)
	for kind, total := range s.Audit.Reads.All {
		count("reads_total", "Reads from providers, by why they were made.", total, prometheus.Labels{"kind": kind})
	}
	count("alarms_raised_total", "Alarms that this auditor sent to its peers.", s.Audit.Trials.Raised, nil)
	count("alarms_heard_total", "Alarms from peers.", s.Audit.Trials.Heard, nil)
	count("alarms_deferred_total", "Alarms from peers that started no trial, because no ration paid for one.", s.Audit.Trials.Deferred, nil)
	count("trials_total", "Trials of providers that this auditor took part in.", s.Audit.Trials.Trials, nil)
	records := n.jobs.records.Counts()
	for fate, total := range map[string]uint64{"accepted": records.Accepted, "refused": records.Refused, "missed": records.Missed, "untraced": records.Untraced} {
		count("job_records_total", "Job records accepted, refused for lack of room, accepted but counted by no verdict, and due in verdicts that this auditor was away for.", total, prometheus.Labels{"fate": fate})
	}
	count("reruns_total", "Jobs run again.", s.Audit.Reruns, nil)
	count("refused_handshakes_total", "Connections to the peer port that were not from a member.", n.network.Stats().Refused, nil)
	for outcome, total := range map[string]uint64{
		"pass": s.Audit.Passed, "no_answer": s.Audit.NoAnswer, "bad_data": s.Audit.BadData, "not_asked": s.Audit.NotAsked,
	} {
		count("challenges_total", "Challenges by outcome.", total, prometheus.Labels{"outcome": outcome})
	}
	for party, total := range map[string]Bytes{"peers": s.Traffic.Peers, "providers": s.Traffic.Providers, "clients": s.Traffic.Clients} {
		count("received_bytes_total", "Bytes received, above TCP.", total.Received, prometheus.Labels{"party": party})
		count("sent_bytes_total", "Bytes sent, above TCP.", total.Sent, prometheus.Labels{"party": party})
	}
}
