// Package cli holds the commands of the auditmesh program. They parse flags,
// call one package, and print.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/system/winservice"
)

// Exit codes, besides 0 for success.
const (
	exitFailure  = 1 // the work could not be done
	exitUsage    = 2 // the command line was wrong
	exitNegative = 3 // the answer is no: absent, failed, late, or a mismatch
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
		newAuditorCommand(),
		newStatusCommand(),
		newKeysCommand(),
		newArchiveCommand(),
		newRepairCommand(),
		newReceptionCommand(),
		newRestoreCommand(),
		newRewardsCommand(),
		newProviderCommand(),
		newRelayCommand(),
		newVerdictCommand(),
		newShowCommand(),
		newCheckCommand(),
		newGetCommand(),
		newLsCommand(),
		newGatewayCommand(),
		newJobCommand(),
		newExplainCommand(),
		newVerifyCommand(),
		newExportCommand(),
		newMirrorCommand(),
	}
}

// Main runs the command line and returns the exit code.
func Main() int {
	if len(os.Args) > 1 && os.Args[1] == winservice.Marker {
		return runAsService(os.Args[2:])
	}
	ctx, stop := interruptible()
	defer stop()
	return execute(ctx, newRoot())
}

func newRoot() *cobra.Command {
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
		return codedError{fmt.Errorf("'%s' does not run on Windows; use Linux or macOS for it. Providers and clients do run here", cmd.CommandPath()), exitFailure}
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
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		if err := applySettings(cmd); err != nil {
			return err
		}
		err := errors.Join(cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups())
		began = err == nil
		return err
	}
	refuseUnknownSubcommands(root)
	root.SetIn(&interruptibleReader{ctx: ctx, r: root.InOrStdin()})
	root.SetOut(newInterruptibleWriter(ctx, root.OutOrStdout()))
	root.SetErr(newInterruptibleWriter(ctx, root.ErrOrStderr()))
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	message := err.Error()
	if ctx.Err() != nil { // a signal ended it, and Go's words for that mean nothing to users
		message = strings.ReplaceAll(message, context.Canceled.Error(), "interrupted")
	}
	fmt.Fprintf(root.ErrOrStderr(), "auditmesh: %s\n", message)
	code := exitFailure
	if coded, ok := errors.AsType[codedError](err); ok {
		code = coded.code
	} else if !began {
		code = exitUsage
	}
	if code == exitUsage {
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

// offer lets shells complete a flag's value.
func offer(cmd *cobra.Command, flag string, values ...string) {
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc(flag, cobra.FixedCompletions(values, cobra.ShellCompDirectiveNoFileComp)))
}

type codedError struct {
	error
	code int
}

func (e codedError) Unwrap() error { return e.error }

// usageError marks err as a mistake on the command line.
func usageError(err error) error { return codedError{err, exitUsage} }

// negative marks err as a sound answer of "no", as opposed to a failure to answer.
func negative(err error) error { return codedError{err, exitNegative} }
