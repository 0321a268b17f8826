package archivecmd

import (
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/archive/service"
	"github.com/auditmesh/auditmesh/internal/archive/year"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
)

// sampledStripes is how many stripes 'repair risk' simulates, unless it is given a number.
const sampledStripes = 5000

// usualCode returns the code that most of an archive's coded bytes have, or the zero Code if it has none.
func usualCode(a *archive.Archive) (usual stripe.Code, err error) {
	bytes := map[stripe.Code]uint64{}
	err = stripe.Each(a.Version, func(_ stripe.ID, s stripe.Stripe) error {
		if bytes[s.Code] += s.Length; bytes[s.Code] > bytes[usual] {
			usual = s.Code
		}
		return nil
	})
	return usual, err
}

// seenHabits returns the hours at which the service has usually seen each provider away, or nil if it has seen no such habit.
// One that is away at all hours has left, which the model has its own figure for.
func seenHabits(a *archive.Archive) (habits []plan.Hours) {
	const always = plan.Hours(1<<24 - 1)
	providers := a.Version.Providers()
	for p, hours := range service.Sleeps(a) {
		if p < len(providers) && !providers[p].Retired && hours != always {
			habits = append(habits, hours)
		}
	}
	if !slices.ContainsFunc(habits, func(hours plan.Hours) bool { return hours != 0 }) {
		return nil
	}
	return habits
}

func riskOfStripes(cmd *cobra.Command, a *archive.Archive, s year.Scenario, code stripe.Code) error {
	sleepers := fmt.Sprintf("%.3g%% sleep at night", 100*s.Volunteers.Sleeping)
	if habits := seenHabits(a); habits != nil && !cmd.Flags().Changed("sleeping") {
		s.Volunteers.Habits = habits
		s.Volunteers.Sleeping = float64(len(slices.DeleteFunc(slices.Clone(habits), func(hours plan.Hours) bool { return hours == 0 }))) / float64(len(habits))
		sleepers = fmt.Sprintf("%.3g%% are off at the hours that the service has seen", 100*s.Volunteers.Sleeping)
	}
	if !cmd.Flags().Changed("sample") {
		s.Items = sampledStripes
	}
	// The model would otherwise have fewer homes than providers. The dark region comes on top of the worst hour.
	s.OneMachineEach, s.Volunteers.Region = s.Providers < mostSimulatedProviders, 0
	out, err := year.RunStripes(cmd.Context(), s, code)
	if err != nil {
		return err
	}
	result := map[string]any{"code": code, "sample": s.Items, "volunteers": s.Volunteers, "outcome": out}
	return display.Show(cmd, result, func(w io.Writer) {
		fmt.Fprintf(w, "A simulated year with stripes of %s, rebuilt at %d, if %.3g%% of providers leave each month and %s:\n\n", code, code.RebuildAt(), 100*s.Volunteers.Leaving, sleepers)
		fmt.Fprintf(w, "share of the data lost, if each rebuild takes a week\t%.2g\n", out.Lost)
		fmt.Fprintf(w, "fewest shards that a stripe had\t%d\n", out.Fewest)
		fmt.Fprintf(w, "read; written each month\t%.1f%%; %.1f%% of the data\n", 100*out.Read, 100*out.Written)
		fmt.Fprintf(w, "space\t%.2f times the data\n", out.Space)
		fmt.Fprintf(w, "an item is unreadable for\t%.2g hours\n", out.UnreadableHours)
		fmt.Fprintf(w, "unreadable if %.0f%% more go dark: mean; worst hour\t%.2g%%; %.2g%%\n", 100*year.Dark, 100*out.MeanWhenDark, 100*out.WorstWhenDark)
	})
}
