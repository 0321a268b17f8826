package clientcmd

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/cli/option"
	"github.com/auditmesh/auditmesh/internal/cli/streams"
	"github.com/auditmesh/auditmesh/internal/publish"
)

// NewMirrorCommand returns the command 'auditmesh mirror'.
func NewMirrorCommand() *cobra.Command {
	var f connect.Flags
	var options client.MirrorOptions
	var follow bool
	cmd := &cobra.Command{
		Use:   "mirror FOLDER",
		Short: "Copy verdicts, their inputs and the catalog to a folder for a static web server",
		Long: `Copy what the auditors publish into a folder, checking all of it. Any web server
that serves the folder is then enough for clients and for 'auditmesh verify'.
Running it again copies what is new, missing or damaged, and drops what is older
than --keep.

The exit code is 1 if the servers fail to give something, unless they say that they
do not keep it, and 3 if the next verdict is late.`,
		Example: `  auditmesh mirror /srv/www/mesh --follow
  auditmesh mirror /srv/www/mesh --keep 7d`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if options.Keep <= 0 {
				return exit.UsageError(errors.New("--keep must be positive"))
			}
			c, err := f.Open(cmd)
			if err != nil {
				return err
			}
			if err := option.CheckKeep(cmd, c.Genesis()); err != nil {
				return err
			}
			if follow {
				streams.OutliveReaders()
				options.Follow = func(result client.MirrorResult, err error) {
					if err == nil {
						err = showMirrored(cmd, result)
					}
					if err != nil {
						fmt.Fprintf(cmd.ErrOrStderr(), "warning: %v\n", err)
					}
				}
			}
			result, err := c.Mirror(cmd.Context(), args[0], options)
			if follow && cmd.Context().Err() != nil {
				return nil
			} else if err != nil {
				return err
			}
			if err := showMirrored(cmd, result); err != nil || !result.Late {
				return err
			}
			return overdueAfter(result.Latest)
		},
	}
	option.AddKeepFlag(cmd, &options.Keep, publish.DefaultKeep, "how much history to copy and keep")
	cmd.Flags().BoolVar(&follow, "follow", false, "keep running, and copy each new verdict as it comes")
	return f.Add(cmd)
}

func showMirrored(cmd *cobra.Command, result client.MirrorResult) error {
	return display.Show(cmd, result, func(w io.Writer) {
		fmt.Fprintf(w, "The mirror is at epoch %d, with %d new verdicts.\n", result.Latest, result.Copied)
		if result.Deleted > 0 {
			fmt.Fprintf(w, "It deleted %d verdicts that were older than --keep.\n", result.Deleted)
		}
		if result.Mended > 0 {
			fmt.Fprintf(w, "Mended %d damaged or incomplete verdicts and catalog files.\n", result.Mended)
		}
		if len(result.Missing) > 0 {
			fmt.Fprintf(w, "It lacks all or part of epochs %v, which no server gave.\n", result.Missing)
		}
	})
}
