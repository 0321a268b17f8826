// Package cli puts the commands of the auditmesh program together, and runs one. Each role's commands are
// in a package of their own, such as archivecmd.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/cli/archivecmd"
	"github.com/auditmesh/auditmesh/internal/cli/auditorcmd"
	"github.com/auditmesh/auditmesh/internal/cli/clientcmd"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/cli/keyscmd"
	"github.com/auditmesh/auditmesh/internal/cli/option"
	"github.com/auditmesh/auditmesh/internal/cli/providercmd"
	"github.com/auditmesh/auditmesh/internal/cli/relaycmd"
	"github.com/auditmesh/auditmesh/internal/cli/streams"
	"github.com/auditmesh/auditmesh/internal/system/winservice"
)

// release is set when a release is built.
var release string

// version is the release, or else what the Go tools recorded of the source.
func version() string {
	if info, ok := debug.ReadBuildInfo(); ok && release == "" {
		return info.Main.Version
	}
	return release
}

func commands() []*cobra.Command {
	return []*cobra.Command{
		// One line for each top-level command.
		newDemoCommand(),
		auditorcmd.NewCommand(),
		auditorcmd.NewStatusCommand(),
		keyscmd.NewCommand(),
		archivecmd.NewCommand(),
		archivecmd.NewRepairCommand(),
		archivecmd.NewReceptionCommand(),
		archivecmd.NewRestoreCommand(),
		archivecmd.NewRewardsCommand(),
		providercmd.NewCommand(),
		relaycmd.NewCommand(),
		clientcmd.NewVerdictCommand(),
		clientcmd.NewShowCommand(),
		clientcmd.NewCheckCommand(),
		clientcmd.NewGetCommand(),
		clientcmd.NewLsCommand(),
		clientcmd.NewGatewayCommand(),
		clientcmd.NewJobCommand(),
		clientcmd.NewExplainCommand(),
		clientcmd.NewVerifyCommand(),
		clientcmd.NewExportCommand(),
		clientcmd.NewMirrorCommand(),
	}
}

// Main runs the command line and returns the exit code.
func Main() int {
	if len(os.Args) > 1 && os.Args[1] == winservice.Marker {
		return runAsService(os.Args[2:])
	}
	ctx, stop := streams.Interruptible()
	defer stop()
	return execute(ctx, Root())
}

// Root returns the commands of the program.
func Root() *cobra.Command {
	root := &cobra.Command{
		Use:   "auditmesh",
		Short: "Audit untrusted storage and compute providers, and route by the verdict",
		Long: `Independent auditors challenge providers and sign one verdict each epoch.

Flags can also be set in the environment (--data-dir as AUDITMESH_DATA_DIR) or
in a YAML file named by --config (data-dir: ...). A flag wins over the
environment, and the environment over the file.

Exit codes: 0 success, 1 failure, 2 wrong usage, 3 the answer is no.`,
		Example:       "  auditmesh demo",
		Version:       version(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.PersistentFlags().Bool("json", false, "print JSON instead of text")
	root.PersistentFlags().String("config", "", "YAML `file` of flag values")
	for _, cmd := range commands() {
		if slices.Contains(unixOnly, cmd.Name()) {
			refuseOnWindows(cmd)
		}
		root.AddCommand(cmd)
	}
	return root
}

// refuseOnWindows hides a command, and makes it and its subcommands fail before they do anything.
func refuseOnWindows(cmd *cobra.Command) {
	refuse := func(cmd *cobra.Command, _ []string) error {
		return exit.WithCode(fmt.Errorf("'%s' does not run on Windows; use Linux or macOS for it. Providers and clients do run here", cmd.CommandPath()), exit.Failure)
	}
	cmd.Hidden, cmd.Args, cmd.RunE = true, refuse, refuse
	for _, sub := range cmd.Commands() {
		refuseOnWindows(sub)
	}
}

// execute runs root. An error is one of usage if it comes before the command's
// own work has begun.
func execute(ctx context.Context, root *cobra.Command) int {
	began := false
	root.PersistentPreRunE = func(cmd *cobra.Command, args []string) error {
		if err := option.RefuseEmpty(cmd, args); err != nil {
			return err
		}
		if err := option.ApplySettings(cmd); err != nil {
			return err
		}
		err := errors.Join(cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups())
		began = err == nil
		return err
	}
	refuseUnknownSubcommands(root)
	root.SetIn(streams.NewInterruptibleReader(ctx, root.InOrStdin()))
	root.SetOut(streams.NewInterruptibleWriter(ctx, root.OutOrStdout()))
	root.SetErr(streams.NewInterruptibleWriter(ctx, root.ErrOrStderr()))
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	message := err.Error()
	if ctx.Err() != nil { // a signal ended it, and Go's words for that mean nothing to users
		message = strings.ReplaceAll(message, context.Canceled.Error(), "interrupted")
	}
	fmt.Fprintf(root.ErrOrStderr(), "auditmesh: %s\n", message)
	code := exit.Failure
	if coded, ok := exit.CodeOf(err); ok {
		code = coded
	} else if !began {
		code = exit.Usage
	}
	if code == exit.Usage {
		fmt.Fprintf(root.ErrOrStderr(), "See '%s --help'.\n", cmd.CommandPath())
	}
	return code
}

// refuseUnknownSubcommands makes a mistyped subcommand an error; cobra would
// print help and succeed.
func refuseUnknownSubcommands(parent *cobra.Command) {
	for _, cmd := range parent.Commands() {
		if !cmd.Runnable() {
			cmd.Args = cobra.NoArgs
			cmd.RunE = func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
		}
		refuseUnknownSubcommands(cmd)
	}
}

// runAsService is Main for a program that Windows has started as a service.
func runAsService(args []string) int {
	return winservice.Run(func(ctx context.Context, log io.Writer) int {
		root := Root()
		root.SetArgs(args)
		root.SetOut(log)
		root.SetErr(log)
		return execute(ctx, root)
	})
}
