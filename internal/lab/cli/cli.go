// Package cli holds the commands of the meshlab program.
package cli

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/lab/attacks"
	"github.com/auditmesh/auditmesh/internal/lab/inspectsim"
)

// Main runs the command line and returns the exit code.
func Main() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := Root(stop).ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "meshlab:", err)
		return 1
	}
	return 0
}

// Root returns the program's commands. Those that watch no context call releaseSignals first, so that a signal ends them.
func Root(releaseSignals func()) *cobra.Command {
	root := &cobra.Command{
		Use:           "meshlab",
		Short:         "Run an audit network under faults and attacks, and grade it",
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.AddCommand(newRunCommand(), newGradeCommand(), newWaitCommand(), newProcessCommand())
	for _, calculation := range []*cobra.Command{attacks.Command(), inspectsim.Command()} {
		calculation.PreRun = func(*cobra.Command, []string) { releaseSignals() }
		root.AddCommand(calculation)
	}
	return root
}
