package grade

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/auditmesh/auditmesh/history/check"
	"github.com/auditmesh/auditmesh/internal/auditor"
	"github.com/auditmesh/auditmesh/internal/lab/record"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Report is the result of a run. docs/internals/meshlab.md describes its fields.
type Report struct {
	Auditors          int     `json:"auditors"`
	Providers         int     `json:"providers"`
	Items             int     `json:"items"`
	EpochSeconds      float64 `json:"epoch_s"`
	Slow              int     `json:"slow"`
	OutcomesGenerated bool    `json:"outcomes_generated"`

	EpochsFinalized      int         `json:"epochs_finalized"`
	ObservationsPerEpoch int         `json:"observations_per_epoch"`
	PromisesBroken       int         `json:"promises_broken"`
	RulesBroken          int         `json:"rules_broken"` // those on pay, recovery and floods too
	Violations           []Violation `json:"violations"`
	GoodProvidersFailed  int         `json:"good_providers_failed"`
	BadProvidersPassed   int         `json:"bad_providers_passed"`
	FalseAccusations     int         `json:"honest_accusations_of_good_providers"`

	VerdictWaitMax       float64 `json:"verdict_wait_s_max"`
	PeerBytesReceivedMax uint64  `json:"peer_bytes_received_max"`
	MemoryBytesMax       uint64  `json:"auditor_memory_bytes_max"`

	Epochs   []Epoch                   `json:"epochs"`
	Requests map[string]record.Latency `json:"requests"`

	Deliveries []record.Delivery `json:"deliveries,omitzero"`

	PerfectSuspended int               `json:"perfect_providers_suspended"`
	GuessedBulletins int               `json:"reads_with_unlogged_bulletin"`
	Groups           map[string]*Group `json:"groups"`
	Periods          []Period          `json:"periods"`
	Whole            Period            `json:"whole_run"`

	Processes       map[string]Process `json:"processes"`
	ListenOverflows map[string]int     `json:"listen_overflows"`

	real   bool
	record *check.History
	rules  check.Report
}

// maxViolations bounds how many breaches of one rule a report spells out.
const maxViolations = 10

// Violation is one breach of a rule. Its promise is numbered as in docs/concepts/guarantees.md, or is 0 if it has none.
type Violation struct {
	Promise int    `json:"promise"`
	Rule    string `json:"rule"`
	What    string `json:"what"`
}

// Epoch holds the figures of one epoch. Times are seconds after its cutoff.
type Epoch struct {
	Epoch        mesh.Epoch `json:"epoch"`
	Root         mesh.Hash  `json:"root"`
	Unwitnessed  bool       `json:"unwitnessed,omitzero"`
	Observations int        `json:"observations"`
	MadePercent  float64    `json:"planned_challenges_made_percent"`
	Served       int        `json:"requests_at_providers"`
	// Reads counts honest auditors' reads by kind, since the verdict before.
	Reads  map[string]uint64 `json:"reads"`
	Voided uint64            `json:"voided_challenges"`
	// PeakLoad is the most requests to one provider in one slot, over its plan. Under 1.5 it may be 0.
	PeakLoad float64 `json:"peak_load_over_plan"`
	Batches  int     `json:"batches"`
	Receipts int     `json:"receipts"`

	// FailedByGroup counts failed providers by their group in the scenario.
	FailedByGroup map[string]int `json:"failed_by_group"`
	Disputed      int            `json:"disputed"`
	Unverified    int            `json:"unverified"`
	FailedCopies  int            `json:"failed_copies"`
	Cheats        int            `json:"cheats"`
	Jobs          int            `json:"jobs"`
	LiarsWeight   float64        `json:"liars_weight"`

	// Steps has the median honest auditor's time for each step.
	Steps          map[auditor.Step]float64 `json:"steps_s"`
	Wait           float64                  `json:"verdict_wait_s"`
	Arrival        float64                  `json:"verdict_arrival_s"`
	WaitMedian     float64                  `json:"verdict_wait_median_client_s"`
	WaitAfterFault float64                  `json:"verdict_wait_after_fault_s"`
	WaitAfterEnd   float64                  `json:"verdict_wait_after_last_challenge_s"`
	ComputeSeconds float64                  `json:"compute_s_median"`
	VerifySeconds  float64                  `json:"outsider_verify_s"`

	// Daemons is set if some providers follow verdicts.
	Daemons *Daemons `json:"daemons,omitzero"`

	// Phases and Stragglers are set if the run traced its closes.
	Phases     []Phase     `json:"phases,omitzero"`
	Stragglers []Straggler `json:"last_auditors,omitzero"`

	// The most that an honest auditor used between the last verdict and this one.
	PeerBytes     uint64  `json:"peer_bytes_received_max"`
	ProviderBytes uint64  `json:"provider_bytes_received_max"`
	ClientBytes   uint64  `json:"client_bytes_sent_max"`
	CPUSeconds    float64 `json:"cpu_s_max"`
	MemoryBytes   uint64  `json:"memory_bytes_max"` // since its start

	// MicrosPerChallenge is an honest auditor's whole processor time over its challenges.
	MicrosPerChallenge Spread `json:"cpu_us_per_challenge"`
	// BusyPercent is how busy the machines were, by role.
	BusyPercent map[string]Spread         `json:"machines_busy_percent"`
	Requests    map[string]record.Latency `json:"requests"`
}

