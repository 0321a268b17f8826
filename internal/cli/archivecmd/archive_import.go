package archivecmd

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/guard"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/service"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/cli/option"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

type importFlags struct {
	files.Importing
	names  nameKeeper
	member connect.MemberFlag
}

func (f *archiveFlags) importCommand() *cobra.Command {
	how := &importFlags{names: nameKeeper{archive: f}}
	cmd := how.names.add(&cobra.Command{
		Use:   "import FOLDER",
		Short: "Hash a folder's files and list them in the catalog",
		Long: `Anyone can read a file once it is placed, unless you give --private. --dry-run lists what would become public.

Names go into an encrypted snapshot; the catalog has only IDs and sizes. Run it
again after an interruption or a change, and it reads only new and changed files.
On a file system that is not a local one it reads them all, unless you give --trust-times.
What a changed or deleted file held stays in the archive. A file that holds a secret
key of auditmesh is left out.

'archive place' then uploads the files, and so does a running service. Several machines may import and place at once.
The names of very many files go to providers first; if that fails, the exit code is 3.`,
		Example: `  auditmesh archive import /data/films
  auditmesh archive import /data/patients --private trial --member-key ada.key
  auditmesh archive import /staging/bag --manifest /staging/bag --as /deposits/2027/smith --reason "accession 114"`,
		Args:    cobra.ExactArgs(1),
		PreRunE: func(cmd *cobra.Command, args []string) error { return cmp.Or(how.markPrivate(args), how.check(cmd)) },
		RunE:    how.names.editing(how.run),
	})
	cmd.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error { // it knows what came before the wrong flag
		return errors.Join(cmd.Parent().FlagErrorFunc()(cmd, err), how.markPrivate(cmd.Flags().Args()))
	})
	flags := cmd.Flags()
	flags.BoolVar(&how.AssumeDeleted, "assume-deleted", false, "take missing files for deleted, even if another disk is in their place, or another machine imported them")
	flags.BoolVar(&how.TrustTimes, "trust-times", false, "on a share or a FUSE mount, do not read a file again whose size, times and inode are unchanged")
	flags.BoolVar(&how.BringBack, "bring-back", false, "import also the files that have been dropped")
	flags.BoolVar(&how.Anew, "anew", false, "go on without the folder's old names that are in a lost pack")
	flags.BoolVar(&how.DryRun, "dry-run", false, "list what would become public, and change nothing")
	flags.StringVar(&how.Private, "private", "", "encrypt the files and their names for this `group`")
	flags.BoolVar(&how.EncryptAgain, "encrypt-again", false, "with --private, encrypt the unchanged files too, with the group's newest key")
	flags.BoolVar(&how.Public, "public", false, "import in the clear even what has been imported with --private")
	flags.StringVar(&how.As, "as", "", "store the folder under this absolute `name`, and only add to that")
	flags.StringVar(&how.Manifest, "manifest", "", "`file` of checksums, or the BagIt bag that FOLDER is; nothing is imported unless all match")
	flags.BoolVar(&how.AllowUnlisted, "allow-unlisted", false, "with --manifest, import also the files that have no checksum")
	flags.BoolVar(&how.AllowUnsearched, "allow-unsearched", false, "import also the files whose compression the search for secret keys cannot read")
	typedOnly(cmd, "public", "as", "manifest", "allow-unlisted")
	how.member.Add(cmd)
	return how.names.addReason(cmd)
}

// typedOnly keeps the environment and the config file from setting some flags.
func typedOnly(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		_ = cmd.Flags().SetAnnotation(name, option.NoSetting, nil) // it fails only for a flag that is not there
	}
}

// markPrivate comes before all that can fail, so that no later import publishes a folder which was meant to be private.
func (f *importFlags) markPrivate(args []string) error {
	if len(args) == 0 || f.Private == "" || f.DryRun {
		return nil
	}
	return guard.Note(f.names.archive.dir, f.Private, args[0])
}

