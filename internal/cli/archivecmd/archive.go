// Package archivecmd has the commands of the archive's operator: archive, repair, restore, rewards and
// reception.
package archivecmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/recovery"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// problemsShown is how many problems are printed as text; --json has more.
const problemsShown = 10

// lockRetry is how often a command looks whether another has finished.
const lockRetry = 50 * time.Millisecond

var errInterrupted = errors.New("interrupted, and safe to run again")

// NewCommand returns the command 'auditmesh archive'.
func NewCommand() *cobra.Command {
	f := new(archiveFlags)
	cmd := &cobra.Command{
		Use:   "archive",
		Short: "Found a mesh, and change its catalog and roster",
		Long: `The archive owns the data. Each command that changes something signs one change
and, once the mesh is founded, sends it to the auditors. The next verdict adopts
it, and it takes force two epochs later.`,
		Example: `  auditmesh archive init records/*.json
  auditmesh archive import /data/films
  auditmesh archive place --copies 3
  auditmesh archive found --name films
  auditmesh archive submit`,
	}
	f.add(cmd.PersistentFlags())
	for _, group := range []struct {
		title    string
		commands []*cobra.Command
	}{
		{"The mesh:", []*cobra.Command{f.initCommand(), f.foundCommand(), f.submitCommand(), f.vouchCommand(), f.statusCommand(), f.showCommand(), f.paramsCommand(), f.recoverCommand(), f.upgradeCommand()}},
		{"Keys:", []*cobra.Command{f.keysCommand(), f.rotateKeyCommand(), f.changesCommand(), f.undoCommand(), f.groupCommand()}},
		{"Members:", []*cobra.Command{f.addCommand(), f.updateCommand(), f.removeCommand(), f.editProviderCommand(), f.retireCommand()}},
		{"Providers that join by themselves:", []*cobra.Command{f.policyCommand(), f.inviteCommand(), f.invitationsCommand(), f.revokeCommand(), f.requestsCommand(), f.approveCommand()}},
		{"Inspections:", []*cobra.Command{f.inspectionsCommand(), f.inspectCommand(), f.pardonCommand(), f.convictCommand()}},
		{"Items:", []*cobra.Command{
			f.importCommand(), f.inventoryCommand(), f.exportCommand(), f.placeCommand(), f.moveCommand(),
			f.assignCommand(), f.doneCommand(), f.releaseCommand(), f.dropCommand(), f.withdrawCommand(), f.withdrawalsCommand(),
		}},
		{"Names:", []*cobra.Command{f.filesCommand(), f.fixityCommand(), f.snapshotsCommand(), f.confirmCommand(), f.publishCommand(), f.unpublishCommand(), f.publishedCommand()}},
	} {
		cmd.AddGroup(&cobra.Group{ID: group.title, Title: group.title})
		for _, sub := range group.commands {
			sub.GroupID = group.title
			cmd.AddCommand(sub)
		}
	}
	return cmd
}

// archiveFlags are shared by the commands that work on an archive's folder.
type archiveFlags struct {
	dir, key, phraseFile string
	noSubmit             bool
}

func AddFolderFlag(flags *pflag.FlagSet, dir *string) {
	flags.StringVar(dir, "archive", "archive", "the archive's `folder`")
}

// OpenFolder opens the archive in dir, for a command that has no other flag of the archive.
func OpenFolder(cmd *cobra.Command, dir string) (*archive.Archive, error) {
	return (&archiveFlags{dir: dir}).open(cmd)
}

func (f *archiveFlags) add(flags *pflag.FlagSet) {
	AddFolderFlag(flags, &f.dir)
	flags.StringVar(&f.key, "archive-secret", "", "the archive's key `file` (default: archive.key in its folder)")
	flags.StringVar(&f.phraseFile, "phrase-file", "", "`file` with the recovery phrase, or - for standard input, if the root key is needed (default: ask at the terminal)")
	flags.BoolVar(&f.noSubmit, "no-submit", false, "sign the change, and leave sending it to 'archive submit'")
}

func (f *archiveFlags) open(cmd *cobra.Command) (*archive.Archive, error) {
	a, err := archive.Open(f.dir, f.key)
	if err != nil {
		return nil, err
	}
	return f.connect(cmd, a), nil
}