// Grade reads the logs below dir and judges the run.
func Grade(w *world.World, dir string) (*Report, error) {
	h, err := readHistory(w, dir)
	if err != nil {
		return nil, err
	}
	judged, err := check.Open(dir)
	if err != nil {
		return nil, err
	}
	r := &Report{
		real: w.Real, record: judged, EpochsFinalized: judged.Recomputed(),
		Auditors: w.Auditors, Providers: w.Providers, Items: w.Items, EpochSeconds: w.Epoch.Seconds(), Slow: w.Slowdown,
		OutcomesGenerated: w.Generated, Violations: []Violation{}, Requests: requests(h.entries[record.Requests]),
	}
	r.judge()
	observations, reviewed := 0, 0
	for epoch := w.Schedule.First; epoch <= w.LastEpoch(); epoch++ {
		var e Epoch
		if witnessed := h.of(record.Witnessed, epoch); len(witnessed) > 0 {
			e = h.epoch(witnessed[0])
			r.countWronged(epoch, witnessed[0].Review)
			observations, reviewed = observations+e.Observations, reviewed+1
		} else if final := h.steps(auditor.Final, epoch); len(final) > 0 { // its times do not need the witness
			e = h.epoch(record.Entry{Epoch: epoch, Hash: final[0].Hash, Review: new(record.Review)})
			e.Unwitnessed = true
		} else {
			continue
		}
		r.Epochs = append(r.Epochs, e)
		r.VerdictWaitMax = max(r.VerdictWaitMax, e.Wait)
		r.PeerBytesReceivedMax = max(r.PeerBytesReceivedMax, e.PeerBytes)
	}
	r.ObservationsPerEpoch = observations / max(reviewed, 1)
	for _, e := range h.entries[record.Usage] {
		if w.Honest(mesh.AuditorID(e.Who)) {
			r.MemoryBytesMax = max(r.MemoryBytesMax, e.Cost.MemoryBytes)
		}
	}
	if !w.Real {
		r.measureRouting(h)
		for _, e := range h.entries[record.Delivered] {
			r.Deliveries = append(r.Deliveries, *e.Delivery)
		}
		r.Processes, r.ListenOverflows = h.processes(), h.overflows()
	}
	return r, nil
}

// measureRouting fills in how clients treated providers, and what that cost.
func (r *Report) measureRouting(h *history) {
	rs := h.routes()
	r.Groups, r.Periods, r.Whole = h.groups(rs), h.periods(rs), h.period(rs, h.Begins(), h.Ends())
	r.GuessedBulletins = rs.guessed
	for _, g := range r.Groups {
		r.PerfectSuspended += g.PerfectSuspended
	}
}

// judge fills in what the judge's rules find.
func (r *Report) judge() {
	r.rules = r.record.Judge()
	promises := map[int]bool{}
	for _, result := range r.rules {
		for _, what := range result.Violations[:min(maxViolations, len(result.Violations))] {
			r.Violations = append(r.Violations, Violation{result.Promise, result.Rule, what})
			promises[result.Promise] = true
		}
		if r.RulesBroken += min(1, len(result.Violations)); result.Rule == "bad-providers-fail" || result.Rule == "shirkers-fail" {
			r.BadProvidersPassed += len(result.Violations)
		}
	}
	delete(promises, 0)
	r.PromisesBroken = len(promises)
}

// countWronged counts the failures and accusations of good providers, whether or not a promise forbids them.
func (r *Report) countWronged(epoch mesh.Epoch, review *record.Review) {
	good := r.record.Good(int(epoch))
	for _, p := range review.Failed {
		if good(int(p)) {
			r.GoodProvidersFailed++
		}
	}
	for _, a := range review.Accused {
		if good(int(a.Provider)) {
			r.FalseAccusations += a.Failures
		}
	}
}

