package cli

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const itemsHelp = "An ITEM is an ID, or the path of an imported file."

func (f *archiveFlags) importCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "import FOLDER",
		Short: "Hash a folder's files and list them in the catalog",
		Long: `Names stay in the archive's manifest; the catalog has only IDs and sizes. Links are
skipped. Run it again after an interruption or a change, and it reads only new
and changed files. 'archive place' then uploads them.`,
		Example: "  auditmesh archive import /data/films",
		Args:    cobra.ExactArgs(1),
		RunE: f.changing(func(cmd *cobra.Command, a *archive.Archive, args []string) (outcome, error) {
			got, err := a.ImportFolder(cmd.Context(), args[0])
			if err != nil {
				return outcome{}, err
			}
			out := outcome{details: got, text: func(w io.Writer) {
				printProblems(w, "skipped", got.Skipped)
				printProblems(w, "could not read", got.Unreadable)
				fmt.Fprintf(w, "%d files (%s) gave %d new items.\n", got.Files, humanize.IBytes(got.Bytes), got.NewItems)
			}}
			if got.Unreadable.Count > 0 {
				out.shortfall = fmt.Errorf("%d files or folders could not be read", got.Unreadable.Count)
			}
			return out, nil
		}),
	}
}

func (f *archiveFlags) filesCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "files",
		Short:   "List the imported files with their item IDs",
		Example: "  auditmesh archive files | grep trailer",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			a, err := f.open(cmd)
			if err != nil {
				return err
			}
			w, list := bufio.NewWriter(cmd.OutOrStdout()), listFiles
			if wantsJSON(cmd) {
				list = listFilesAsJSON
			}
			return cmp.Or(list(w, a), w.Flush())
		},
	}
}

func listFiles(w io.Writer, a *archive.Archive) error {
	return a.Files(func(file archive.File) error {
		if printable(file.Path) != file.Path {
			file.Path = strconv.Quote(file.Path)
		}
		_, err := fmt.Fprintf(w, "%s  %12d  %s\n", file.ID, file.Size, file.Path)
		return err
	})
}

// listFilesAsJSON writes an array that would not fit in memory.
func listFilesAsJSON(w io.Writer, a *archive.Archive) error {
	fmt.Fprint(w, "[")
	separator := ""
	err := a.Files(func(file archive.File) error {
		line, err := json.Marshal(file)
		if err == nil {
			_, err = fmt.Fprintf(w, "%s\n  %s", separator, line)
		}
		separator = ","
		return err
	})
	if err == nil {
		fmt.Fprintln(w, "\n]")
	}
	return err
}

func (f *archiveFlags) inventoryCommand() *cobra.Command {
	var how archive.Inventory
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
				file, err := os.Open(args[0])
				if err != nil {
					return outcome{}, err
				}
				defer file.Close()
				in = file
			}
			got, err := a.ImportInventory(cmd.Context(), in, how)
			if err != nil && !errors.Is(err, archive.ErrNoChange) {
				return outcome{}, fmt.Errorf("%s: %w", args[0], err)
			}
			return outcome{details: got, text: func(w io.Writer) {
				fmt.Fprintf(w, "%d rows give %d new items and %d new copies (%s).\n", got.Rows, got.NewItems, got.NewPlacements, humanize.IBytes(got.NewBytes))
				if got.Due > 0 {
					fmt.Fprintf(w, "They are audited from epoch %d.\n", got.Due)
				}
			}}, nil
		}),
	}
	cmd.Flags().StringVar(&how.Provider, "provider", "", "the `provider` that the file is from; rows may name no other")
	cmd.Flags().BoolVar(&how.Copying, "copying", false, "the copies are still to be made: leave time for that, unpaid")
	cmd.Flags().BoolVar(&how.DryRun, "dry-run", false, "check and count, but change nothing")
	return cmd
}

func (f *archiveFlags) exportCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "export",
		Short:   "Print every copy in the catalog as an inventory in CSV, or JSON Lines with --json",
		Example: "  auditmesh archive export > inventory.csv",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			a, err := f.open(cmd)
			if err != nil {
				return err
			}
			return a.ExportInventory(cmd.OutOrStdout(), wantsJSON(cmd))
		},
	}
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

// withItems resolves the arguments after the provider's name.
func (f *archiveFlags) withItems(change func(a *archive.Archive, provider string, ids []mesh.ItemID) error) func(*cobra.Command, []string) error {
	return f.simply(func(a *archive.Archive, args []string) error {
		ids, err := a.Resolve(args[1:]...)
		if err != nil {
			return err
		}
		return change(a, args[0], ids)
	})
}

func (f *archiveFlags) assignCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "assign PROVIDER ITEM...",
		Short:   "Place items on a provider that will copy them by other means",
		Long:    "They are neither audited nor paid for until the time for copying ends, or 'archive done'.\n" + itemsHelp,
		Example: "  auditmesh archive assign bucket /data/films/trailer.mkv",
		Args:    cobra.MinimumNArgs(2),
		RunE: f.changing(func(_ *cobra.Command, a *archive.Archive, args []string) (outcome, error) {
			ids, err := a.Resolve(args[1:]...)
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
		RunE:    f.withItems((*archive.Archive).MarkDone),
	})
}

func (f *archiveFlags) releaseCommand() *cobra.Command {
	var force bool
	cmd := takeProviderAndItems(&cobra.Command{
		Use:     "release PROVIDER ITEM...|--all",
		Short:   "Free a provider of copies, without replacing them",
		Long:    "The provider may delete them once the change has taken force.\n" + itemsHelp,
		Example: "  auditmesh archive release attic /data/films/trailer.mkv",
		RunE: f.withItems(func(a *archive.Archive, provider string, ids []mesh.ItemID) error {
			return a.Release(provider, ids, force)
		}),
	})
	cmd.Flags().BoolVar(&force, "force", false, "release even an item's last copy")
	return cmd
}

func (f *archiveFlags) dropCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "drop ITEM...",
		Short:   "Take items out of the catalog, releasing all their copies",
		Long:    itemsHelp + " Files with the same bytes are one item.",
		Example: "  auditmesh archive drop /data/films/draft.mkv",
		Args:    cobra.MinimumNArgs(1),
		RunE: f.simply(func(a *archive.Archive, args []string) error {
			ids, err := a.Resolve(args...)
			if err != nil {
				return err
			}
			return a.Drop(ids)
		}),
	}
}
