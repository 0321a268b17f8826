package attacks

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Measure runs every attack, naming each part on progress as it starts.
func Measure(o Options, progress io.Writer) (*Report, error) {
	if o.Liars < 1 || o.Liars > faulty || o.Epochs < 2 || o.Providers < 1000 || o.Providers > 100_000 || o.Tries < 1 {
		return nil, fmt.Errorf("need 1 to %d liars, 2 epochs or more, 1,000 to 100,000 providers and 1 try or more; got %+v", faulty, o)
	}
	r := &Report{Options: o}
	for _, part := range []struct {
		name    string
		measure func()
	}{
		{"pass or fail", r.measureStanding},
		{"trust", r.measureTrust},
		{"scores", r.measureHarm},
		{"rewards", r.measureShares},
		{"searching for worse attacks", r.measureWorst},
	} {
		fmt.Fprintf(progress, "%d liars: %s\n", o.Liars, part.name)
		part.measure()
	}
	if o.CaseEpochs > 0 {
		rows, err := Cases(CaseOptions{
			Liars: o.Liars, Epochs: o.CaseEpochs, Flood: o.Flood, Seed: o.seed("cases", 0),
			Progress: func(simulation string, epoch mesh.Epoch) {
				if epoch%5 == 1 {
					fmt.Fprintf(progress, "%d liars: %s, epoch %d\n", o.Liars, simulation, epoch)
				}
			},
		})
		if err != nil {
			return nil, err
		}
		for _, row := range rows {
			r.Checks = append(r.Checks, Check{Name: row.Name, Target: row.Target, Measured: row.Measured, Met: row.Met})
		}
	}
	return r, nil
}

// outcome returns an error if the reports, which share a seed, missed a target.
func outcome(reports []*Report, allowLimits bool) error {
	missed, limits := 0, 0
	for _, r := range reports {
		all, stated := r.Missed()
		missed, limits = missed+all, limits+stated
	}
	if missed == 0 || allowLimits && missed == limits {
		return nil
	}
	return fmt.Errorf("%d targets were missed, of which %d are stated limits; --seed %d repeats this run", missed, limits, reports[0].Seed)
}

// Command returns meshlab's attacks command.
func Command() *cobra.Command {
	var (
		o                   Options
		liars               []int
		plots               string
		asJSON, allowLimits bool
	)
	cmd := &cobra.Command{
		Use:   "attacks",
		Short: "Measure how far liars can bend a verdict",
		Long: "Grades generated reports from 300 auditors with the product's scoring code, compares the\n" +
			"result with other methods, and searches for worse attacks. It fails if any target is missed,\n" +
			"even one that docs/concepts/scoring.md states as a limit, unless --allow-limits is given.",
		Example: "  meshlab attacks\n  meshlab attacks --liars 99 --epochs 10 --seed 7\n  meshlab attacks --plots docs/concepts/scoring",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if o.Seed == 0 {
				o.Seed = 1 + rand.Uint64N(1e9)
			}
			if plots != "" {
				return writeCharts(plots, o.Seed)
			}
			var reports []*Report
			for _, o.Liars = range liars {
				r, err := Measure(o, cmd.ErrOrStderr())
				if err != nil {
					return err
				}
				if asJSON {
					err = json.NewEncoder(cmd.OutOrStdout()).Encode(r)
				} else {
					err = r.Print(cmd.OutOrStdout())
				}
				if err != nil {
					return err
				}
				reports = append(reports, r)
			}
			return outcome(reports, allowLimits)
		},
	}
	f := cmd.Flags()
	f.IntSliceVar(&liars, "liars", []int{60, faulty}, "numbers of liars among the 300 auditors")
	f.IntVar(&o.Epochs, "epochs", 50, "epochs for each attack")
	f.IntVar(&o.CaseEpochs, "case-epochs", 10, "epochs for items, jobs, shut-outs and idle auditors (10 at least; 0 skips them)")
	f.IntVar(&o.Flood, "flood", 3, "false claims in each liar's batch in those cases (0: as many as fit, which is slow)")
	f.IntVar(&o.Providers, "providers", 10_000, "providers in the mesh in which trust is measured")
	f.IntVar(&o.Tries, "tries", 90, "attacks that the search tries for each aim")
	f.Uint64Var(&o.Seed, "seed", 0, "seed to repeat a run with (default: a fresh one)")
	f.StringVar(&plots, "plots", "", "only draw the charts, as SVG files in this `folder`")
	f.BoolVar(&allowLimits, "allow-limits", false, "succeed if the only misses are the limits that docs/concepts/scoring.md states")
	f.BoolVar(&asJSON, "json", false, "print one line of JSON for each number of liars")
	return cmd
}