func (f *importFlags) check(cmd *cobra.Command) error {
	var wrong string
	switch given := cmd.Flags().Changed; {
	case given("private") && f.Private == "" || given("as") && f.As == "": // an empty shell variable must not make a folder public
		wrong = "--private and --as each need a value"
	case f.Private != "" && f.Public:
		wrong = "--private and --public exclude each other"
	case f.EncryptAgain && f.Private == "":
		wrong = "--encrypt-again needs --private"
	case f.AllowUnlisted && f.Manifest == "":
		wrong = "--allow-unlisted needs --manifest"
	case f.As != "" && f.AssumeDeleted:
		wrong = "--as only adds, so --assume-deleted does not go with it"
	default:
		return nil
	}
	return exit.UsageError(errors.New(wrong))
}

// checkGroupsAreCurrent fails unless a quorum says that the folder has every change. One that it lacked could have removed
// a member, whose key would then open the new files.
func checkGroupsAreCurrent(cmd *cobra.Command, a *archive.Archive) error {
	confirmed, err := deliver.CheckCurrent(cmd.Context(), a, false)
	if err == nil && !confirmed {
		return errors.New("too few auditors answered to be sure that no member has been removed from the group, so nothing was imported; try again later")
	}
	return err
}

func (f *importFlags) run(cmd *cobra.Command, a *archive.Archive, args []string) (_ outcome, err error) {
	how := f.Importing
	if how.Private != "" {
		f.names.archive.askNoPhrase(a)
		how.Lost = func() (func(mesh.ItemID) (bool, error), error) {
			var h *health.Health
			if !f.names.archive.noSubmit {
				h = watchVerdicts(cmd, &f.names.copies.mesh, a).latestOrLate()
			}
			return place.Lost(a, cmp.Or(h, &health.Health{Unaudited: true}))
		}
		if how.Member, err = f.member.Load(); err != nil {
			return outcome{}, err
		}
		if err := checkGroupsAreCurrent(cmd, a); err != nil && !how.DryRun {
			return outcome{}, err
		}
	}
	listing := bufio.NewWriter(cmd.OutOrStdout())
	if how.DryRun && !display.WantsJSON(cmd) {
		how.Opens = func(file names.File) {
			fmt.Fprintf(listing, "public  %10s  %s\n", humanize.IBytes(file.Size), display.QuoteIfOdd(file.LocalPath(a)))
		}
	}
	served := service.IsRunning(a)
	if served && how.Private == "" && !how.DryRun {
		cmd.PrintErrln("warning: a service is running, and uploads the new files as soon as this import ends; anyone can then read them. If that is wrong, interrupt it now, and drop them before the next 'archive place'.")
	}
	got, err := files.Import(cmd.Context(), a, args[0], how)
	if errors.Is(err, files.ErrFixity) {
		return outcome{details: got, shortfall: err, text: func(w io.Writer) { printMismatches(w, got) }}, nil
	} else if err := cmp.Or(err, listing.Flush()); err != nil {
		return outcome{}, err
	}
	if !how.DryRun {
		got.NamesKept = f.names.store(cmd, a)
	}
	return outcome{details: got, shortfall: f.shortfall(got), text: func(w io.Writer) {
		printImported(w, got, how.DryRun)
		printExposure(w, got, how, served)
	}}, nil
}

func (f *importFlags) shortfall(got *files.Imported) error {
	switch {
	case got.Refused.Count > 0:
		return fmt.Errorf("%d files hold or may hold a secret key, and are not imported", got.Refused.Count)
	case got.Withdrawn.Count > 0:
		return fmt.Errorf("%d files have been withdrawn, and are not imported; delete them, or move them out of the folder", got.Withdrawn.Count)
	case got.Dropped.Count > 0 && f.Manifest != "":
		return fmt.Errorf("the deposit is incomplete, since %d of its files have been dropped before; give --bring-back to import them", got.Dropped.Count)
	case got.Unreadable.Count+got.Taken.Count > 0:
		return fmt.Errorf("%d files or folders are not imported", got.Unreadable.Count+got.Taken.Count)
	}
	return f.names.shortfall(got.NamesKept)
}

func printMismatches(w io.Writer, got *files.Imported) {
	printProblems(w, "mismatch in", got.Mismatched)
	printProblems(w, "cannot check", got.Unreadable)
	printProblems(w, "refused", got.Taken)
}

