package cli

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// copyFlags are shared by the commands that upload.
type copyFlags struct {
	transfer.Copying
	mesh meshFlags
	// whole means that the command answers even for what --max-bytes leaves.
	whole bool
}

func (f *copyFlags) add(cmd *cobra.Command) {
	cmd.Flags().BoolVar(&f.DryRun, "dry-run", false, "say what would be copied, and change nothing")
	cmd.Flags().Var((*byteCount)(&f.MaxBytes), "max-bytes", "upload at most this much, such as 500GB (default: no limit)")
	cmd.Flags().IntVar(&f.Parallel, "parallel", 0, "items copied at once (default: 8, or 64 of up to 1 MiB)")
	f.mesh.add(cmd)
}

// avoidFailed makes copying go by the latest verdict, if there is one. A command that
// outlasts an epoch asks again.
func (f *copyFlags) avoidFailed(cmd *cobra.Command, a *archive.Archive) {
	state, asked := f.mesh.healthOrLate(cmd, a, nil), a.Epoch()
	f.Verdict = func() *health.Health {
		if now := a.Epoch(); now != asked {
			state, asked = f.mesh.healthOrLate(cmd, a, state), now
		}
		return state
	}
}

func (f *copyFlags) prepare(cmd *cobra.Command, a *archive.Archive) (err error) {
	if cmd.Flags().Changed("max-bytes") && f.MaxBytes == 0 {
		return usageError(errors.New("--max-bytes must be above 0; --dry-run copies nothing"))
	}
	f.Fetcher, err = f.mesh.fetcher(a)
	return err
}

// copying returns a RunE that makes copies, and delivers the change that lists them.
func (f *copyFlags) copying(af *archiveFlags, run func(cmd *cobra.Command, a *archive.Archive, args []string) (*place.Copied, error)) func(*cobra.Command, []string) error {
	return af.changing(func(cmd *cobra.Command, a *archive.Archive, args []string) (outcome, error) {
		if err := f.prepare(cmd, a); err != nil {
			return outcome{}, err
		}
		f.Listed = af.submitting(cmd, a)
		plan := bufio.NewWriter(cmd.OutOrStdout())
		if f.DryRun && !wantsJSON(cmd) {
			f.Made = func(c transfer.Copy) {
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
		} else if got.Deferred > 0 && f.whole && !f.DryRun && got.NamesFailed == "" {
			out.shortfall = negative(fmt.Errorf("%d items are still short of copies, because of --max-bytes", got.Deferred))
		}
		if got.NamesFailed != "" {
			out.shortfall = errors.Join(out.shortfall, fmt.Errorf("the names are not stored in the mesh: %s", printable(got.NamesFailed)))
		}
		return out, nil
	})
}

func (f *copyFlags) print(w io.Writer, got *place.Copied) {
	made, released := "Made", "released"
	if f.DryRun {
		made, released = "Would make", "release"
	}
	printProblems(w, "short of copies:", got.Failed)
	printProblems(w, "gave up on provider", got.StruckOut)
	fmt.Fprintf(w, "%s %d copies (%s) and %s %d.\n", made, got.Copies.Count, humanize.IBytes(got.Bytes), released, got.Released)
	if got.NamesStored {
		fmt.Fprintln(w, "Stored the names in the mesh, encrypted.")
	}
	if got.Relisted > 0 && f.DryRun {
		fmt.Fprintf(w, "The catalog lacks %d imported files, or has their sizes wrong. They would be listed and placed too.\n", got.Relisted)
	} else if got.Relisted > 0 {
		fmt.Fprintf(w, "Listed %d imported files that the catalog lacked, or had with a wrong size.\n", got.Relisted)
	}
	if got.Outdated > 0 {
		fmt.Fprintf(w, "%d earlier versions of files were replaced before they got a copy; 'archive files --all' lists them.\n", got.Outdated)
	}
	if got.Deferred > 0 {
		fmt.Fprintf(w, "--max-bytes leaves %d items for later.\n", got.Deferred)
	}
}

func (f *archiveFlags) placeCommand() *cobra.Command {
	how := copyFlags{whole: true}
	var copies int
	cmd := &cobra.Command{
		Use:   "place",
		Short: "Upload items until each has enough copies",
		Long: `Each copy goes to the provider daemon that holds least and has room, under another
payee if there is one. It is listed only once the provider has confirmed it.
The manifest is stored too, encrypted, so that 'archive recover' can get it back.
Copies that the latest verdict knows to be gone do not count. It exits with 0 only
if the signed catalog has all the copies, and with 3 if --max-bytes left some out.
Run the command again to go on after an interruption.`,
		Example: "  auditmesh archive place --copies 3",
		Args:    cobra.NoArgs,
		RunE: how.copying(f, func(cmd *cobra.Command, a *archive.Archive, _ []string) (*place.Copied, error) {
			how.avoidFailed(cmd, a)
			got, err := place.PlaceWithNames(cmd.Context(), a, copies, how.Copying)
			if err == nil && a.Version.Totals().Items+got.Relisted == 0 {
				cmd.PrintErrln("warning: the catalog has no items; 'archive import' lists files")
			}
			return got, err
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
		RunE: how.copying(f, func(cmd *cobra.Command, a *archive.Archive, args []string) (*place.Copied, error) {
			ids, err := names.Resolve(a, args[1:]...)
			if err != nil {
				return nil, err
			}
			if how.avoidFailed(cmd, a); to != "" {
				target, err := a.Provider(to)
				if err != nil {
					return nil, err
				}
				how.EvenFailing, how.Targets = true, func(p mesh.ProviderID) bool { return p == target.ID }
			}
			return place.Move(cmd.Context(), a, args[0], ids, how.Copying)
		}),
	})
	how.add(cmd)
	cmd.Flags().StringVar(&to, "to", "", "the `provider` to move them to (default: those that hold least)")
	return cmd
}
