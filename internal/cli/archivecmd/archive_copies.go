package archivecmd

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/cli/option"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const copiesHelp = "raise the archive's number of copies to this, or state it if it has none"

// copyFlags are shared by the commands that upload.
type copyFlags struct {
	transfer.Copying
	mesh connect.ArchiveFlags
	// whole means that the command answers even for what --max-bytes leaves.
	whole bool
	// orElse continues the message about items that are short of copies.
	orElse string
}

func (f *copyFlags) add(cmd *cobra.Command) {
	cmd.Flags().BoolVar(&f.DryRun, "dry-run", false, "say what would be copied, and change nothing")
	cmd.Flags().Var((*option.ByteCount)(&f.MaxBytes), "max-bytes", "upload at most this much, such as 500GB (default: no limit)")
	cmd.Flags().IntVar(&f.Parallel, "parallel", 0, "items copied at once (default: 8 uploads, or 64 of up to 1 MiB, and up to 1024 fetches)")
	f.mesh.Add(cmd)
}

// followVerdicts makes copying go by the newest verdict, if there is one.
func (f *copyFlags) followVerdicts(cmd *cobra.Command, a *archive.Archive) *verdictWatch {
	watch := watchVerdicts(cmd, &f.mesh, a)
	f.Verdict, f.ReportDamage = watch.latestOrLate, watch.reportDamage
	return watch
}

// moveVerdicts is for how many verdicts a move waits. A new provider is verified by the third or fourth.
const moveVerdicts = 6

// awaitVerdicts lets a move send its change, and wait for verdicts that verify the new holders.
func (f *copyFlags) awaitVerdicts(cmd *cobra.Command, watch *verdictWatch) {
	waited := 0
	f.AwaitVerdict = func(items int) bool {
		if waited++; waited > moveVerdicts {
			return false
		}
		f.Listed()
		if waited == 1 {
			cmd.PrintErrf("%d old copies stay listed until a verdict verifies the other holders. Waiting for up to %d epochs; it is safe to interrupt, and to run the command again later.\n", items, moveVerdicts)
		}
		return watch.awaitNext()
	}
}

func (f *copyFlags) prepare(cmd *cobra.Command, a *archive.Archive) (err error) {
	if cmd.Flags().Changed("max-bytes") && f.MaxBytes == 0 {
		return exit.UsageError(errors.New("--max-bytes must be above 0; --dry-run copies nothing"))
	}
	f.Lookup = lookUpHost
	f.Fetcher, err = f.mesh.Fetcher(a)
	a.Fetcher = f.Fetcher
	return err
}

func lookUpHost(ctx context.Context, host string) ([]netip.Addr, error) {
	return net.DefaultResolver.LookupNetIP(ctx, "ip", host)
}

// copying returns a RunE that makes copies, and delivers the change that lists them.
func (f *copyFlags) copying(af *archiveFlags, run copyFunc) func(*cobra.Command, []string) error {
	return af.changing(f.copies(af, run))
}

// depositing is copying for a command that several folders may run at once.
func (f *copyFlags) depositing(af *archiveFlags, run copyFunc) func(*cobra.Command, []string) error {
	return af.changing(af.depositing(f.copies(af, run)))
}

type copyFunc = func(cmd *cobra.Command, a *archive.Archive, args []string) (*place.Copied, error)

func (f *copyFlags) copies(af *archiveFlags, run copyFunc) changeFunc {
	return func(cmd *cobra.Command, a *archive.Archive, args []string) (outcome, error) {
		if err := f.prepare(cmd, a); err != nil {
			return outcome{}, err
		}
		f.Listed = af.submitting(cmd, a)
		plan := bufio.NewWriter(cmd.OutOrStdout())
		if f.DryRun && !display.WantsJSON(cmd) {
			f.Made = func(c transfer.Copy) {
				fmt.Fprintf(plan, "%s  %8s  to %s\n", c.Item, humanize.IBytes(c.Size), c.Provider)
			}
		}
		before, _ := place.StoredCopies(a) // the command reports a damaged file
		got, err := run(cmd, a, args)
		if now, _ := place.StoredCopies(a); now.Inferred && now != before {
			cmd.PrintErrf("The archive had no number of copies. It now keeps %d of each item, as the catalog suggests; 'archive place --copies' changes that.\n", now.Copies)
		}
		if err := cmp.Or(err, plan.Flush()); err != nil {
			return outcome{}, err
		}
		out := outcome{details: got, text: func(w io.Writer) { f.print(w, got) }}
		if got.Failed.Count > 0 {
			out.shortfall = fmt.Errorf("%d items are still short of copies%s", got.Failed.Count, f.orElse)
		} else if got.Deferred > 0 && f.whole && !f.DryRun && got.NamesFailed == "" {
			out.shortfall = exit.NegativeError(fmt.Errorf("%d items are still short of copies, because of --max-bytes", got.Deferred))
		}
		if got.Unfreed.Count > 0 {
			out.shortfall = errors.Join(out.shortfall, fmt.Errorf("the room of %d items or stripes could not be freed", got.Unfreed.Count))
		}
		if f.Deposit {
			out.shortfall = errors.Join(out.shortfall, checkJoined(a))
		}
		if got.NamesFailed != "" {
			out.shortfall = errors.Join(out.shortfall, fmt.Errorf("the names are not stored in the mesh: %s", display.Printable(got.NamesFailed)))
		}
		return out, nil
	}
}

