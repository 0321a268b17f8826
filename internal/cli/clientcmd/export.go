package clientcmd

import (
	"cmp"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/cli/option"
	"github.com/auditmesh/auditmesh/internal/cli/streams"
	"github.com/auditmesh/auditmesh/internal/publish/export"
)

var exportLists = []string{"providers", "auditors", "findings"}

// NewExportCommand returns the command 'auditmesh export'.
func NewExportCommand() *cobra.Command {
	var f connect.Flags
	var out, formatName string
	var format export.Format
	cmd := &cobra.Command{
		Use:   "export [providers|auditors|findings]",
		Short: "Write a verdict's rows as CSV, JSON Lines or Parquet",
		Long: `Download and check a whole verdict, and write one of its lists: providers unless
another is named. Scores and trust are in millionths, and reward shares in
parts of 10^12.

In CSV all text is quoted, and text that starts with = + - @ or ' gets an
apostrophe in front, so that a spreadsheet does not run it.`,
		Example: `  auditmesh export -o providers.parquet
  auditmesh export findings --epoch 12 --format jsonl`,
		ValidArgs: exportLists,
		Args:      cobra.MaximumNArgs(1),
		PreRunE: func(cmd *cobra.Command, args []string) (err error) {
			if cobra.OnlyValidArgs(cmd, args) != nil {
				return exit.UsageError(fmt.Errorf("invalid argument %q; the lists are: %s", args[0], strings.Join(exportLists, ", ")))
			}
			fallback := export.CSV
			if display.WantsJSON(cmd) {
				fallback = export.JSONLines
			}
			if format, err = export.ParseFormat(cmp.Or(formatName, strings.TrimPrefix(filepath.Ext(out), "."), string(fallback))); err != nil {
				return exit.UsageError(fmt.Errorf("%w; name one with --format", err))
			}
			return nil
		},
		RunE: f.WithVerdict(func(cmd *cobra.Command, v *client.Verdict, args []string) error {
			table, err := v.Table(cmd.Context())
			if err != nil {
				return err
			}
			list, rows := slices.Concat(args, exportLists)[0], 0
			err = streams.WriteOutput(cmd, out, func(w io.Writer) (err error) {
				rows, err = exportList(w, format, table, list)
				return err
			})
			if err != nil || streams.ToStdout(out) {
				return err
			}
			return display.Show(cmd, map[string]any{"epoch": v.Epoch, "rows": rows, "file": out, "format": format}, func(w io.Writer) {
				fmt.Fprintf(w, "Wrote %d %s of epoch %d to %s.\n", rows, list, v.Epoch, out)
			})
		}),
	}
	cmd.Flags().StringVarP(&out, "output", "o", "", "`file` to write (default: standard output)")
	cmd.Flags().StringVar(&formatName, "format", "", "csv, jsonl or parquet (default: by the file's extension, else csv)")
	option.Offer(cmd, "format", "csv", "jsonl", "parquet")
	return f.AddWithEpoch(cmd)
}

func exportList(w io.Writer, format export.Format, t *client.Table, list string) (rows int, err error) {
	switch list {
	case "auditors":
		return len(t.Auditors), export.Write(w, format, export.Auditors(t.Epoch, t.Auditors))
	case "findings":
		return len(t.Findings), export.Write(w, format, export.Findings(t.Epoch, t.Findings))
	}
	return len(t.Providers), export.Write(w, format, export.Providers(t.Epoch, t.Providers, t.Held, t.JobPay))
}
