package archivecmd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
)

// A nameKeeper keeps the names in step with the mesh, around a command that edits them.
type nameKeeper struct {
	archive *archiveFlags
	copies  copyFlags
	// afterwards, unless nil, is what the command does once its edit stands. It is repeated if the edit is signed again.
	afterwards func(*cobra.Command, *archive.Archive) error
	reason     string
}

func (k *nameKeeper) add(cmd *cobra.Command) *cobra.Command {
	k.copies.mesh.Add(cmd)
	return cmd
}

// maxReason bounds the bytes of a reason, since every folder of the archive keeps all snapshots.
const maxReason = 1000

// addReason gives a command the flag --reason.
func (k *nameKeeper) addReason(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().StringVar(&k.reason, "reason", "", "`text` that 'archive snapshots' shows with this edit")
	typedOnly(cmd, "reason")
	return cmd
}

// editing returns a RunE that fetches the names which the folder lacks, makes an edit, and delivers it whatever other folders sign meanwhile.
func (k *nameKeeper) editing(edit changeFunc) func(*cobra.Command, []string) error {
	return k.archive.changing(k.racing(edit))
}

// racing is editing without the opening of the folder and the report.
func (k *nameKeeper) racing(edit changeFunc) changeFunc {
	run := func(cmd *cobra.Command, a *archive.Archive, args []string) (outcome, error) {
		if len(k.reason) > maxReason {
			return outcome{}, exit.UsageError(fmt.Errorf("--reason may have up to %d bytes", maxReason))
		}
		a.Reason = k.reason
		if err := k.copies.prepare(cmd, a); err != nil {
			return outcome{}, err
		}
		// Names that stay out of reach are for the edit to refuse, which knows whether it needs them.
		if err := names.CatchUp(cmd.Context(), a, k.copies.Fetcher); err != nil && !errors.Is(err, deliver.ErrStale) {
			return outcome{}, err
		}
		if !k.archive.noSubmit && names.NeedsVerdict(a) {
			k.noteVerdict(cmd, a)
		}
		return edit(cmd, a, args)
	}
	resume := func(cmd *cobra.Command, a *archive.Archive) (stands bool, err error) {
		if err := place.SignAgain(cmd.Context(), a, k.copies.Fetcher); err != nil {
			return false, err
		}
		if stands, err := names.EditStands(a); !stands || err != nil {
			return false, err
		}
		if err := k.shortfall(k.store(cmd, a)); err != nil || k.afterwards == nil {
			return true, err
		}
		return true, k.afterwards(cmd, a)
	}
	return k.archive.racing(run, resume)
}

// verdictPatience bounds the wait for a verdict that only lets the folder delete drafts.
const verdictPatience = 5 * time.Second

// noteVerdict notes which change the newest verdict has adopted. If that fails, the drafts are only kept for longer.
func (k *nameKeeper) noteVerdict(cmd *cobra.Command, a *archive.Archive) {
	ctx, cancel := context.WithTimeout(cmd.Context(), verdictPatience)
	defer cancel()
	auditors, err := k.copies.mesh.Client(cmd, a)
	if err != nil {
		return
	}
	if v, err := auditors.Latest(ctx); err == nil {
		_ = connect.CheckAdopted(a, v) // the edit finds out for itself if the folder is out of date
	}
}

// store uploads the packs that an edit waits for, if it waits for any.
func (k *nameKeeper) store(cmd *cobra.Command, a *archive.Archive) (kept names.NamesKept) {
	unstored, err := names.Unstored(a)
	if unstored && !k.archive.noSubmit {
		k.copies.followVerdicts(cmd, a)
	}
	if unstored {
		kept.NamesStored, err = place.UpdateNames(cmd.Context(), a, k.copies.Copying)
	}
	if err != nil {
		kept.NamesFailed = err.Error()
		cmd.PrintErrf("warning: the names in the mesh are not up to date until 'archive place' succeeds: %s\n", display.Printable(kept.NamesFailed))
	}
	return kept
}

// refused returns the result of an edit that gave err. If the edit before still waits for providers, that is
// finished now, since the refusal may only mean that a command which was killed is being run again.
func (k *nameKeeper) refused(cmd *cobra.Command, a *archive.Archive, err error) (outcome, error) {
	if a.Signed || cmd.Context().Err() != nil || isLostRace(err) {
		return outcome{}, err
	}
	k.store(cmd, a)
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
	return exit.NegativeError(errors.New("the edit is made, but does not take effect in the mesh until providers hold its names; run 'archive place'"))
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
func RefuseStale(cmd *cobra.Command, a *archive.Archive, err error, accepted bool) error {
	switch {
	case cmd.Context().Err() != nil:
		return errInterrupted
	case !errors.Is(err, deliver.ErrStale):
		return err
	case accepted:
		a.AcceptsStale = true
		cmd.PrintErrf("warning: %s\n", display.Printable(err.Error()))
		return nil
	}
	return fmt.Errorf("%w; --stale goes on with the folder as it is", err)
}