func (f *copyFlags) print(w io.Writer, got *place.Copied) {
	made, released := "Made", "released"
	if f.DryRun {
		made, released = "Would make", "release"
	}
	printProblems(w, "short of copies:", got.Failed)
	printProblems(w, "stuck:", got.Stuck)
	printProblems(w, "not freed:", got.Unfreed)
	printProblems(w, "gave up on provider", got.StruckOut)
	printStripes(w, got.Stripes, f.DryRun)
	fmt.Fprintf(w, "%s %d copies (%s) and %s %d.\n", made, got.Copies.Count, humanize.IBytes(got.Bytes), released, got.Released)
	if got.NamesStored {
		fmt.Fprintln(w, "Stored the names in the mesh, encrypted.")
	}
	if got.Relisted > 0 && f.DryRun {
		fmt.Fprintf(w, "The catalog lacks %d imported files, or has their sizes wrong. They would be listed and placed too.\n", got.Relisted)
	} else if got.Relisted > 0 {
		fmt.Fprintf(w, "Listed %d imported files that the catalog lacked, or had with a wrong size.\n", got.Relisted)
	}
	if got.Restored > 0 {
		fmt.Fprintf(w, "Read the lost copies of %d items whole, and listed them again.\n", got.Restored)
	}
	if got.Outdated > 0 {
		fmt.Fprintf(w, "%d earlier versions of files were replaced or deleted before they got a copy; 'archive files --all' lists them.\n", got.Outdated)
	}
	if got.Elsewhere > 0 {
		fmt.Fprintf(w, "%d files that another folder of the archive has imported have no copy yet, and cannot be read here; 'archive place' there uploads them.\n", got.Elsewhere)
	}
	if got.Deferred > 0 {
		fmt.Fprintf(w, "--max-bytes leaves %d items for later.\n", got.Deferred)
	}
}

// warnOfSpread says how many items lie worse than they would in a large and settled mesh.
func warnOfSpread(cmd *cobra.Command, got *place.Copied) {
	if got.Shared > 0 {
		cmd.PrintErrf("warning: %d items have copies that share a payee or a network, and could be lost together; 'place' and 'repair' move them once other providers have room and have passed for a while\n", got.Shared)
	}
	if got.AtNewcomers > 0 {
		cmd.PrintErrf("warning: %d items have several copies at providers that have passed for under %.0f days, since too few have passed longer\n", got.AtNewcomers, health.Probation.Hours()/24)
	}
}

// chooseCopies returns how many copies place is to make. With fewer, it lowers the archive's number to that.
func chooseCopies(cmd *cobra.Command, a *archive.Archive, copies int, folder string, fewer, dryRun bool) (int, error) {
	switch given := cmd.Flags().Changed("copies"); {
	case fewer && (!given || dryRun):
		return 0, exit.UsageError(errors.New("--fewer needs --copies, and cannot be a dry run"))
	case folder != "" && given:
		if err := setFolderCopies(cmd, a, folder, copies); err != nil {
			return 0, err
		}
	case fewer:
		return copies, place.SetCopies(a, copies)
	case given:
		return copies, nil
	}
	usual, err := place.UsualCopies(a)
	if stored, _ := place.StoredCopies(a); err == nil && (stored.Copies == 0 || stored.Inferred) && a.Totals().Placements > 0 {
		cmd.PrintErrf("Nobody has stated the archive's number of copies, so 'place' takes %d; --copies states another.\n", usual)
	}
	return usual, err
}

// setFolderCopies gives a folder a number of its own, which is no less than the archive's. 0 takes it back.
func setFolderCopies(cmd *cobra.Command, a *archive.Archive, folder string, copies int) error {
	usual, err := place.UsualCopies(a)
	if err != nil {
		return err
	} else if copies < usual && copies != 0 {
		return fmt.Errorf("no folder can have fewer than the archive's %d copies; give the other folders that number, and then lower the archive's with --fewer", usual)
	}
	return place.SetFolderCopies(cmd.Context(), a, folder, copies)
}

