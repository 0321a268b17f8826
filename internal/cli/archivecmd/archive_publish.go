package archivecmd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/publication"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
)

// publishing returns a RunE that edits the published names, and stores them.
func (k *nameKeeper) publishing(edit func(context.Context, *archive.Archive, string) (*names.Published, error), text func(*names.Published) string) func(*cobra.Command, []string) error {
	return k.editing(func(cmd *cobra.Command, a *archive.Archive, args []string) (outcome, error) {
		if args[0] == "" {
			return outcome{}, exit.UsageError(errors.New("the argument is empty"))
		}
		got, err := edit(cmd.Context(), a, args[0])
		if err != nil {
			return k.refused(cmd, a, err)
		}
		got.NamesKept = k.store(cmd, a)
		return outcome{details: got, shortfall: k.shortfall(got.NamesKept), forReaders: got.NamesFailed == "", text: func(w io.Writer) {
			fmt.Fprintln(w, text(got))
			if got.NamesFailed != "" {
				fmt.Fprintln(w, "Readers see no change until 'archive place' has stored the names.")
			}
		}}, nil
	})
}

func (f *archiveFlags) publishCommand() *cobra.Command {
	var request publication.Request
	var endEmbargo bool
	var member connect.MemberFlag
	keeper := &nameKeeper{archive: f}
	cmd := keeper.add(&cobra.Command{
		Use:   "publish FOLDER",
		Short: "Let anyone with the genesis list a folder's files, and read them by path",
		Long: `It publishes the path inside FOLDER, the ID, the size and the time of each file that
the last import found. The files must have been placed. All other names stay encrypted.
A link to a file in FOLDER is published as that file.

A published path keeps its bytes for good. If a file has changed, publish the folder
as a new edition with --as. The old edition stays, and shares the unchanged files.

Later imports publish nothing: run it again for that. A drop takes its names out.

A private folder is published only with --end-embargo, which needs a member's key or the root.`,
		Example: `  auditmesh archive publish /data/films
  auditmesh get films/trailer.mkv -o trailer.mkv
  auditmesh archive publish /data/films --as films-v2`,
		Args: cobra.ExactArgs(1),
	})
	cmd.RunE = keeper.publishing(func(ctx context.Context, a *archive.Archive, folder string) (*names.Published, error) {
		request.Folder = folder
		var opener *names.Opener
		if endEmbargo {
			opener = f.opener(cmd, a, member)
		}
		got, err := names.PublishWith(ctx, a, request, opener)
		if refusal, refused := errors.AsType[*publication.Refusal](err); refused {
			err = withNextStep(cmd, folder, refusal)
		}
		return got, err
	}, describePublished)
	cmd.Flags().StringVar(&request.Name, "as", "", "the `name` that begins the public paths (default: the folder's own)")
	cmd.Flags().BoolVar(&request.Withdraw, "withdraw", false, "take out the published paths that the folder no longer has")
	cmd.Flags().BoolVar(&endEmbargo, "end-embargo", false, "publish a private folder with the keys of its present files, which cannot be taken back")
	typedOnly(cmd, "end-embargo")
	member.Add(cmd)
	return keeper.addReason(cmd)
}

// withNextStep adds to a refusal the command that publishes the folder as a new edition.
func withNextStep(cmd *cobra.Command, folder string, refusal *publication.Refusal) error {
	words := []string{cmd.CommandPath(), display.ShellWord(folder), "--as", display.ShellWord(refusal.Edition)}
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		if flag.Name == "as" || flag.Name == "withdraw" {
			return
		}
		values := []string{flag.Value.String()}
		if list, isList := flag.Value.(pflag.SliceValue); isList {
			values = list.GetSlice()
		}
		for _, value := range values {
			words = append(words, "--"+flag.Name+"="+display.ShellWord(value))
		}
	})
	advice := "Nothing was published. To publish a new edition beside the old one, run:"
	if !refusal.NeedsEdition() {
		advice = "Nothing was published. Add --withdraw to take them out. Or keep them, and publish a new edition:"
	}
	return fmt.Errorf("%w\n%s\n  %s", refusal, advice, strings.Join(words, " "))
}

func describePublished(got *names.Published) string {
	var text strings.Builder
	fmt.Fprintf(&text, "Published %d files under %q; %d paths changed.", got.Files, got.Name+"/", got.Changed)
	left := got.LinksLeft
	if left.Count > 0 {
		fmt.Fprintf(&text, "\nLeft out %d links that lead to no file of the folder:", left.Count)
	}
	for _, link := range left.First[:min(left.Count, problemsShown)] {
		fmt.Fprintf(&text, "\n  %s", display.QuoteIfOdd(link))
	}
	if more := left.Count - problemsShown; more > 0 {
		fmt.Fprintf(&text, "\n  and %d more; --json lists up to %d", more, archive.MaxListed)
	}
	return text.String()
}

func (f *archiveFlags) unpublishCommand() *cobra.Command {
	keeper := &nameKeeper{archive: f}
	return keeper.addReason(keeper.add(&cobra.Command{
		Use:     "unpublish NAME",
		Short:   "Stop publishing a folder's names",
		Long:    "The files stay in the archive. Whoever has read their paths and IDs still knows them.\nThe paths can be published again, but only with the same bytes.",
		Example: "  auditmesh archive unpublish films",
		Args:    cobra.ExactArgs(1),
		RunE: keeper.publishing(names.Unpublish, func(got *names.Published) string {
			return fmt.Sprintf("Took %d paths under %q out of the published names.", got.Changed, got.Name+"/")
		}),
	}))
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
