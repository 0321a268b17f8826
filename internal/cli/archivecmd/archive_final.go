package archivecmd

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/recovery"
)

const noWaitFlag = "no-wait"

// depositing is racing for 'archive place', after whose success the files and this folder may go. If it loses a race, it looks again at what is left to do.
// It succeeds only once no rival can displace its changes, since no other folder could sign them again.
func (f *archiveFlags) depositing(change changeFunc) changeFunc {
	return f.racingTo(change, func(*cobra.Command, *archive.Archive) (bool, error) { return false, nil }, confirmDeposit)
}

func confirmDeposit(cmd *cobra.Command, a *archive.Archive, delivered *deliver.Delivery) error {
	if lost, err := recovery.Lost(a); err != nil {
		return err
	} else if lost.HasDeposit() {
		return errors.New("a deposit of this folder did not stand, so keep its files; 'archive submit' names it")
	}
	if deliver.OwesFoundingWord(a) { // or no verdict would come
		if _, err := deliver.Vouch(cmd.Context(), a, 0); err != nil {
			return err
		}
	}
	noWait, _ := cmd.Flags().GetBool(noWaitFlag)
	err := recovery.AwaitFinal(cmd.Context(), a, delivered, func() bool {
		if !noWait {
			cmd.PrintErrln("Not every auditor has confirmed the change, or another key has signed it, so this waits for the next verdict. It is safe to interrupt, and to run the command again later.")
		}
		return !noWait
	})
	switch {
	case !errors.Is(err, recovery.ErrNotFinal):
		return err
	case noWait:
		a.Warn(fmt.Sprintf("%v; keep the files and this folder until 'archive place' succeeds without --%s", err, noWaitFlag))
		return nil
	}
	return fmt.Errorf("%w; keep the files, and run 'archive place' again", err)
}