// connect gives an archive the command's progress, patience and view of the mesh.
func (f *archiveFlags) connect(cmd *cobra.Command, a *archive.Archive) *archive.Archive {
	progress := display.NewWorkProgress(cmd)
	a.Progress, a.Expect = progress.Report, progress.Expect
	a.Warn = func(text string) { cmd.PrintErrf("warning: %s\n", display.Printable(text)) }
	a.Command = commandLine(cmd)
	a.Unattended, _ = cmd.Flags().GetBool("follow")
	a.Phrase = sync.OnceValues(func() (keys.Phrase, error) { return f.askPhrase(cmd) })
	if a.Unattended {
		f.askNoPhrase(a)
	}
	var waiting sync.Once
	a.Wait = func() bool {
		waiting.Do(func() { cmd.PrintErrf("waiting for another command that is changing %s\n", f.dir) })
		return wait.For(cmd.Context(), lockRetry)
	}
	if !f.noSubmit {
		a.Guard = func(roster mesh.Roster) error { return deliver.Vet(cmd.Context(), a, roster) }
	}
	return a
}

// incidentalFlags do not change what a command signs, or only the words that go with it.
var incidentalFlags = []string{"archive", "archive-secret", "phrase-file", "no-submit", "json", "genesis", "server", "allow", "parallel", "reason", noWaitFlag}

// commandLine returns the running command, in one form for all runs that ask for the same.
func commandLine(cmd *cobra.Command) string {
	words := append(strings.Fields(cmd.CommandPath())[1:], cmd.Flags().Args()...)
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		if !slices.Contains(incidentalFlags, flag.Name) {
			words = append(words, "--"+flag.Name+"="+flag.Value.String())
		}
	})
	return strings.Join(words, " ")
}

// submitting returns what delivers the changes that long work signs on its way.
// One that fails goes with the last.
func (f *archiveFlags) submitting(cmd *cobra.Command, a *archive.Archive) func() {
	if f.noSubmit || a.Genesis == nil {
		return nil
	}
	return func() { _, _ = deliver.Submit(cmd.Context(), a) }
}

// An outcome is what a command did to the archive, besides signing.
type outcome struct {
	details any
	text    func(io.Writer)
	// shortfall fails the command, after what did succeed has been delivered.
	shortfall error
	// delivery and undelivered are both nil, unless the command has delivered its changes itself.
	delivery    *deliver.Delivery
	undelivered error
	// forReaders marks a change that readers go by as soon as a verdict adopts it, before it takes force for auditors.
	forReaders bool
}

// changing returns a RunE that makes a change, delivers it and reports both.
func (f *archiveFlags) changing(change changeFunc) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		a, err := f.open(cmd)
		if err != nil {
			return err
		}
		defer a.Close()
		out, err := change(cmd, a, args)
		signed := a.Signed
		a.Close() // delivery can be slow
		if errors.Is(err, context.Canceled) {
			err = errInterrupted
		}
		switch {
		case err == nil || errors.Is(err, archive.ErrNoChange):
			return f.report(cmd, a, signed, out)
		case signed:
			return fmt.Errorf("%w; the work done is signed as change %d, which 'archive submit' sends", err, a.Version.Ref().Seq)
		case f.submitting(cmd, a) != nil && deliver.Unsent(cmd.Context(), a): // as when a run that was killed has done the work
			return fmt.Errorf("%w; change %d is signed and no quorum has it, so run 'archive submit'", err, a.Version.Ref().Seq)
		}
		return err
	}
}

// simply is changing for a change that has nothing more to report.
func (f *archiveFlags) simply(change func(a *archive.Archive, args []string) error) func(*cobra.Command, []string) error {
	return f.changing(func(_ *cobra.Command, a *archive.Archive, args []string) (outcome, error) {
		return outcome{}, change(a, args)
	})
}

