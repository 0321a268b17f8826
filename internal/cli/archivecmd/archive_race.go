package archivecmd

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/recovery"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	// maxRaces bounds how often one command loses to other folders of the archive before it gives up.
	maxRaces = 30
	// After its nth loss a command waits up to n times racePause, at random.
	racePause = 50 * time.Millisecond
)

// A changeFunc signs a command's changes.
type changeFunc = func(cmd *cobra.Command, a *archive.Archive, args []string) (outcome, error)

// A resumeFunc signs again what a command's changes did, after they were set aside.
// It reports whether all of that stands. If not, the command is run again. If so, an error is a shortfall of the command.
type resumeFunc = func(cmd *cobra.Command, a *archive.Archive) (stands bool, err error)

func isLostRace(err error) bool {
	return errors.Is(err, deliver.ErrStale) || errors.Is(err, names.ErrOvertaken)
}

// racing is for a command that several folders may run at once, and that is safe to repeat. It catches up with the
// others before each change, and delivers the command's changes itself. If another folder's change wins, it signs again.
func (f *archiveFlags) racing(change changeFunc, resume resumeFunc) changeFunc {
	return f.racingTo(change, resume, func(*cobra.Command, *archive.Archive, *deliver.Delivery) error { return nil })
}

// A confirmFunc is the last step of a command whose work is whole, and with a quorum. It may find that the race is lost after all.
type confirmFunc = func(cmd *cobra.Command, a *archive.Archive, delivered *deliver.Delivery) error

// racingTo is racing with a last step.
func (f *archiveFlags) racingTo(change changeFunc, resume resumeFunc, confirm confirmFunc) changeFunc {
	return func(cmd *cobra.Command, a *archive.Archive, args []string) (outcome, error) {
		if dryRun, _ := cmd.Flags().GetBool("dry-run"); dryRun || f.noSubmit || a.Genesis == nil {
			return change(cmd, a, args)
		}
		a.Guard, a.GivesWay = recovery.Following(cmd.Context(), a), true
		r := &race{cmd: cmd, archive: a, resume: resume, confirm: confirm}
		r.change = func() (outcome, error) { return change(cmd, a, args) }
		err := r.try()
		for losses := 1; isLostRace(err) && losses < maxRaces; losses++ {
			if !wait.For(cmd.Context(), rand.N(time.Duration(losses)*racePause)) {
				return r.out, cmd.Context().Err()
			}
			err = r.try()
		}
		return r.out, err
	}
}

// A race is one run of such a command.
type race struct {
	cmd     *cobra.Command
	archive *archive.Archive
	change  func() (outcome, error)
	resume  resumeFunc
	confirm confirmFunc

	out outcome
	// done reports that the command's work has been signed, and lost that some of it has been set aside since.
	done, lost bool
}

// try catches up, does what is left of the work, and delivers it. A delivery that fails for another reason than a race is left to the report.
func (r *race) try() error {
	a := r.archive
	if err := errors.Join(a.Ready(), a.Repeating()); err != nil {
		return err
	}
	if err := errors.Join(r.work(), a.Close(), a.Repeating()); err != nil {
		return err
	}
	if r.noteLoss() {
		return deliver.ErrStale
	}
	r.out.delivery, r.out.undelivered = submitChanges(r.cmd, a)
	if isLostRace(r.out.undelivered) {
		return r.out.undelivered
	} else if r.noteLoss() { // the service in this folder has caught up meanwhile
		return deliver.ErrStale
	}
	if r.out.undelivered == nil && r.out.shortfall == nil {
		if r.out.shortfall = r.confirm(r.cmd, a, r.out.delivery); isLostRace(r.out.shortfall) {
			r.done = false
			return r.out.shortfall
		}
	}
	return nil
}

// noteLoss reports whether some of the command's changes are set aside, and have not been signed again.
func (r *race) noteLoss() bool {
	r.lost = r.archive.LostOwn() || r.lost
	return r.lost
}

func (r *race) work() (err error) {
	if r.noteLoss() && r.done {
		stands, err := r.resume(r.cmd, r.archive)
		if err != nil && (!stands || isLostRace(err) || r.cmd.Context().Err() != nil) {
			return err
		}
		r.done, r.out.shortfall = stands, errors.Join(r.out.shortfall, err) // what it has signed is still to be sent
	}
	r.lost = false
	if !r.done {
		r.out, err = r.change()
		r.done = err == nil
	}
	if r.done {
		r.archive.RelyOnChain() // the command may have found its work done, in a change that can still lose
	}
	return err
}
