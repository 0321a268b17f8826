package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/client"
)

func newGetCommand() *cobra.Command {
	var f clientFlags
	var id client.ItemID
	var out string
	cmd := &cobra.Command{
		Use:   "get ID",
		Short: "Read an item, verified, from the best holder that passes",
		Long: `Read an item from the best holder that the latest verdict passes. Every byte is
checked against the ID before it is written. If a holder fails, the next goes
on from there, and the one that failed is tried last for a day.

The exit code is 3 if the item is not listed or has no passing holder.`,
		Example: `  auditmesh get $ID -o report.pdf
  auditmesh get $ID | tar x`,
		Args: itemArg(0, &id, cobra.ExactArgs(1)),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if wantsJSON(cmd) && toStdout(out) {
				return usageError(errors.New("--json needs --output, since the item would go to standard output too"))
			}
			c, err := f.open(cmd)
			if err != nil {
				return err
			}
			var transfer *client.Transfer
			err = writeOutput(cmd, out, func(w io.Writer) (err error) {
				transfer, err = c.Get(cmd.Context(), id, &meter{Writer: w, report: f.options.Progress})
				return err
			})
			if err != nil {
				return asAnswer(err)
			}
			if warnOfAttempts(cmd, transfer.Attempts); toStdout(out) {
				return nil
			}
			return show(cmd, transfer, func(w io.Writer) {
				fmt.Fprintf(w, "Wrote %d verified bytes to %s, by the verdict of epoch %d.\n", transfer.Size, out, transfer.Epoch)
				for _, a := range transfer.Attempts {
					fmt.Fprintf(w, "  %s\t%d bytes\n", a.Name, a.Bytes)
				}
			})
		},
	}
	cmd.Flags().StringVarP(&out, "output", "o", "", "`file` to write, which appears only when complete (default: standard output)")
	return f.add(cmd)
}

func warnOfAttempts(cmd *cobra.Command, attempts []client.Attempt) {
	for _, a := range attempts {
		if a.Error != "" {
			fmt.Fprintf(cmd.ErrOrStderr(), "warning: moved on from %s: %s\n", a.Name, printable(a.Error))
		}
	}
}

// meter reports each further MiB that is written.
type meter struct {
	io.Writer
	report func(string)
	total  int64
}

func (m *meter) Write(p []byte) (int, error) {
	before := m.total
	if m.total += int64(len(p)); m.total>>20 > before>>20 {
		m.report(fmt.Sprintf("%d MiB so far", m.total>>20))
	}
	return m.Writer.Write(p)
}
