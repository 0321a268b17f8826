package archivecmd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
)

// publishing returns a RunE that edits the published names, and stores them.
func (k *nameKeeper) publishing(edit func(context.Context, *archive.Archive, string) (*names.Published, error), text func(*names.Published) string) func(*cobra.Command, []string) error {
	return k.archive.changing(func(cmd *cobra.Command, a *archive.Archive, args []string) (outcome, error) {
		if args[0] == "" {
			return outcome{}, exit.UsageError(errors.New("the argument is empty"))
		}
		if err := k.prepare(cmd, a); err != nil {
			return outcome{}, err
		}
		got, err := edit(cmd.Context(), a, args[0])
		if err != nil {
			return k.refused(cmd, a, err)
		}
		got.NamesKept = k.storeAlways(cmd, a)
		return outcome{details: got, shortfall: k.shortfall(got.NamesKept), text: func(w io.Writer) {
			fmt.Fprintln(w, text(got))
			if got.NamesFailed != "" {
				fmt.Fprintln(w, "Readers see no change until 'archive place' has stored the names.")
			}
		}}, nil
	})
}

func (f *archiveFlags) publishCommand() *cobra.Command {
	var name string
	keeper := &nameKeeper{archive: f}
	cmd := keeper.add(&cobra.Command{
		Use:   "publish FOLDER",
		Short: "Let anyone with the genesis list a folder's files, and read them by path",
		Long: `It publishes the path inside FOLDER, the ID, the size and the time of each file that
the last import found. The files must have been placed. All other names stay encrypted.

Later imports publish nothing: run it again for that. A drop takes its names out.`,
		Example: "  auditmesh archive publish /data/films\n  auditmesh get films/trailer.mkv -o trailer.mkv",
		Args:    cobra.ExactArgs(1),
		RunE: keeper.publishing(func(ctx context.Context, a *archive.Archive, folder string) (*names.Published, error) {
			return names.Publish(ctx, a, folder, name)
		}, func(got *names.Published) string {
			return fmt.Sprintf("Published %d files under %q; %d paths changed.", got.Files, got.Name+"/", got.Changed)
		}),
	})
	cmd.Flags().StringVar(&name, "as", "", "the `name` that begins the public paths (default: the folder's own)")
	return cmd
}

func (f *archiveFlags) unpublishCommand() *cobra.Command {
	keeper := &nameKeeper{archive: f}
	return keeper.add(&cobra.Command{
		Use:     "unpublish NAME",
		Short:   "Stop publishing a folder's names",
		Long:    "The files stay in the archive. Whoever has read their paths and IDs still knows them.",
		Example: "  auditmesh archive unpublish films",
		Args:    cobra.ExactArgs(1),
		RunE: keeper.publishing(names.Unpublish, func(got *names.Published) string {
			return fmt.Sprintf("Took %d paths under %q out of the published names.", got.Changed, got.Name+"/")
		}),
	})
}

func (f *archiveFlags) publishedCommand() *cobra.Command {
	reader := namesReader{archive: f}
	return reader.add(&cobra.Command{
		Use:     "published",
		Short:   "List the public names, each with its folder",
		Long:    "These are what readers can list, from the next verdict on. It exits with 3 if an edit has not reached the mesh.",
		Example: "  auditmesh archive published",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			a, err := reader.open(cmd)
			if err != nil {
				return err
			}
			folders, err := checkReadersSee(a)
			if err == nil && a.Genesis != nil && deliver.Unsent(cmd.Context(), a) {
				err = exit.NegativeError(fmt.Errorf("readers may see other names, since no quorum has change %d; run 'archive submit'", a.Version.Ref().Seq))
			}
			return errors.Join(err, display.Show(cmd, folders, func(w io.Writer) {
				for _, name := range slices.Sorted(maps.Keys(folders)) {
					fmt.Fprintf(w, "%s\t%s\n", display.QuoteIfOdd(name), display.QuoteIfOdd(folders[name]))
				}
			}))
		},
	})
}
