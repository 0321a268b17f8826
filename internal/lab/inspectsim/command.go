package inspectsim

import (
	"fmt"
	"io"
	"runtime"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
)

// Command returns the command 'meshlab inspections'.
func Command() *cobra.Command {
	var honest, cheats int
	cmd := &cobra.Command{
		Use:   "inspections",
		Short: "Simulate a year of inspections with the product's rule",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			w := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
			printCheats(w, max(cheats, 1))
			printHonest(w, max(honest/len(HonestKinds), 1))
			return w.Flush()
		},
	}
	cmd.Flags().IntVar(&honest, "honest", 700, "how many honest providers live a year, in equal numbers of each kind")
	cmd.Flags().IntVar(&cheats, "cheats", 10_000, "how many providers try each way to cheat")
	return cmd
}

func printCheats(w io.Writer, providers int) {
	fmt.Fprintln(w, "CHEAT\tMEDIAN\t99%\tIN 3 HOURS\tPAY UNDER NEW KEYS")
	for i, cheat := range Cheats {
		c := Catch(cheat, providers, uint64(i))
		fmt.Fprintf(w, "%s\t%v\t%v\t%.2f%%\t%.1f%%\n", cheat.Name,
			c.Times[providers/2].Round(time.Minute), c.Times[providers*99/100].Round(time.Minute), 100*c.Within(3*time.Hour), 100*c.Pay)
	}
}

func printHonest(w io.Writer, each int) {
	fmt.Fprintln(w, "\nHONEST\tPROVIDERS\tCONVICTED\tSTOPS A YEAR\tLISTED\tGB A MONTH")
	for i, kind := range HonestKinds {
		var year Year
		var mu sync.Mutex
		var lives errgroup.Group
		lives.SetLimit(runtime.GOMAXPROCS(0))
		for n := range each {
			lives.Go(func() error {
				one := LiveAYear(kind, uint64(i)<<32|uint64(n))
				mu.Lock()
				defer mu.Unlock()
				year.Add(one)
				return nil
			})
		}
		_ = lives.Wait() // none fails
		fmt.Fprintf(w, "%s\t%d\t%d\t%.2f\t%.2f%%\t%.1f\n", kind.Name, each, year.Convicted, float64(year.Stops)/float64(each), 100*year.Listed(), year.MonthlyBytes()/1e9)
	}
}
