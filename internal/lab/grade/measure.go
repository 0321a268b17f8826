package grade

import (
	"cmp"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/auditor"
	"github.com/auditmesh/auditmesh/internal/lab/record"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// measure fills in an epoch's times and costs.
func (h *history) measure(e *Epoch) {
	cutoff := h.Schedule.Cutoff(e.Epoch)
	e.Steps = map[auditor.Step]float64{}
	for _, step := range []auditor.Step{auditor.Sealed, auditor.Decided, auditor.RootSigned, auditor.Final} {
		var times []float64
		for _, entry := range h.steps(step, e.Epoch) {
			times = append(times, entry.Time.Sub(cutoff).Seconds())
		}
		e.Steps[step] = record.Percentile(times, 50)
	}
	var computing []float64
	for _, entry := range h.steps(auditor.Computed, e.Epoch) {
		computing = append(computing, entry.Took.Seconds())
	}
	e.ComputeSeconds = record.Percentile(computing, 50)
	for _, entry := range h.of(record.Served, e.Epoch) {
		e.Served += entry.Count
	}

	waits, arrivals := h.waits(e.Epoch, cutoff)
	e.Arrival = record.Percentile(arrivals, 99)
	e.WaitMedian, e.Wait = record.Percentile(waits, 50), record.Percentile(waits, 99)
	e.WaitAfterEnd, e.WaitAfterFault = e.Wait+h.Schedule.Grace().Seconds(), e.Wait
	for _, act := range h.ActsOf(scenario.Kill, scenario.Pause, scenario.Partition, scenario.FullDisk) {
		if since := e.Wait - act.Until.Time(h.Schedule).Sub(cutoff).Seconds(); act.Until.Set() && since > 0 {
			e.WaitAfterFault = min(e.WaitAfterFault, since)
		}
	}
	h.costs(e)
	e.Requests = requests(h.of(record.Requests, e.Epoch))
}

// waits returns the seconds from cutoff until each client had verified this
// epoch or a later one, and a row under it. One that never did waited to the end.
// It also returns the seconds until the last answer that each needed had reached its machine.
func (h *history) waits(epoch mesh.Epoch, cutoff time.Time) (waits, arrivals []float64) {
	waits = make([]float64, h.Clients.Count)
	for i := range waits {
		waits[i] = h.Deadline().Sub(cutoff).Seconds()
	}
	arrivals = slices.Clone(waits)
	for _, e := range h.entries[record.Followed] {
		if e.Epoch >= epoch {
			waits[e.Who] = min(waits[e.Who], e.Time.Sub(cutoff).Seconds())
			arrivals[e.Who] = min(arrivals[e.Who], (e.Time.Sub(cutoff) - e.Took).Seconds())
		}
	}
	return waits, arrivals
}

// costs takes differences of the totals that auditors log at each verdict.
func (h *history) costs(e *Epoch) {
	last := map[int]record.Cost{}
	var micros []float64
	e.Reads = map[string]uint64{}
	defer func() { e.MicrosPerChallenge = spreadOf(micros) }()
	for _, entry := range h.entries[record.Usage] {
		now, before := *entry.Cost, last[entry.Who]
		last[entry.Who] = now
		if entry.Epoch != e.Epoch || !h.Honest(mesh.AuditorID(entry.Who)) {
			continue
		}
		if !before.Started.Equal(now.Started) {
			before = record.Cost{}
		}
		e.PeerBytes = max(e.PeerBytes, now.PeerBytes-before.PeerBytes)
		e.ProviderBytes = max(e.ProviderBytes, now.ProviderBytes-before.ProviderBytes)
		e.ClientBytes = max(e.ClientBytes, now.ClientBytes-before.ClientBytes)
		e.CPUSeconds = max(e.CPUSeconds, (now.CPU - before.CPU).Seconds())
		e.MemoryBytes = max(e.MemoryBytes, now.MemoryBytes)
		e.Voided += now.Voided - before.Voided
		for kind, count := range now.Reads {
			e.Reads[kind] += count - before.Reads[kind]
		}
		challenges := func(c record.Cost) uint64 { return c.Reads["planned"] + c.Reads["make_up"] + c.Reads["contest"] }
		if made := challenges(now) - challenges(before); made > 0 {
			micros = append(micros, float64((now.CPU-before.CPU).Microseconds())/float64(made))
		}
	}
}

// requests adds up the crowds' counts, and joins their samples of times.
func requests(entries []record.Entry) map[string]record.Latency {
	type sample struct{ millis, requests float64 }
	all, samples := map[string]record.Latency{}, map[string][]sample{}
	for _, e := range entries {
		sum := all[e.Note]
		all[e.Note] = record.Latency{Done: sum.Done + e.Latency.Done, Failed: sum.Failed + e.Latency.Failed, Max: max(sum.Max, e.Latency.Max)}
		for _, millis := range e.Millis {
			samples[e.Note] = append(samples[e.Note], sample{millis, float64(e.Latency.Done) / float64(len(e.Millis))})
		}
	}
	for kind, l := range all {
		slices.SortFunc(samples[kind], func(a, b sample) int { return cmp.Compare(a.millis, b.millis) })
		faster := 0.0
		for _, s := range samples[kind] {
			if faster < 0.5*float64(l.Done) {
				l.P50 = s.millis
			}
			if faster < 0.99*float64(l.Done) {
				l.P99 = s.millis
			}
			faster += s.requests
		}
		all[kind] = l
	}
	return all
}