// printExposure says who can read what the import has found.
func printExposure(w io.Writer, got *files.Imported, how files.Importing, served bool) {
	uploader, verb := "'archive place' or a service uploads them", "become"
	if served {
		uploader = "the running service uploads them"
	}
	if how.DryRun {
		verb = "would become"
	}
	if how.Private != "" && got.Opened.Count > 0 {
		fmt.Fprintf(w, "%d files (%s) of an earlier import that was not finished, such as %q, %s public when %s.\n",
			got.Opened.Count, humanize.IBytes(got.OpenedBytes), got.Opened.First[0], verb, uploader)
	}
	switch {
	case how.Private != "" && how.DryRun:
		if got.Opened.Count == 0 {
			fmt.Fprint(w, "Nothing would become public. ")
		}
		fmt.Fprintf(w, "%d files would be encrypted for group %s.\n", got.Encrypted, display.QuoteIfOdd(how.Private))
	case how.Private != "":
		fmt.Fprintf(w, "Encrypted %d files for group %s. Members see them once %s.\n", got.Encrypted, display.QuoteIfOdd(how.Private), uploader)
		if n := len(got.Superseded); n > 0 {
			fmt.Fprintf(w, "%d of them had items already, such as %s. Drop those once the new ones are placed; 'archive files' marks them as deleted.\n", n, got.Superseded[0])
		}
	case got.Opened.Count > 0:
		fmt.Fprintf(w, "%d files (%s) %s public when %s.\n", got.Opened.Count, humanize.IBytes(got.OpenedBytes), verb, uploader)
	case how.DryRun:
		fmt.Fprintln(w, "Nothing new would become public.")
	}
}

func printImported(w io.Writer, got *files.Imported, dryRun bool) {
	printProblems(w, "skipped", got.Skipped)
	printProblems(w, "refused", got.Refused)
	printProblems(w, "refused", got.Withdrawn)
	printProblems(w, "refused", got.Taken)
	printProblems(w, "left out", got.Private)
	printProblems(w, "left out", got.Unreadable)
	printProblems(w, "cannot keep some extended attributes of", got.AttributesLeft)
	if got.Checked > 0 {
		fmt.Fprintf(w, "All %d files of the manifest have their checksums.\n", got.Checked)
	}
	if dryRun {
		fmt.Fprintf(w, "Found %d files (%s); %d have changed, and %d paths are gone.\n", got.Files, humanize.IBytes(got.Bytes), got.Replaced.Count, got.Deleted.Count)
		return
	}
	fmt.Fprintf(w, "%d files (%s) gave %d new items.\n", got.Files, humanize.IBytes(got.Bytes), got.NewItems)
	if got.Displaced.Count > 0 {
		fmt.Fprintf(w, "%d names, such as %q, became earlier versions, since a file or link has taken a folder's name or the reverse. 'archive files --all' lists them.\n",
			got.Displaced.Count, got.Displaced.First[0])
	}
	if got.Replaced.Count > 0 {
		fmt.Fprintf(w, "%d had changed, such as %q. Their earlier versions are kept; 'archive files --all' lists them.\n", got.Replaced.Count, got.Replaced.First[0])
	}
	if got.Dropped.Count > 0 {
		fmt.Fprintf(w, "Left out %d paths, such as %q, that have been dropped; 'archive import --bring-back PATH' brings one back.\n", got.Dropped.Count, got.Dropped.First[0])
	}
	if got.Deleted.Count > 0 {
		fmt.Fprintf(w, "%d paths, such as %q, have been deleted. The archive keeps them until you drop them; 'restore --deleted' gets them back.\n",
			got.Deleted.Count, got.Deleted.First[0])
	}
}

// checkJoined fails for as long as a private import of this folder's is overtaken, since its files have no names yet.
func checkJoined(a *archive.Archive) error {
	folders, err := files.Unjoined(a)
	if len(folders) > 0 {
		return fmt.Errorf("another machine imported into the private folder %q at the same time, so members do not see this one's files yet; import it again", folders[0])
	}
	return err
}
