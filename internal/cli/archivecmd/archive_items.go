package archivecmd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/cli/streams"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const itemsHelp = "An ITEM is an ID, or the path of an imported file."

func (f *archiveFlags) inventoryCommand() *cobra.Command {
	var how archive.Inventory
	var bringBack bool
	cmd := &cobra.Command{
		Use:   "inventory FILE",
		Short: "List copies that providers already have, from CSV or JSON Lines",
		Long: `Each row has a hash (BLAKE3, as b3sum prints it), a size in bytes and a provider's
name. Nothing is imported if any line is wrong. FILE may be - for standard input.`,
		Example: "  auditmesh archive inventory all.csv\n  auditmesh archive inventory attic.jsonl --provider attic",
		Args:    cobra.ExactArgs(1),
		RunE: f.changing(func(cmd *cobra.Command, a *archive.Archive, args []string) (outcome, error) {
			in := cmd.InOrStdin()
			if args[0] != "-" {
				file, err := streams.OpenInput(cmd.Context(), args[0])
				if err != nil {
					return outcome{}, err
				}
				defer file.Close()
				in = file
			}
			if !bringBack {
				how.TakenDown = func() (map[mesh.ItemID]bool, error) { return names.TakenDown(a) }
			} else if err := names.CheckMayBringBack(a); err != nil {
				return outcome{}, err
			}
			var got *archive.Listed
			err := place.FollowInventory(a, func() (err error) {
				got, err = a.ImportInventory(cmd.Context(), io.TeeReader(in, a.NewInput()), how)
				return err
			})
			if err != nil && !errors.Is(err, archive.ErrNoChange) {
				return outcome{}, fmt.Errorf("%s: %w", args[0], err)
			}
			if wanted, _ := place.StoredCopies(a); wanted.Inferred && got.NewPlacements > 0 {
				a.Warn(fmt.Sprintf("repair keeps each item at %d copies, a number that nobody has stated; state it with 'archive place --copies N'", wanted.Copies))
			}
			return outcome{details: got, text: func(w io.Writer) {
				fmt.Fprintf(w, "%d rows give %d new items and %d new copies (%s).\n", got.Rows, got.NewItems, got.NewPlacements, humanize.IBytes(got.NewBytes))
				if got.Due > 0 {
					fmt.Fprintf(w, "They are audited from epoch %d.\n", got.Due)
				}
				if got.Dropped > 0 {
					fmt.Fprintf(w, "Left out %d items, such as %s, that have been dropped; --bring-back lists them again.\n", got.Dropped, got.FirstDropped)
				}
			}}, nil
		}),
	}
	cmd.Flags().StringVar(&how.Provider, "provider", "", "the `provider` that the file is from; rows may name no other")
	cmd.Flags().BoolVar(&how.Copying, "copying", false, "the copies are still to be made: leave time for that, unpaid")
	cmd.Flags().BoolVar(&how.DryRun, "dry-run", false, "check and count, but change nothing")
	cmd.Flags().BoolVar(&bringBack, "bring-back", false, "list also the items that have been dropped by their IDs")
	new(connect.ArchiveFlags).Add(cmd) // it reaches no provider, but scripts give it the same flags as import
	return cmd
}

// takeProviderAndItems gives cmd the arguments PROVIDER ITEM..., or PROVIDER
// and --all, so that an empty shell variable never means every item.
func takeProviderAndItems(cmd *cobra.Command) *cobra.Command {
	all := cmd.Flags().Bool("all", false, "every item that the provider holds")
	cmd.Args = func(_ *cobra.Command, args []string) error {
		if len(args) == 0 || (len(args) == 1) != *all {
			return errors.New("name a provider, and then either items or --all")
		}
		return nil
	}
	return cmd
}

func (f *archiveFlags) assignCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "assign PROVIDER ITEM...",
		Short:   "Place items on a provider that will copy them by other means",
		Long:    "They are neither audited nor paid for until the time for copying ends, or 'archive done'.\n" + itemsHelp,
		Example: "  auditmesh archive assign bucket /data/films/trailer.mkv",
		Args:    cobra.MinimumNArgs(2),
		RunE: f.changing(func(_ *cobra.Command, a *archive.Archive, args []string) (outcome, error) {
			ids, err := names.Resolve(a, args[1:]...)
			if err != nil {
				return outcome{}, err
			}
			due, err := a.Assign(args[0], ids)
			if err != nil {
				return outcome{}, err
			}
			return outcome{details: map[string]mesh.Epoch{"due": due}, text: func(w io.Writer) {
				fmt.Fprintf(w, "The copies are audited from epoch %d.\n", due)
			}}, nil
		}),
	}
}

func (f *archiveFlags) doneCommand() *cobra.Command {
	return takeProviderAndItems(&cobra.Command{
		Use:     "done PROVIDER ITEM...|--all",
		Short:   "Mark assigned copies as finished, so that audits and pay begin",
		Long:    itemsHelp,
		Example: "  auditmesh archive done bucket --all",
		RunE: f.simply(func(a *archive.Archive, args []string) error {
			ids, err := names.Resolve(a, args[1:]...)
			if err != nil {
				return err
			}
			return a.MarkDone(args[0], ids)
		}),
	})
}

