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

	"github.com/auditmesh/auditmesh/internal/auditor"
	"github.com/auditmesh/auditmesh/internal/lab/record"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Report is the result of a run. docs/meshlab.md describes its fields.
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
	Violations           []Violation `json:"violations"`
	GoodProvidersFailed  int         `json:"good_providers_failed"`
	BadProvidersPassed   int         `json:"bad_providers_passed"`
	FalseAccusations     int         `json:"honest_accusations_of_good_providers"`

	VerdictWaitMax       float64 `json:"verdict_wait_s_max"`
	PeerBytesReceivedMax uint64  `json:"peer_bytes_received_max"`
	MemoryBytesMax       uint64  `json:"auditor_memory_bytes_max"`

	Epochs   []Epoch                   `json:"epochs"`
	Requests map[string]record.Latency `json:"requests"`
}

// Epoch holds the figures of one epoch. Times are seconds after its cutoff.
type Epoch struct {
	Epoch        mesh.Epoch `json:"epoch"`
	Root         mesh.Hash  `json:"root"`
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
	WaitMedian     float64                  `json:"verdict_wait_median_client_s"`
	WaitAfterFault float64                  `json:"verdict_wait_after_fault_s"`
	WaitAfterEnd   float64                  `json:"verdict_wait_after_last_challenge_s"`
	ComputeSeconds float64                  `json:"compute_s_median"`
	VerifySeconds  float64                  `json:"outsider_verify_s"`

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
	r := &Report{
		Auditors: w.Auditors, Providers: w.Providers, Items: w.Items, EpochSeconds: w.Epoch.Seconds(), Slow: w.Slowdown,
		OutcomesGenerated: w.Generated, Violations: []Violation{}, Requests: requests(h.entries[record.Requests]),
	}
	g := &grader{h, r, map[int]int{}}
	observations := 0
	for epoch := w.Schedule.First; epoch <= w.LastEpoch(); epoch++ {
		g.oneRoot(epoch)
		if e, ok := g.epoch(epoch); ok {
			r.Epochs = append(r.Epochs, e)
			observations += e.Observations
			r.VerdictWaitMax = max(r.VerdictWaitMax, e.Wait)
			r.PeerBytesReceivedMax = max(r.PeerBytesReceivedMax, e.PeerBytes)
		}
	}
	g.neverBackwards()
	r.EpochsFinalized = len(r.Epochs)
	r.ObservationsPerEpoch = observations / max(len(r.Epochs), 1)
	for _, e := range h.entries[record.Usage] {
		if w.Honest(mesh.AuditorID(e.Who)) {
			r.MemoryBytesMax = max(r.MemoryBytesMax, e.Cost.MemoryBytes)
		}
	}
	return r, nil
}

func (g *grader) epoch(epoch mesh.Epoch) (Epoch, bool) {
	witnessed := g.of(record.Witnessed, epoch)
	if len(witnessed) == 0 {
		if len(g.steps(auditor.Final, epoch)) == 0 {
			g.broke(5, "epoch %d never became final", epoch)
		} else {
			g.broke(3, "epoch %d: an outsider could not check it: %s", epoch, g.lastNote(record.Unchecked, epoch))
		}
		return Epoch{}, false
	}
	root, review := witnessed[0].Hash, witnessed[0].Review
	if review.Recomputed != root {
		g.broke(3, "epoch %d: the root is %s, but recomputing gives %s", epoch, root.Short(), review.Recomputed.Short())
	}
	e := Epoch{
		Epoch: epoch, Root: root, Observations: review.Observations, Batches: len(review.Batches),
		MadePercent:   100 * float64(review.Made) / float64(max(review.Planned, 1)),
		Receipts:      g.acknowledgedMeansIncluded(epoch, review),
		FailedByGroup: map[string]int{}, FailedCopies: len(review.FailedCopies), Cheats: len(review.Cheats),
		Disputed: len(review.Disputed), Unverified: review.Unverified,
		Jobs: len(g.of(record.JobDone, epoch)), VerifySeconds: witnessed[0].Took.Seconds(),
	}
	g.badProvidersFail(epoch, review)
	g.goodProvidersPass(epoch, review)
	for _, p := range review.Failed {
		e.FailedByGroup[g.ProviderGroup(p)]++
	}
	for a, weight := range review.Trust {
		if !g.Honest(mesh.AuditorID(a)) {
			e.LiarsWeight += weight
		}
	}
	g.measure(&e)
	g.load(&e, review)
	return e, true
}

func (h *history) lastNote(kind string, epoch mesh.Epoch) string {
	entries := h.of(kind, epoch)
	if len(entries) == 0 {
		return "the run ended first"
	}
	return entries[len(entries)-1].Note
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
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "epoch\troot\tobservations\tmade\tbatches\tdecided\tfinal\tmedian wait\twait\tafter fault\tpeers MB\tCPU s\tµs each\tpeak load\tunverified\tdisputed\tliars\tlost\tcheats\tfailed")
	for _, e := range r.Epochs {
		var failed []string
		for _, group := range slices.Sorted(maps.Keys(e.FailedByGroup)) {
			failed = append(failed, fmt.Sprintf("%d %s", e.FailedByGroup[group], group))
		}
		fmt.Fprintf(w, "%d\t%s\t%d\t%.1f%%\t%d\t%.2f\t%.2f\t%.2f\t%.2f\t%.2f\t%.1f\t%.1f\t%.1f\t%.1f\t%d\t%d\t%.1f%%\t%d\t%d\t%s\n", e.Epoch, e.Root.Short(), e.Observations,
			e.MadePercent, e.Batches, e.Steps[auditor.Decided], e.Steps[auditor.Final], e.WaitMedian, e.Wait, e.WaitAfterFault,
			float64(e.PeerBytes)/1e6, e.CPUSeconds, e.MicrosPerChallenge.Median, e.PeakLoad, e.Unverified, e.Disputed, 100*e.LiarsWeight, e.FailedCopies, e.Cheats, strings.Join(failed, ", "))
	}
	for _, kind := range slices.Sorted(maps.Keys(r.Requests)) {
		l := r.Requests[kind]
		fmt.Fprintf(w, "%s: %d done, %d failed; median %.1f ms, slowest 1%% %.1f ms, worst %.1f ms\n", kind, l.Done, l.Failed, l.P50, l.P99, l.Max)
	}
	for _, v := range r.Violations {
		fmt.Fprintf(w, "PROMISE %d BROKEN: %s\n", v.Promise, v.What)
	}
	fmt.Fprintf(w, "%d epochs final; %d promises broken; %d good providers failed; worst wait %.2f s; auditor memory %.0f MB\n",
		r.EpochsFinalized, r.PromisesBroken, r.GoodProvidersFailed, r.VerdictWaitMax, float64(r.MemoryBytesMax)/1e6)
	return w.Flush()
}