func (f *archiveFlags) placeCommand() *cobra.Command {
	how := copyFlags{whole: true}
	var copies int
	var fewer bool
	var folder string
	var coding codingFlags
	cmd := &cobra.Command{
		Use:   "place",
		Short: "Upload items until each has a stripe, or enough copies",
		Long: `From 50 homes on, new files are packed into erasure-coded stripes, with each shard in
another home. A stripe is listed only once it has been read back. In a smaller mesh,
or with --copies and no code, each file gets whole copies.

Each copy goes to a provider daemon that has room, chosen at random, apart from the
item's other copies. It is listed only once the provider has confirmed it.
The names are stored too, encrypted, so that 'archive recover' can get them back.
Copies that the latest verdict knows to be gone do not count. It exits with 0 only
if the signed catalog has all the copies, and with 3 if --max-bytes left some out.
Run the command again to go on after an interruption.

The archive remembers the highest --copies. 'repair' and 'move' keep every item at
that number, and only --fewer lowers it. With --folder, --copies is the number for that
folder alone, and for files that are imported into it later. If those are coded, they
keep so many whole copies beside their stripes.

The archive remembers --code too, which applies to new files. --convert gives stripes to
files that have whole copies. 'repair' releases the copies once the stripes have been audited.`,
		Example: "  auditmesh archive place\n  auditmesh archive place --code 4-of-8\n  auditmesh archive place --convert --folder /data/films\n  auditmesh archive place --copies 6 --folder /data/films/masters",
		Args:    cobra.NoArgs,
		RunE: how.depositing(f, func(cmd *cobra.Command, a *archive.Archive, _ []string) (*place.Copied, error) {
			if err := coding.check(cmd, folder, how.DryRun); err != nil {
				return nil, err
			}
			copies, err := chooseCopies(cmd, a, copies, folder, fewer, how.DryRun)
			if err != nil {
				return nil, err
			}
			how.Unstated, how.Deposit = !cmd.Flags().Changed("copies"), true
			how.followVerdicts(cmd, a)
			got, err := coding.place(cmd, a, copies, how.Copying)
			if err == nil {
				warnOfSpread(cmd, got)
			}
			if stored, _ := place.StoredCopies(a); stored.Copies > copies && err == nil {
				cmd.PrintErrf("warning: the archive keeps %d copies of each item, so 'repair' will add the rest; --fewer lowers that number\n", stored.Copies)
			}
			if err == nil && a.Totals().Items+got.Relisted == 0 {
				cmd.PrintErrln("warning: the catalog has no items; 'archive import' lists files")
			}
			return got, err
		}),
	}
	how.add(cmd)
	coding.add(cmd)
	cmd.Flags().IntVar(&copies, "copies", 0, "whole copies of each item that has no stripe (default: the archive's number, or 4; 3 with under four providers)")
	cmd.Flags().StringVar(&folder, "folder", "", "give --copies, --code or --convert to this imported `folder` alone; --copies 0 and --code auto take those back")
	cmd.Flags().Bool(noWaitFlag, false, "do not wait for a verdict if some auditor lacks the change; keep the files until a later run succeeds")
	cmd.Flags().BoolVar(&fewer, "fewer", false, "lower the archive's number to --copies; 'repair --trim' then releases the extra copies")
	return cmd
}

func (f *archiveFlags) moveCommand() *cobra.Command {
	how := copyFlags{orElse: ", or wait for a verdict; run the command again, or leave the rest to 'repair'"}
	var to string
	var noWait, later, cancel bool
	var copies int
	cmd := takeProviderAndItems(&cobra.Command{
		Use:   "move PROVIDER ITEM...|--all",
		Short: "Copy items from a provider to others, then release the old copies",
		Long: `An old copy is released once the item has the archive's number of others, at providers
that the newest verdict has verified. A new provider is verified about three epochs
after its first copy, and the command waits for that. What it leaves unfinished is
recorded, and 'repair' or the service finishes it.
` + itemsHelp,
		Example: "  auditmesh archive move attic --all\n  auditmesh archive move attic /data/films/trailer.mkv --to cellar",
		RunE: how.copying(f, func(cmd *cobra.Command, a *archive.Archive, args []string) (*place.Copied, error) {
			ids, err := names.Resolve(a, args[1:]...)
			if err != nil {
				return nil, err
			}
			if later {
				cmd.PrintErrln("The move is left to 'repair' or the service; 'repair status' shows how far it is.")
				return new(place.Copied), place.MoveLater(a, args[0], ids)
			} else if cancel {
				return new(place.Copied), place.CancelMove(a, args[0], ids)
			}
			if watch := how.followVerdicts(cmd, a); !noWait && !how.DryRun && how.Listed != nil {
				how.awaitVerdicts(cmd, watch)
			}
			if to != "" {
				target, err := a.Provider(to)
				if err != nil {
					return nil, err
				}
				how.Insist, how.Targets = true, func(p mesh.ProviderID) bool { return p == target.ID }
			}
			return place.Move(cmd.Context(), a, args[0], ids, copies, how.Copying)
		}),
	})
	how.add(cmd)
	cmd.Flags().StringVar(&to, "to", "", "the `provider` to move them to (default: any that have room)")
	cmd.Flags().IntVar(&copies, "copies", 0, copiesHelp)
	cmd.Flags().BoolVar(&noWait, "no-wait", false, "do not wait for a verdict; a later run releases the old copies")
	cmd.Flags().BoolVar(&later, "later", false, "only record the move, for 'repair' or the service to carry out")
	cmd.Flags().BoolVar(&cancel, "cancel", false, "take back a recorded move")
	cmd.MarkFlagsMutuallyExclusive("later", "cancel", "to")
	cmd.MarkFlagsMutuallyExclusive("later", "cancel", "dry-run")
	cmd.MarkFlagsMutuallyExclusive("later", "cancel", "copies")
	return cmd
}