func (h *history) epoch(witnessed record.Entry) Epoch {
	epoch, review := witnessed.Epoch, witnessed.Review
	e := Epoch{
		Epoch: epoch, Root: witnessed.Hash, Observations: review.Observations, Batches: len(review.Batches),
		MadePercent:   100 * float64(review.Made) / float64(max(review.Planned, 1)),
		Receipts:      len(h.of(string(auditor.ReceiptObtained), epoch)),
		FailedByGroup: map[string]int{}, FailedCopies: len(review.FailedCopies), Cheats: len(review.Cheats),
		Disputed: len(review.Disputed), Unverified: review.Unverified,
		Jobs: len(h.of(record.JobDone, epoch)), VerifySeconds: witnessed.Took.Seconds(),
	}
	for _, p := range review.Failed {
		e.FailedByGroup[h.ProviderGroup(p)]++
	}
	for a, weight := range review.Trust {
		if !h.Honest(mesh.AuditorID(a)) {
			e.LiarsWeight += weight
		}
	}
	h.measure(&e)
	e.Daemons = h.daemons(epoch)
	e.Phases, e.Stragglers = h.phases(epoch)
	h.load(&e, review)
	return e
}

// Save writes the report as JSON.
func (r *Report) Save(path string) error {
	data, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(data, '\n'), 0o644)
}

// Print writes the report for people.
func (r *Report) Print(out io.Writer) error {
	if r.real {
		r.record.Print(out)
		r.rules.Print(out)
		return nil
	}
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "epoch\troot\tobservations\tmade\tbatches\tdecided\tfinal\tmedian wait\tarrived\twait\tafter fault\tpeers MB\tCPU s\tµs each\tpeak load\tunverified\tdisputed\tliars\tlost\tcheats\tfailed")
	for _, e := range r.Epochs {
		var failed []string
		for _, group := range slices.Sorted(maps.Keys(e.FailedByGroup)) {
			failed = append(failed, fmt.Sprintf("%d %s", e.FailedByGroup[group], group))
		}
		fmt.Fprintf(w, "%d\t%s\t%d\t%.1f%%\t%d\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f\t%.1f\t%.1f\t%.1f\t%.1f\t%d\t%d\t%.1f%%\t%d\t%d\t%s\n", e.Epoch, e.Root.Short(), e.Observations,
			e.MadePercent, e.Batches, e.Steps[auditor.Decided], e.Steps[auditor.Final], e.WaitMedian, e.Arrival, e.Wait, e.WaitAfterFault,
			float64(e.PeerBytes)/1e6, e.CPUSeconds, e.MicrosPerChallenge.Median, e.PeakLoad, e.Unverified, e.Disputed, 100*e.LiarsWeight, e.FailedCopies, e.Cheats, strings.Join(failed, ", "))
	}
	for _, kind := range slices.Sorted(maps.Keys(r.Requests)) {
		l := r.Requests[kind]
		fmt.Fprintf(w, "%s: %d done, %d failed; median %.1f ms, slowest 1%% %.1f ms, worst %.1f ms\n", kind, l.Done, l.Failed, l.P50, l.P99, l.Max)
	}
	for _, e := range r.Epochs {
		if e.Unwitnessed {
			fmt.Fprintf(w, "WARNING: the witness did not recompute epoch %d, so its line has only times and costs.\n", e.Epoch)
		}
	}
	r.printDaemons(w)
	r.printDeliveries(w)
	r.printPhases(w)
	r.printProcesses(w)
	if r.Whole.Reads > 0 {
		r.printPeriods(w)
		r.printGroups(w)
	}
	fmt.Fprintln(w)
	for _, v := range r.Violations {
		if v.Promise > 0 {
			fmt.Fprintf(w, "PROMISE %d BROKEN: %s (%s)\n", v.Promise, v.What, v.Rule)
		} else {
			fmt.Fprintf(w, "RULE BROKEN: %s (%s)\n", v.What, v.Rule)
		}
	}
	fmt.Fprintf(w, "%d epochs final; %d promises broken; %d good providers failed; %d perfect providers suspended; worst wait %.2f s; auditor memory %.0f MB\n",
		r.EpochsFinalized, r.PromisesBroken, r.GoodProvidersFailed, r.PerfectSuspended, r.VerdictWaitMax, float64(r.MemoryBytesMax)/1e6)
	return w.Flush()
}