func (f *archiveFlags) releaseCommand() *cobra.Command {
	var force bool
	var reach connect.ArchiveFlags
	reach.Options.HTTPClient = deliver.AuditorClient // the auditors that get the change, wherever they are
	cmd := takeProviderAndItems(&cobra.Command{
		Use:   "release PROVIDER ITEM...|--all",
		Short: "Free a provider of copies, without replacing them",
		Long: `The provider may delete them a week after a verdict adopts the change. Each item must keep a
copy at a provider that the latest verdict has verified. That copy is first read whole,
unless two have long been audited and their daemons can verify them.
` + itemsHelp,
		Example: "  auditmesh archive release attic /data/films/trailer.mkv",
		RunE: f.changing(func(cmd *cobra.Command, a *archive.Archive, args []string) (outcome, error) {
			ids, err := names.Resolve(a, args[1:]...)
			if err != nil {
				return outcome{}, err
			}
			if force {
				return outcome{}, place.ForceRelease(a, args[0], ids)
			}
			watch := watchVerdicts(cmd, &reach, a)
			if _, err = watch.latestIfAny(); errors.Is(err, deliver.ErrStale) {
				return outcome{}, err
			} else if err != nil {
				return outcome{}, fmt.Errorf("cannot tell whether the other copies are good: %w; --force releases without that", err)
			}
			fetcher, err := reach.Fetcher(a)
			if err != nil {
				return outcome{}, err
			}
			return outcome{}, place.Release(cmd.Context(), a, args[0], ids, transfer.Copying{Fetcher: fetcher, Lookup: lookUpHost, Verdict: watch.latestOrLate, ReportDamage: watch.reportDamage})
		}),
	})
	reach.Add(cmd)
	cmd.Flags().BoolVar(&force, "force", false, "release even an item's last good copy")
	return cmd
}

func (f *archiveFlags) dropCommand() *cobra.Command {
	var recursive, now bool
	paths := nameKeeper{archive: f}
	purge := &purge{nameKeeper: &paths, finish: "run the command again, or 'auditmesh repair'"}
	cmd := paths.add(&cobra.Command{
		Use:   "drop ITEM...",
		Short: "Give up files or items, releasing all their copies",
		Long: `The path of an imported file gives up that name. Its item goes too, unless another
file has the same bytes or an inventory listed it. An ID gives up the item, with all
its names. Older snapshots still list the names, but cannot restore a dropped item.
A later import leaves out what was dropped, unless it is given --bring-back.

The bytes of an item in a stripe stay readable in its shards until that is repacked.
'repair' does so after 30 days, or once a quarter of the stripe is dropped, or any item
by its ID, and --now does so at once. The old stripe goes when the new one has been audited.

The exit code is 3 if the edit needs providers and none can be reached, if an item
stays because an inventory of an earlier release may have listed it, or if --now has
left an old stripe listed.`,
		Example: "  auditmesh archive drop /data/films/draft.mkv\n  auditmesh archive drop --recursive /data/films/scratch",
		Args:    cobra.MinimumNArgs(1),
		RunE: paths.editing(func(cmd *cobra.Command, a *archive.Archive, args []string) (outcome, error) {
			drop := names.Drop
			if recursive {
				drop = names.DropFolders
			}
			if now {
				paths.afterwards = func(cmd *cobra.Command, a *archive.Archive) error { return purge.run(cmd, a) }
				drop = func(ctx context.Context, a *archive.Archive, args ...string) (*names.Dropped, error) {
					return names.DropNow(ctx, a, recursive, args...)
				}
			}
			got, err := drop(cmd.Context(), a, args...)
			if errors.Is(err, names.ErrMissingPack) {
				return outcome{}, fmt.Errorf("nothing was dropped, since its bytes may have other names; give their ID to drop them all the same: %w", err)
			} else if err != nil {
				return paths.refused(cmd, a, err)
			}
			got.NamesKept = paths.store(cmd, a)
			shortfall := paths.shortfall(got.NamesKept)
			if kept := len(got.Undecided) + len(got.Doubted); kept > 0 {
				shortfall = errors.Join(shortfall, exit.NegativeError(fmt.Errorf("%d items lost their last name but are still stored and readable; drop their IDs to give them up", kept)))
			}
			if now {
				shortfall = errors.Join(shortfall, purge.run(cmd, a, got.Coded...))
			}
			return outcome{details: got, shortfall: shortfall, text: func(w io.Writer) {
				printFirst(w, got.Names, func(path string) string { return "dropped " + strconv.Quote(path) })
				printFirst(w, got.Kept, func(file names.File) string { return "kept " + describeFile(file.Line()) })
				printFirst(w, got.Inventoried, func(id mesh.ItemID) string {
					return fmt.Sprintf("kept %s, which an inventory listed; drop that ID to give it up", id)
				})
				for _, id := range got.Undecided { // all of them, since no path leads to them now
					fmt.Fprintf(w, "kept %s, which an inventory of an earlier release may have listed\n", id)
				}
				for _, id := range got.Doubted {
					fmt.Fprintf(w, "kept %s, which may have another name among those that were lost\n", id)
				}
				fmt.Fprintf(w, "Dropped %d names and %d items.\n", got.Names.Count, got.Items)
				if now {
					purge.print(w)
				} else if len(got.Coded) > 0 {
					fmt.Fprintf(w, "The bytes of %d of those, such as %s, stay in stripes until 'repair' repacks them, within 30 days; 'drop --now ID...' does that at once.\n", len(got.Coded), got.Coded[0])
				}
			}}, nil
		}),
	})
	cmd.Flags().BoolVarP(&recursive, "recursive", "r", false, "give up all that is under a path, earlier versions too")
	cmd.Flags().BoolVar(&now, "now", false, "repack at once the stripes that have the dropped bytes")
	return paths.addReason(cmd)
}
