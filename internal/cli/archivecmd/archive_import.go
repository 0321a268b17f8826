package archivecmd

import (
	"fmt"
	"io"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/files"
)

func (f *archiveFlags) importCommand() *cobra.Command {
	var how files.Importing
	names := nameKeeper{archive: f}
	cmd := names.add(&cobra.Command{
		Use:   "import FOLDER",
		Short: "Hash a folder's files and list them in the catalog",
		Long: `Names go into an encrypted snapshot; the catalog has only IDs and sizes. Run it
again after an interruption or a change, and it reads only new and changed files.
On a file system that is not a local one it reads them all, unless you give --trust-times.
What a changed or deleted file held stays in the archive. A file that holds a secret
key of auditmesh is left out.

'archive place' then uploads the files. Several machines may import and place at once.
The names of very many files go to providers first; if that fails, the exit code is 3.`,
		Example: "  auditmesh archive import /data/films",
		Args:    cobra.ExactArgs(1),
		RunE: names.editing(func(cmd *cobra.Command, a *archive.Archive, args []string) (outcome, error) {
			got, err := files.Import(cmd.Context(), a, args[0], how)
			if err != nil {
				return outcome{}, err
			}
			got.NamesKept = names.store(cmd, a)
			out := outcome{details: got, text: func(w io.Writer) { printImported(w, got) }}
			switch {
			case got.Refused.Count > 0:
				out.shortfall = fmt.Errorf("%d files hold or may hold a secret key, and are not imported", got.Refused.Count)
			case got.Withdrawn.Count > 0:
				out.shortfall = fmt.Errorf("%d files have been withdrawn, and are not imported; delete them, or move them out of the folder", got.Withdrawn.Count)
			case got.Unreadable.Count > 0:
				out.shortfall = fmt.Errorf("%d files or folders are not imported", got.Unreadable.Count)
			default:
				out.shortfall = names.shortfall(got.NamesKept)
			}
			return out, nil
		}),
	})
	cmd.Flags().BoolVar(&how.AssumeDeleted, "assume-deleted", false, "take missing files for deleted, even if another disk is in their place, or another machine imported them")
	cmd.Flags().BoolVar(&how.TrustTimes, "trust-times", false, "on a share or a FUSE mount, do not read a file again whose size, times and inode are unchanged")
	cmd.Flags().BoolVar(&how.BringBack, "bring-back", false, "import also the files that have been dropped")
	cmd.Flags().BoolVar(&how.Anew, "anew", false, "go on without the folder's old names that are in a lost pack")
	return cmd
}

func printImported(w io.Writer, got *files.Imported) {
	printProblems(w, "skipped", got.Skipped)
	printProblems(w, "refused", got.Refused)
	printProblems(w, "refused", got.Withdrawn)
	printProblems(w, "left out", got.Unreadable)
	printProblems(w, "cannot keep some extended attributes of", got.AttributesLeft)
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
