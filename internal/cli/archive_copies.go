package cli

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// copyFlags are shared by the commands that upload.
type copyFlags struct {
	archive.Copying
	verdicts clientFlags
}

func (f *copyFlags) add(cmd *cobra.Command) {
	cmd.Flags().BoolVar(&f.DryRun, "dry-run", false, "say what would be copied, and change nothing")
	cmd.Flags().Var((*byteCount)(&f.MaxBytes), "max-bytes", "upload at most this much, such as 500GB (default: no limit)")
	cmd.Flags().IntVar(&f.Parallel, "parallel", 0, "items copied at once (default: 8, or 64 of up to 1 MiB)")
	f.verdicts.add(cmd)
	genesis := cmd.PersistentFlags().Lookup("genesis")
	f.verdicts.genesis, genesis.DefValue, genesis.Usage = "", "", "the mesh's genesis `file` (default: the archive's own)"
}

// health returns what the latest verdict of the archive's mesh says of copies.
func (f *copyFlags) health(cmd *cobra.Command, a *archive.Archive) (*archive.Health, error) {
	if a.Genesis == nil {
		return nil, errors.New("the mesh is not founded yet, so there is no verdict")
	}
	f.verdicts.genesis = cmp.Or(f.verdicts.genesis, a.Path(archive.GenesisFile))
	if g, err := mesh.LoadGenesis(f.verdicts.genesis); err == nil && g.ID() != a.Genesis.ID() {
		return nil, fmt.Errorf("%s is not the genesis of this archive's mesh", f.verdicts.genesis)
	}
	c, err := f.verdicts.open(cmd)
	if err != nil {
		return nil, err
	}
	v, err := f.verdicts.choose(cmd, c)
	if err != nil {
		return nil, err
	}
	table, err := v.Table(cmd.Context())
	if err != nil {
		return nil, err
	}
	return archive.NewHealth(table.Epoch, table.Providers, table.Findings), nil
}

// avoidFailed keeps new copies from providers that fail, if there is a verdict
// to say which. Placing must still work while the mesh is down.
func (f *copyFlags) avoidFailed(cmd *cobra.Command, a *archive.Archive) {
	if a.Genesis == nil || a.Now().Before(a.Genesis.Schedule.Cutoff(a.Genesis.Schedule.First)) {
		return
	}
	if health, err := f.health(cmd, a); err != nil {
		cmd.PrintErrf("warning: choosing among all providers, failing or not, because %v\n", err)
	} else {
		f.Targets, f.Trials = health.Usable, health.Untested
	}
}

// copying returns a RunE that makes copies, and delivers the change that lists them.
func (f *copyFlags) copying(af *archiveFlags, run func(cmd *cobra.Command, a *archive.Archive, args []string) (*archive.Copied, error)) func(*cobra.Command, []string) error {
	return af.changing(func(cmd *cobra.Command, a *archive.Archive, args []string) (outcome, error) {
		allow, err := fetch.ParseAllow(f.verdicts.allow)
		if err != nil {
			return outcome{}, usageError(err)
		}
		if cmd.Flags().Changed("max-bytes") && f.MaxBytes == 0 {
			return outcome{}, usageError(errors.New("--max-bytes must be above 0; --dry-run copies nothing"))
		}
		if a.Genesis != nil && a.Genesis.Test {
			allow = append(allow, fetch.Loopback...)
		}
		f.Fetcher = fetch.New(fetch.Config{Allow: allow})
		plan := bufio.NewWriter(cmd.OutOrStdout())
		if f.DryRun && !wantsJSON(cmd) {
			f.Made = func(c archive.Copy) {
				fmt.Fprintf(plan, "%s  %8s  to %s\n", c.Item, humanize.IBytes(c.Size), c.Provider)
			}
		}
		got, err := run(cmd, a, args)
		if err := cmp.Or(err, plan.Flush()); err != nil {
			return outcome{}, err
		}
		out := outcome{details: got, text: func(w io.Writer) { f.print(w, got) }}
		if got.Failed.Count > 0 {
			out.shortfall = fmt.Errorf("%d items are still short of copies", got.Failed.Count)
		}
		return out, nil
	})
}

func (f *copyFlags) print(w io.Writer, got *archive.Copied) {
	made, released := "Made", "released"
	if f.DryRun {
		made, released = "Would make", "release"
	}
	printProblems(w, "short of copies:", got.Failed)
	printProblems(w, "gave up on provider", got.StruckOut)
	fmt.Fprintf(w, "%s %d copies (%s) and %s %d.\n", made, got.Copies.Count, humanize.IBytes(got.Bytes), released, got.Released)
	if got.Outdated > 0 {
		fmt.Fprintf(w, "%d earlier versions of files were replaced before they got a copy; 'archive files --all' lists them.\n", got.Outdated)
	}
	if got.Deferred > 0 {
		fmt.Fprintf(w, "--max-bytes leaves %d items for later.\n", got.Deferred)
	}
}

func (f *archiveFlags) placeCommand() *cobra.Command {
	var how copyFlags
	var copies int
	cmd := &cobra.Command{
		Use:   "place",
		Short: "Upload items until each has enough copies",
		Long: `Each copy goes to the provider daemon that holds least and has room, under another
payee if there is one. It is listed only once the provider has confirmed it.
Run the command again to go on after an interruption.`,
		Example: "  auditmesh archive place --copies 3",
		Args:    cobra.NoArgs,
		RunE: how.copying(f, func(cmd *cobra.Command, a *archive.Archive, _ []string) (*archive.Copied, error) {
			if a.Version.Totals().Items == 0 {
				cmd.PrintErrln("warning: the catalog has no items; 'archive import' lists files")
			}
			how.avoidFailed(cmd, a)
			return a.Place(cmd.Context(), copies, how.Copying)
		}),
	}
	how.add(cmd)
	cmd.Flags().IntVar(&copies, "copies", 3, "copies of each item")
	return cmd
}

func (f *archiveFlags) moveCommand() *cobra.Command {
	var how copyFlags
	var to string
	cmd := takeProviderAndItems(&cobra.Command{
		Use:     "move PROVIDER ITEM...|--all",
		Short:   "Copy items from a provider to others, then release the old copies",
		Long:    itemsHelp,
		Example: "  auditmesh archive move attic --all\n  auditmesh archive move attic /data/films/trailer.mkv --to cellar",
		RunE: how.copying(f, func(cmd *cobra.Command, a *archive.Archive, args []string) (*archive.Copied, error) {
			ids, err := a.Resolve(args[1:]...)
			if err != nil {
				return nil, err
			}
			if to == "" {
				how.avoidFailed(cmd, a)
			} else {
				target, err := a.Provider(to)
				if err != nil {
					return nil, err
				}
				how.Targets = func(p mesh.ProviderID) bool { return p == target.ID }
			}
			return a.Move(cmd.Context(), args[0], ids, how.Copying)
		}),
	})
	how.add(cmd)
	cmd.Flags().StringVar(&to, "to", "", "the `provider` to move them to (default: those that hold least)")
	return cmd
}
