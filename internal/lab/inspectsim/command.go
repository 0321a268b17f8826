package inspectsim

import (
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
)

// yearMesh is the most honest providers that share one mesh. Larger numbers run as several, on a core each.
const yearMesh = 400

// Command returns the command 'meshlab inspections'.
func Command() *cobra.Command {
	var honest, providers int
	var cheating float64
	var whole, root, slower bool
	cmd := &cobra.Command{
		Use:   "inspections",
		Short: "Simulate inspections with the product's rule and limits",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if cheating < 0 || cheating > 100 || honest < 0 || providers < 0 {
				return errors.New("--cheating is a percentage, and no number may be negative")
			}
			c := Crowd{Layout: Stripes, Cheats: Cheats, Troubled: true, Longest: day}
			if whole {
				c.Layout = WholeCopies
			}
			if slower {
				c.Cheats, c.Longest = SlowerCheats, 3*day
			}
			c.RootSigns, c.Each = root, int(float64(providers)*cheating/100)/len(c.Cheats)
			c.Honest = providers - c.Each*len(c.Cheats)
			w := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
			if c.Each > 0 {
				printCheats(w, c)
			}
			if honest > 0 {
				printHonest(w, c.Layout, honest)
			}
			return w.Flush()
		},
	}
	f := cmd.Flags()
	f.IntVar(&providers, "providers", 10_000, "the size of the mesh in which some cheat")
	f.Float64Var(&cheating, "cheating", 1, "the percentage of those that cheat, in equal numbers of each kind")
	f.BoolVar(&slower, "slower-cheats", false, "try the cheats that take over three hours, or are never unlisted")
	f.BoolVar(&whole, "whole-copies", false, "store four whole copies, not stripes of 32 of 80")
	f.BoolVar(&root, "root-signs", false, "have the root sign what is over the daily limits at once")
	f.IntVar(&honest, "honest", 160, "how many honest providers live a year, in equal numbers of each kind")
	return cmd
}

func printCheats(w io.Writer, c Crowd) {
	var anew []float64
	var both sync.WaitGroup
	both.Go(func() { anew = c.PayUnderNewKeys(1) })
	all := c.Catch(1)
	both.Wait()
	show := func(d time.Duration) any {
		if d == Never {
			return fmt.Sprint("over ", c.Longest)
		}
		return d.Round(time.Minute)
	}
	fmt.Fprintln(w, "CHEAT\tPROVIDERS\tMEDIAN\t99%\tIN 3 HOURS\tPAY AT THE END\tPAY UNDER NEW KEYS")
	for i, caught := range all {
		fmt.Fprintf(w, "%s\t%d\t%v\t%v\t%.2f%%\t%.1f%%\t%.1f%%\n", c.Cheats[i].Name, c.Each,
			show(caught.Times[c.Each/2]), show(caught.Times[c.Each*99/100]), 100*caught.Within(3*time.Hour), 100*caught.Pay, 100*anew[i])
	}
}

func printHonest(w io.Writer, layout Layout, providers int) {
	meshes, years := (providers+yearMesh-1)/yearMesh, make([]Year, len(HonestKinds))
	var mu sync.Mutex
	var all errgroup.Group
	all.SetLimit(runtime.GOMAXPROCS(0))
	for seed := range uint64(meshes) {
		all.Go(func() error {
			lived := LiveAYear(layout, max(providers/meshes/len(HonestKinds), 1), seed)
			mu.Lock()
			defer mu.Unlock()
			for i := range years {
				years[i].Add(lived[i])
			}
			return nil
		})
	}
	_ = all.Wait() // none fails
	fmt.Fprintln(w, "\nHONEST\tPROVIDERS\tCONVICTED\tSTOPS A YEAR\tLISTED\tPAY\tGB A MONTH")
	for i, y := range years {
		fmt.Fprintf(w, "%s\t%d\t%d\t%.2f\t%.2f%%\t%.2f%%\t%.1f\n", HonestKinds[i].Name, y.Providers, y.Convicted,
			float64(y.Stops)/float64(y.Providers), 100*y.Listed(), 100*y.Pay(), y.MonthlyBytes()/1e9)
	}
}
