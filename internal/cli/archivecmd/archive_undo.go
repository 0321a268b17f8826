package archivecmd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/recovery"
	"github.com/auditmesh/auditmesh/internal/archive/undo"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/cli/option"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func (f *archiveFlags) undoCommand() *cobra.Command {
	var request undo.Request
	cmd := f.theftCommand(&request, &cobra.Command{
		Use:   "undo --after N (KEY-NAME... | --all-keys)",
		Short: "Revoke stolen working keys, and undo what they signed after change N",
		Long: `Run it within a week of the theft, since providers then delete released copies.
'archive changes' helps to find N, your own last change. If in doubt, go further back.

One change by the root adds back the items, copies, names, payees and settings that the
keys took away or overwrote, also those that you did with them. It takes nothing
away: copies that the keys listed stay, and count once the archive has read them
whole. What other keys did stays, but for the copies that repair released in answer
to the thief. If the main key is among them, a new one takes its place in
archive.key. A name stands for every key that has had it since change N, so each
run replaces the main key anew.

If it cannot tell what you want of a path, it keeps the bytes, does not publish
them, names the path and exits with 3.

It needs only the recovery phrase, and returns once a verdict has adopted the
change, which can take two epochs. If it is interrupted, run it again.`,
		Example: "  auditmesh archive undo --after 4711 --all-keys\n  auditmesh archive undo --after 4711 lab",
	})
	cmd.Flags().Uint64Var(&request.After, "after", 0, "`number` of the last change that is known to be yours")
	_ = cmd.MarkFlagRequired("after")
	cobra.CheckErr(cmd.Flags().SetAnnotation("after", option.NoSetting, nil))
	return cmd
}

func (f *archiveFlags) revokeKeyCommand() *cobra.Command {
	return f.theftCommand(new(undo.Request), &cobra.Command{
		Use:   "revoke (KEY-NAME... | --all-keys)",
		Short: "Take working keys away at once",
		Long: `Auditors refuse the keys from then on, and void their changes that no verdict has
adopted, unless another key's change already follows those. The others stay; 'archive
undo' revokes keys and undoes them too. If the main key is among them, a new one takes
its place in archive.key.

It returns once a verdict has adopted the change, which can take two epochs.`,
		Example: "  auditmesh archive keys revoke lab",
	})
}

// theftCommand completes a command that runs a request about stolen keys.
func (f *archiveFlags) theftCommand(request *undo.Request, cmd *cobra.Command) *cobra.Command {
	all := cmd.Flags().Bool("all-keys", false, "take every working key for stolen")
	cobra.CheckErr(cmd.Flags().SetAnnotation("all-keys", option.NoSetting, nil))
	var reach connect.ArchiveFlags
	option.WordListVar(cmd.Flags(), &reach.Allow, "allow", "loopback or private `network` that providers may be in")
	option.WordListVar(cmd.Flags(), &request.Servers, "server", "`URL` of an auditor or mirror, if the founding auditors have all left")
	cmd.RunE = func(cmd *cobra.Command, names []string) error {
		switch {
		case *all == (len(names) > 0):
			return exit.UsageError(errors.New("name the stolen keys, or give --all-keys"))
		case cmd.Flags().Changed("after") && request.After == 0:
			return exit.UsageError(errors.New("--after must be 1 or more"))
		case f.noSubmit:
			return exit.UsageError(errors.New("this command must reach the auditors, so it takes no --no-submit"))
		}
		a, err := f.open(cmd)
		if err != nil {
			return err
		}
		if request.Fetcher, err = reach.Fetcher(a); err != nil {
			return err
		}
		request.Names, request.Say = names, func(text string) { cmd.PrintErrln(display.Printable(text)) }
		result, err := undo.Run(cmd.Context(), a, *request)
		if errors.Is(err, context.Canceled) {
			return errInterrupted
		} else if err != nil {
			return err
		}
		err = errors.Join(display.Show(cmd, result, func(w io.Writer) { printUndone(w, a, result) }), recovery.ReportSetAside(a))
		if err != nil || !result.Restored.NeedsPerson() {
			return err
		}
		return exit.NegativeError(errors.New("the theft is undone, but the report names something that you must look at"))
	}
	return cmd
}

func printUndone(w io.Writer, a *archive.Archive, result undo.Result) {
	fmt.Fprintf(w, "Revoked: %s.\n", strings.Join(result.Revoked, ", "))
	if r := result.Restored; r != nil {
		fmt.Fprintf(w, "Undid %d changes: %d items, %d copies, %d providers and %d records are back.\n", r.Changes, r.Items, r.Copies, r.Providers, r.Records)
		if r.Unproved > 0 {
			fmt.Fprintf(w, "%d copies that those keys listed, or that repair released meanwhile, count once repair has read them whole.\n", r.Unproved)
		}
		if r.WithdrawnShards > 0 {
			fmt.Fprintf(w, "%d shards with withdrawn bytes are listed and served again, until repair has checked their stripes' other items. Run 'auditmesh repair' now.\n", r.WithdrawnShards)
		}
		if r.NeedsPlace {
			fmt.Fprintln(w, "Readers still lack paths that those keys unpublished. Run 'auditmesh archive place' to publish them again, unless a service runs.")
		}
		printProblems(w, "left out the names of", r.Skipped)
		printProblems(w, "look at", r.Doubts)
		printFirst(w, r.Published, func(name string) string {
			return fmt.Sprintf("Those keys published %q, which anyone can still read. Unpublish it if that was the thief.", name)
		})
		printFirst(w, r.Added, func(path string) string {
			return fmt.Sprintf("Those keys added %q. Drop it if it is the thief's.", path)
		})
		printFirst(w, providerNames(a, r.Listed), func(name string) string {
			return fmt.Sprintf("Those keys listed provider %q. Retire it if it is the thief's.", name)
		})
		printFirst(w, providerNames(a, r.Recalled), func(name string) string {
			return fmt.Sprintf("Provider %q is no longer retired, since the archive may need its copies.", name)
		})
	}
	if result.NewKey != "" {
		fmt.Fprintf(w, "The archive's new main key is %s.\n", result.NewKey)
		uploadsFrom(a).text(w)
	}
}

func providerNames(a *archive.Archive, ids []mesh.ProviderID) (names archive.Listing[string]) {
	for _, id := range ids {
		names.Add(a.Version.Providers()[id].Name)
	}
	return names
}

func (f *archiveFlags) changesCommand() *cobra.Command {
	var after uint64
	cmd := &cobra.Command{
		Use:     "changes",
		Short:   "List the folder's changes, with the key that signed each and what it edits",
		Long:    "Run 'archive recover' first, to fetch what other folders have signed.",
		Example: "  auditmesh archive changes\n  auditmesh archive changes --after 4700",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			a, err := f.open(cmd)
			if err != nil {
				return err
			}
			if head := a.Store.Head().Seq; !cmd.Flags().Changed("after") {
				after = head - min(head, changesShown)
			}
			each := func(visit func(archive.Summary) error) error { return a.EachSummary(cmd.Context(), after, visit) }
			return display.ShowEach(cmd, each, archive.Summary.String)
		},
	}
	cmd.Flags().Uint64Var(&after, "after", 0, fmt.Sprintf("list those after this `number` (default: the last %d)", changesShown))
	return cmd
}

const changesShown = 50
