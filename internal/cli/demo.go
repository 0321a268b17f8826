package cli

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/cli/demo"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/cli/streams"
)

func newDemoCommand() *cobra.Command {
	var options demo.Options
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Run a small mesh on this machine, damage it, and show the verdict",
		Long: `Starts 7 auditors and 8 providers as separate processes on 127.0.0.1, with short
epochs. It stores files in a stripe, and reads one with half of the providers down.
It then adds whole copies, and catches a provider that borrows them from others.
It corrupts one copy, empties one provider and kills one auditor,
shows the verdict, reads an item and runs a job by it, and recomputes its root.

All files go into a new folder under $TMPDIR, which is deleted at the end. With
--from it needs room for eight times that folder, which is only read.`,
		Example: "  auditmesh demo\n  auditmesh demo --from ~/Documents --keep-running",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if info, err := os.Stat(options.From); options.From != "" && (err != nil || !info.IsDir()) {
				return exit.UsageError(fmt.Errorf("--from %q is not a folder", options.From))
			}
			if options.Program, err = os.Executable(); err != nil {
				return err
			}
			options.Out = cmd.OutOrStdout()
			if display.WantsJSON(cmd) {
				options.Out = cmd.ErrOrStderr()
			}
			options.Shown = func(s demo.Summary) error { return display.Show(cmd, s, func(io.Writer) {}) }
			// A closed pipe must also stop the processes. SIGPIPE cannot say so, since the demo's sockets raise it too.
			streams.OutliveReaders()
			ctx, stop := context.WithCancel(cmd.Context())
			defer stop()
			options.Out = stoppingWriter{options.Out, stop}
			return demo.Run(ctx, options)
		},
	}
	cmd.Flags().StringVar(&options.From, "from", "", "store the files of this `folder` in place of samples")
	cmd.Flags().BoolVar(&options.KeepRunning, "keep-running", false, "leave the mesh up until interrupted, and print commands to try")
	return cmd
}

// A stoppingWriter calls stop when a write fails.
type stoppingWriter struct {
	to   io.Writer
	stop func()
}

func (w stoppingWriter) Write(p []byte) (int, error) {
	n, err := w.to.Write(p)
	if err != nil {
		w.stop()
	}
	return n, err
}
