package archivecmd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/recovery"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/option"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	// defaultStartWait is how long submit and vouch wait for auditors that are still starting.
	defaultStartWait = 10 * time.Second
	startRetry       = 250 * time.Millisecond
)

func (f *archiveFlags) submitCommand() *cobra.Command {
	var patience time.Duration
	cmd := &cobra.Command{
		Use:   "submit",
		Short: "Send each auditor the changes that it lacks",
		Long: `Safe to repeat. It fails unless a quorum of auditors ends up with the newest change.
It also fails for as long as the mesh lacks a change that a command has signed in
this folder, and names the command. Run that again, or give --forget-lost.

Auditors that start late, or after a long outage of the whole mesh, wait for the
archive's word. This command gives it to a new mesh, and later if every auditor
answers, but never to auditors whose folders were restored or emptied. Only the
word needs the key. For the other cases see 'archive vouch'.`,
		Example: "  auditmesh archive submit",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return f.submit(cmd, patience, func(ctx context.Context, a *archive.Archive) (*deliver.Vouching, error) {
				return deliver.Vouch(ctx, a, 0)
			})
		},
	}
	addStartWaitFlag(cmd, &patience)
	cmd.Flags().Bool(forgetLostFlag, false, "give up this folder's commands whose changes were set aside")
	cobra.CheckErr(cmd.Flags().SetAnnotation(forgetLostFlag, option.NoSetting, nil))
	return cmd
}

func (f *archiveFlags) vouchCommand() *cobra.Command {
	var patience time.Duration
	var final mesh.Epoch
	var mirrors []string
	cmd := &cobra.Command{
		Use:   "vouch --epoch N",
		Short: "Let auditors go on after an outage or a restore, on your word that verdict N is the last",
		Long: `Auditors wait if they may have forgotten a verdict. After a long outage,
'archive submit' ends the wait if every auditor answers. Use this command if some
do not, or if most were restored or emptied, once you know that there is no later
verdict: ask the operators, and look at mirrors and clients. A wrong word gives an
epoch two roots.

For folders that were restored or emptied it needs the recovery phrase.

It refuses if this folder has seen a later verdict, if an auditor or a --server
proves one, or if a --server shows none. For a mesh with no verdict, N is one less
than its first epoch. With --no-submit it only signs the requests that
'archive submit' has saved where the key was missing.`,
		Example: "  auditmesh archive vouch --epoch 8760 --server https://mirror.example.org",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if f.noSubmit {
				return f.signWords(cmd, final)
			}
			return f.submit(cmd, patience, func(ctx context.Context, a *archive.Archive) (*deliver.Vouching, error) {
				return deliver.VouchFor(ctx, a, final, mirrors)
			})
		},
	}
	cmd.Flags().Uint64Var((*uint64)(&final), "epoch", 0, "the `epoch` of the mesh's last verdict")
	option.WordListVar(cmd.Flags(), &mirrors, "server", "`URL` of a mirror to ask for a later verdict too")
	_ = cmd.MarkFlagRequired("epoch")
	addStartWaitFlag(cmd, &patience)
	return cmd
}

func addStartWaitFlag(cmd *cobra.Command, patience *time.Duration) {
	cmd.Flags().DurationVar(patience, "wait", defaultStartWait, "how long to wait for auditors that are still starting")
}

// submit delivers the changes and then the word, and tries again while auditors may still be starting.
func (f *archiveFlags) submit(cmd *cobra.Command, patience time.Duration, vouch func(context.Context, *archive.Archive) (*deliver.Vouching, error)) error {
	a, err := f.open(cmd)
	if err != nil {
		return err
	}
	var result struct {
		*deliver.Delivery
		Word *deliver.Vouching `json:"word,omitempty"`
	}
	for deadline := time.Now().Add(patience); ; {
		var undelivered, unvouched error
		result.Delivery, undelivered = submitChanges(cmd, a)
		// A change that waits, ours or another folder's, may be waiting for the very verdict that needs the word.
		if undelivered == nil || a.Genesis != nil && !deliver.OwesFoundingWord(a) {
			var word *deliver.Vouching
			if word, unvouched = vouch(cmd.Context(), a); word != nil && word.Given > 0 {
				if result.Word != nil {
					word.Given += result.Word.Given
				}
				result.Word = word
			}
		}
		if result.Delivery == nil {
			if result.Word != nil {
				cmd.PrintErrln(describeWord(result.Word))
			}
			return errors.Unwrap(undelivered)
		}
		err = errors.Join(undelivered, unvouched)
		mayPass := !result.Enough || errors.Is(err, deliver.ErrMeshWaits)
		if !mayPass || time.Now().After(deadline) || !wait.For(cmd.Context(), startRetry) {
			break
		}
	}
	if _, unseen := checkReadersSee(a); errors.Is(unseen, errReadersBehind) {
		a.Warn(unseen.Error())
	}
	return errors.Join(display.Show(cmd, result, func(w io.Writer) {
		if printDelivery(w, a, result.Delivery); result.Word != nil {
			fmt.Fprintln(w, describeWord(result.Word))
		}
	}), err, checkLosses(cmd, a), retireRoot(cmd, a))
}

func describeWord(word *deliver.Vouching) string {
	return fmt.Sprintf("%d auditors have the archive's word to go on from epoch %d.", word.Given, word.Epoch+1)
}

const forgetLostFlag = "forget-lost"

// checkLosses fails if the mesh lacks something that was signed in the folder, unless the user gives that up.
func checkLosses(cmd *cobra.Command, a *archive.Archive) error {
	if forget, _ := cmd.Flags().GetBool(forgetLostFlag); forget {
		lost, err := recovery.ForgetLost(a)
		if err != nil {
			return err
		}
		cmd.PrintErrf("Gave up %d lost changes.\n", lost.Count())
	}
	return errors.Join(a.NoteDone(), recovery.CheckNothingLost(a))
}

func (f *archiveFlags) signWords(cmd *cobra.Command, final mesh.Epoch) error {
	a, err := f.open(cmd)
	if err != nil {
		return err
	}
	if a.Genesis == nil {
		return errors.New("the mesh is not founded yet")
	}
	signed, err := deliver.SignWords(a, final)
	if err != nil {
		return err
	}
	return display.Show(cmd, map[string]int{"signed": signed}, func(w io.Writer) {
		fmt.Fprintf(w, "Signed the word for %d auditors; 'archive submit' sends it.\n", signed)
	})
}
