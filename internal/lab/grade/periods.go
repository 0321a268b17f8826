package grade

import (
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/lab/record"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A run is cut into at most mostPeriods periods, each a multiple of shortestPeriod.
const (
	shortestPeriod = 3 * record.SamplePace
	mostPeriods    = 20
)

// Period has the figures of a part of the run.
type Period struct {
	From float64 `json:"from_s"` // since the first epoch that was not skipped began
	// Down and Suspended count providers at the period's end.
	Down      int `json:"providers_down"`
	Suspended int `json:"providers_suspended"`
	Bulletins int `json:"bulletins"`

	Reads      int `json:"reads"`
	NoBulletin int `json:"reads_without_bulletin"`
	// The 99th percentiles of the time to the first byte, for items with a live holder.
	FirstByte    float64 `json:"first_byte_ms_p99"`
	FirstByteNew float64 `json:"first_byte_new_client_ms_p99"`

	// Honest auditors' reads: those planned, and two other kinds as a percentage of them.
	Planned      uint64  `json:"planned_reads"`
	TrialPercent float64 `json:"trial_reads_percent"`
	ExtraPercent float64 `json:"make_up_and_contest_reads_percent"`
	// VoidedPercent is for their challenges that did not count, because the auditor's link was not proven.
	VoidedPercent float64 `json:"voided_challenges_percent"`
	// An honest auditor's share of one core, clients included, and its traffic with peers and
	// providers in the busier direction, without TCP's headers.
	CorePercent Spread `json:"auditor_core_percent"`
	Mbit        Spread `json:"auditor_mbit"`
}

func (h *history) periods(rs *routes) (periods []Period) {
	length := shortestPeriod * (1 + (h.Ends().Sub(h.Begins())-1)/(mostPeriods*shortestPeriod))
	for from := h.Begins(); !from.Add(length).After(h.Ends()); from = from.Add(length) {
		periods = append(periods, h.period(rs, from, from.Add(length)))
	}
	return periods
}

func (h *history) period(rs *routes, from, until time.Time) Period {
	period := Period{From: from.Sub(h.Begins()).Seconds()}
	for p := range mesh.ProviderID(h.Providers) {
		if rs.down(p, until.Add(-1)) {
			period.Down++
		}
	}
	for _, b := range rs.bulletins {
		if b.Time().Before(until) {
			period.Suspended = int(b.providers.Count())
		}
		if b.Time().Before(until) && !b.Time().Before(from) {
			period.Bulletins++
		}
	}
	millis := map[bool][]float64{} // by whether the client was new
	for _, r := range rs.between(from, until) {
		period.Reads++
		if r.suspended == nil {
			period.NoBulletin++
		}
		if slices.ContainsFunc(r.Holders, func(p mesh.ProviderID) bool { return !rs.down(p, r.Began) }) {
			millis[r.newClient] = append(millis[r.newClient], 1000*r.FirstByte.Seconds())
		}
	}
	period.FirstByte, period.FirstByteNew = record.Percentile(millis[false], 99), record.Percentile(millis[true], 99)
	h.spending(&period, from, until)
	return period
}

// spending fills in what honest auditors used, from the first and last sample of each one's latest life in the period.
func (h *history) spending(period *Period, from, until time.Time) {
	first, last := map[int]record.Entry{}, map[int]record.Entry{}
	for _, e := range h.entries[record.Spent] {
		if e.Time.Before(from) || e.Time.After(until.Add(record.SamplePace/2)) {
			continue
		}
		if earlier, ok := first[e.Who]; !ok || !earlier.Cost.Started.Equal(e.Cost.Started) {
			first[e.Who] = e
		}
		last[e.Who] = e
	}
	var cores, mbits []float64
	reads, voided := map[string]uint64{}, uint64(0)
	for who, e := range last {
		a, b, seconds := first[who].Cost, e.Cost, e.Time.Sub(first[who].Time).Seconds()
		if seconds < 1 || !h.Honest(mesh.AuditorID(who)) {
			continue
		}
		bytes := max(b.SentBytes-a.SentBytes, b.PeerBytes+b.ProviderBytes-a.PeerBytes-a.ProviderBytes)
		cores, mbits = append(cores, 100*(b.CPU-a.CPU).Seconds()/seconds), append(mbits, 8e-6*float64(bytes)/seconds)
		voided += b.Voided - a.Voided
		for kind, count := range b.Reads {
			reads[kind] += count - a.Reads[kind]
		}
	}
	period.CorePercent, period.Mbit = spreadOf(cores), spreadOf(mbits)
	period.Planned = reads["planned"] + reads["patrol"] // a patrol read takes the place of a challenge whose run has ended
	period.TrialPercent = 100 * float64(reads["trial"]) / float64(max(period.Planned, 1))
	period.VoidedPercent = 100 * float64(voided) / float64(max(period.Planned, 1))
	period.ExtraPercent = 100 * float64(reads["make_up"]+reads["contest"]) / float64(max(period.Planned, 1))
}
