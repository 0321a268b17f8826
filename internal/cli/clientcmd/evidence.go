package clientcmd

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/cli/streams"
	"github.com/auditmesh/auditmesh/internal/format/proof"
	"github.com/auditmesh/auditmesh/internal/system/userfile"
)

func addEvidenceFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("evidence", "", "also save signed evidence to this `file`, for 'auditmesh check'")
}

func saveEvidence(cmd *cobra.Command, path string, prove func() ([]byte, error)) error {
	if path == "" {
		return nil
	}
	if streams.ToStdout(path) {
		return exit.UsageError(fmt.Errorf("--evidence needs a file, not %q", path))
	}
	return streams.WriteOutput(cmd, path, func(w io.Writer) error {
		file, err := prove()
		if err == nil {
			_, err = w.Write(file)
		}
		return err
	})
}

// NewCheckCommand returns the command 'auditmesh check'.
func NewCheckCommand() *cobra.Command {
	var genesisPath string
	cmd := &cobra.Command{
		Use:   "check FILE",
		Short: "Check an evidence file offline, and show what it proves",
		Long: `Check a file that --evidence saved, with nothing but the genesis. It shows what
the verdict of that epoch was, not that it is still the latest.

The exit code is 3 if the evidence does not hold.`,
		Example: "  auditmesh check --genesis genesis.json row.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			genesis, err := client.LoadGenesis(genesisPath)
			if err != nil {
				return err
			}
			file, err := userfile.ReadText(args[0], proof.MaxEvidenceBytes)
			if err != nil {
				return err
			}
			checked, err := client.CheckEvidence(genesis, file)
			if err != nil {
				return exit.NegativeError(fmt.Errorf("%s: %w", args[0], err))
			}
			return display.Show(cmd, checked, func(w io.Writer) { printChecked(w, checked) })
		},
	}
	connect.AddGenesisFlag(cmd, &genesisPath)
	return cmd
}