func (f *archiveFlags) report(cmd *cobra.Command, a *archive.Archive, signed bool, out outcome) error {
	outlook, err := a.Outlook()
	if err != nil {
		return err
	}
	result := struct {
		Scheduled *archive.Scheduled `json:"scheduled,omitempty"`
		Signed    bool               `json:"signed"`
		Catalog   mesh.CatalogRef    `json:"catalog"`
		Details   any                `json:"details,omitempty"`
		Delivery  *deliver.Delivery  `json:"delivery,omitempty"`
	}{Scheduled: outlook.Scheduled, Signed: signed, Catalog: a.Version.Ref(), Details: out.details}
	var undelivered error
	// Even if nothing was signed now, a run that was killed may have left its change unsent.
	switch dryRun, _ := cmd.Flags().GetBool("dry-run"); {
	case a.Genesis == nil:
	case f.noSubmit:
		undelivered = a.NoteDone()
	case dryRun: // no delivery will show that the plan is for an old catalog
		if err := checkCurrent(cmd, a, false); err != nil {
			return err
		}
	default:
		result.Delivery, undelivered = out.delivery, out.undelivered
		if result.Delivery == nil && undelivered == nil {
			result.Delivery, undelivered = submitChanges(cmd, a)
		}
		if undelivered == nil && deliver.OwesFoundingWord(a) { // this is the mesh's first delivery
			_, undelivered = deliver.Vouch(cmd.Context(), a, 0)
		}
		undelivered = errors.Join(undelivered, a.NoteDone())
		out.shortfall = errors.Join(out.shortfall, recovery.ReportSetAside(a))
	}
	err = display.Show(cmd, result, func(w io.Writer) {
		if out.text != nil {
			out.text(w)
		}
		if !signed {
			fmt.Fprintln(w, "The catalog is unchanged.")
			if undelivered != nil {
				printDelivery(w, a, result.Delivery)
			}
			return
		}
		fmt.Fprintf(w, "Signed change %d (root %s).\n", result.Catalog.Seq, result.Catalog.Root.Short())
		if out.forReaders && undelivered == nil && result.Delivery != nil {
			printHolders(w, result.Delivery)
			fmt.Fprintln(w, "Readers see the change once a verdict adopts it, which is usually the next.")
		} else {
			printDelivery(w, a, result.Delivery)
		}
		if s := outlook.Scheduled; s != nil {
			fmt.Fprintf(w, "Scheduled for epoch %d: %s.\n", s.From, s.Params.Differences(outlook.Charter.Params))
		}
	})
	return errors.Join(err, undelivered, out.shortfall, retireRoot(cmd, a))
}

func submitChanges(cmd *cobra.Command, a *archive.Archive) (*deliver.Delivery, error) {
	d, err := deliver.Submit(cmd.Context(), a)
	if errors.Is(err, deliver.ErrStale) {
		return nil, fmt.Errorf("nothing was sent: %w", err)
	} else if err != nil || !d.Enough {
		err = fmt.Errorf("change %d is signed, but %w; run 'archive submit' to try again",
			a.Version.Ref().Seq, cmp.Or(err, errors.New("too few auditors have it")))
	}
	return d, err
}

func printHolders(w io.Writer, d *deliver.Delivery) {
	printProblems(w, "not delivered to", archive.Listing[archive.Problem]{Count: len(d.Failed), First: d.Failed})
	fmt.Fprintf(w, "%d auditors hold change %d.\n", d.Accepted, d.Change)
}

func printDelivery(w io.Writer, a *archive.Archive, d *deliver.Delivery) {
	if d == nil {
		return
	}
	printHolders(w, d)
	if d.Enough && d.Change > a.Genesis.Catalog.Seq {
		fmt.Fprintf(w, "A change delivered now takes force in epoch %d at the earliest.\n", a.Soonest())
	}
}

func printProblems(w io.Writer, verb string, problems archive.Listing[archive.Problem]) {
	printFirst(w, problems, func(p archive.Problem) string {
		return fmt.Sprintf("%s %q: %s", verb, p.What, display.Printable(p.Why))
	})
}

// printFirst prints a line for each of the first few entries.
func printFirst[T any](w io.Writer, list archive.Listing[T], line func(T) string) {
	for _, entry := range list.First[:min(list.Count, problemsShown)] {
		fmt.Fprintln(w, line(entry))
	}
	if more := list.Count - problemsShown; more > 0 {
		fmt.Fprintf(w, "and %d more; --json lists up to %d\n", more, archive.MaxListed)
	}
}
