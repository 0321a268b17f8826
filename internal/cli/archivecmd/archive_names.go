package archivecmd

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
)

// A nameKeeper keeps the names in step with the mesh, around a command that edits them.
type nameKeeper struct {
	archive *archiveFlags
	copies  copyFlags
	behind  error // why the folder still lacks names that the mesh has
}

func (k *nameKeeper) add(cmd *cobra.Command) *cobra.Command {
	k.copies.mesh.Add(cmd)
	return cmd
}

// prepare takes in the names that the folder lacks. An edit may go on without those
// that are out of reach, if it harms none of them.
func (k *nameKeeper) prepare(cmd *cobra.Command, a *archive.Archive) error {
	if err := k.copies.prepare(cmd, a); err != nil {
		return err
	}
	if k.behind = names.CatchUpToEdit(cmd.Context(), a, k.copies.Fetcher); errors.Is(k.behind, deliver.ErrStale) {
		return nil
	}
	return k.behind
}

// store brings the names in the mesh up to date, if it has any. The edit stands even
// if no provider can be reached, as on a machine that keeps the key offline.
func (k *nameKeeper) store(cmd *cobra.Command, a *archive.Archive) names.NamesKept {
	if keeps, err := names.KeepsNames(a); !keeps && err == nil {
		return names.NamesKept{}
	}
	return k.storeAlways(cmd, a)
}

// storeAlways is store even if the mesh has no names yet.
func (k *nameKeeper) storeAlways(cmd *cobra.Command, a *archive.Archive) (kept names.NamesKept) {
	if !k.archive.noSubmit {
		k.copies.followVerdicts(cmd, a)
	}
	var err error
	kept.NamesStored, err = place.UpdateNames(cmd.Context(), a, k.copies.Copying)
	if err != nil {
		kept.NamesFailed = err.Error()
		cmd.PrintErrf("warning: the names in the mesh are not up to date until 'archive place' succeeds: %s\n", display.Printable(kept.NamesFailed))
	}
	return kept
}

// refused returns the result of an edit that gave err. If the edit before was signed and never stored, that is
// done now, since the refusal may only mean that a command which was killed is being run again.
func (k *nameKeeper) refused(cmd *cobra.Command, a *archive.Archive, err error) (outcome, error) {
	if a.Signed || k.behind != nil || cmd.Context().Err() != nil || errors.Is(err, deliver.ErrStale) {
		return outcome{}, err
	}
	if unstored, _ := names.Unstored(a); unstored {
		k.store(cmd, a)
	}
	if !a.Signed {
		return outcome{}, err
	}
	return outcome{shortfall: err, text: func(w io.Writer) { fmt.Fprintln(w, "Went on with an earlier edit whose names were not stored.") }}, nil
}

var errReadersBehind = errors.New("readers do not see the last edit of the published names until 'archive place' has stored it")

// checkReadersSee returns what readers can list by the folder's catalog. It fails, with exit code 3, if an edit has changed that since.
func checkReadersSee(a *archive.Archive) (folders map[string]string, err error) {
	folders, newest, err := names.ReadersSee(a)
	if err == nil && !newest {
		err = exit.NegativeError(errReadersBehind)
	}
	return folders, err
}

// shortfall returns the error, with exit code 3, of an edit whose names did not reach the mesh.
// With --no-submit the user has asked for an edit of the folder alone.
func (k *nameKeeper) shortfall(kept names.NamesKept) error {
	if kept.NamesFailed == "" || k.archive.noSubmit {
		return nil
	}
	return exit.NegativeError(errors.New("the edit is made, but only the archive's folder has its names; run 'archive place'"))
}

// checkCurrent is Archive.CheckCurrent, which says so if too few auditors answer.
func checkCurrent(cmd *cobra.Command, a *archive.Archive, anyRival bool) error {
	confirmed, err := deliver.CheckCurrent(cmd.Context(), a, anyRival)
	if err == nil && !confirmed {
		cmd.PrintErrln("warning: too few auditors answered to be sure that the archive's folder is up to date")
	}
	return err
}

// checkNames is checkCurrent for work that goes by paths, which needs the stored names too.
func checkNames(cmd *cobra.Command, a *archive.Archive, fetcher *fetch.Fetcher) error {
	if err := checkCurrent(cmd, a, false); err != nil {
		return err
	}
	return names.CatchUp(cmd.Context(), a, fetcher)
}

// RefuseStale passes on the error of a check, unless it is that the folder is out of
// date and the user has accepted that.
func RefuseStale(cmd *cobra.Command, err error, accepted bool) error {
	switch {
	case cmd.Context().Err() != nil:
		return errInterrupted
	case !errors.Is(err, deliver.ErrStale):
		return err
	case accepted:
		cmd.PrintErrf("warning: %s\n", display.Printable(err.Error()))
		return nil
	}
	return fmt.Errorf("%w; --stale goes on with the folder as it is", err)
}
