package archivecmd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
)

// NewRestoreCommand returns the command 'auditmesh restore'.
func NewRestoreCommand() *cobra.Command {
	var folder archiveFlags
	var reach connect.ArchiveFlags
	var how files.Restoring
	var stale bool
	var at snapshotFlag
	var member connect.MemberFlag
	fromFolder := func(cmd *cobra.Command, imported, target string) (*files.Restored, error) {
		a, err := folder.open(cmd)
		if err != nil {
			return nil, err
		}
		if how.Fetcher, err = reach.Fetcher(a); err != nil {
			return nil, err
		}
		if err := RefuseStale(cmd, a, checkNames(cmd, a, how.Fetcher), stale); err != nil {
			return nil, err
		}
		if how.Snapshot, err = at.choose(cmd, a); err != nil {
			return nil, err
		}
		a.Fetcher, how.Health, how.Private = how.Fetcher, healthIfAny(cmd, &reach, a), folder.opener(cmd, a, member)
		return files.Restore(cmd.Context(), a, imported, target, how)
	}
	cmd := &cobra.Command{
		Use:   "restore FOLDER TARGET",
		Short: "Get an imported folder back, with its links, permissions and times",
		Long: `FOLDER is the path under which the files were imported; it need not exist any more.
All that its last finished import found appears in TARGET, and nothing is written elsewhere. Every byte
is verified. Run it again after an interruption, and it fetches only what is missing.

With --at it goes by an older snapshot. A file whose item has been dropped since cannot
come back: it is reported, the others are restored, and the exit code is 1.

It needs the archive's folder, but neither its key nor an auditor. If the folder is
lost or out of date, 'auditmesh archive recover' makes it anew.

A private folder needs --member-key or --phrase-file. A member who has only the genesis
names the folder as GROUP/FOLDER, as 'auditmesh ls' lists it.`,
		Example: "  auditmesh restore /data/films /mnt/new/films\n  auditmesh restore /data/films /mnt/old/films --at 2026-03-31",
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			how.Began = time.Now()
			var got *files.Restored
			var err error
			if member.Path != "" && !path.IsAbs(args[0]) && !HasFolder(cmd, folder.dir) {
				got, err = restoreAsMember(cmd, reach.Flags, member, args[0], args[1], how)
			} else {
				got, err = fromFolder(cmd, args[0], args[1])
			}
			if errors.Is(err, context.Canceled) {
				return errInterrupted
			} else if err != nil {
				return err
			}
			err = display.Show(cmd, got, func(w io.Writer) {
				printProblems(w, "could not restore", got.Failed)
				printProblems(w, "restored the contents, but not all the properties, of", got.Incomplete)
				printProblems(w, "the import did not keep some extended attributes of", got.AttributesLeft)
				fmt.Fprintf(w, "Restored %d files and %d links to %s; %d were there already, and %s was fetched.\n",
					got.Files, got.Links, args[1], got.Present, humanize.IBytes(got.Bytes))
				if got.Deleted.Count > 0 {
					fmt.Fprintf(w, "Left out %d paths, such as %q, that were deleted before the last import; --deleted restores them too.\n", got.Deleted.Count, got.Deleted.First[0])
				}
				if got.Dropped.Count > 0 {
					fmt.Fprintf(w, "Left out %d files, such as %q, that the archive has dropped or withdrawn.\n", got.Dropped.Count, got.Dropped.First[0])
				}
				if got.Unfinished.Count > 0 {
					fmt.Fprintf(w, "Left out %d paths, such as %q, that only an interrupted or overtaken import has found; --deleted restores those that were placed.\n", got.Unfinished.Count, got.Unfinished.First[0])
				}
			})
			if err == nil && got.Failed.Count > 0 {
				err = fmt.Errorf("%d paths were not restored as they were last imported", got.Failed.Count)
			} else if err == nil && got.Incomplete.Count > 0 {
				err = fmt.Errorf("all contents are restored, but the target refused the permissions, times or extended attributes of %d paths", got.Incomplete.Count)
			} else if err == nil && got.Unconfirmed.Count > 0 {
				err = exit.NegativeError(fmt.Errorf("all is restored, but an early release recorded %d paths, such as %q, and may have missed that some were dropped or deleted; "+
					"import the folder again, or accept them with 'auditmesh archive confirm'", got.Unconfirmed.Count, got.Unconfirmed.First[0]))
			}
			return err
		},
	}
	AddFolderFlag(cmd.Flags(), &folder.dir)
	cmd.Flags().BoolVar(&how.Overwrite, "overwrite", false, "replace files and links in TARGET that differ")
	cmd.Flags().BoolVar(&how.Deleted, "deleted", false, "restore also the files that were deleted before the last import, or that only an interrupted one found")
	cmd.Flags().IntVar(&how.Parallel, "parallel", 0, "files fetched at once (default: 8, or 64 of up to 1 MiB)")
	cmd.Flags().BoolVar(&stale, "stale", false, "restore what the archive's folder knows, even if the mesh has newer changes")
	cmd.Flags().StringVar(&folder.phraseFile, "phrase-file", "", "`file` with the recovery phrase, or - for standard input, which opens all private folders")
	member.Add(cmd)
	at.add(cmd)
	reach.Add(cmd)
	return cmd
}
