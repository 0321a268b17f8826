package option

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// PassesArgsOn annotates a command whose arguments after "--" are for another program, and so may be empty.
const PassesArgsOn = "passes-args-on"

// pathKinds are the words by which a flag's usage says that its value is a path.
var pathKinds = []string{"file", "folder", "PATH"}

// RefuseEmpty returns an error if an argument, or a path that was typed after a flag, is empty.
// An unset shell variable gives that, and it must not stand for the present folder or for a default.
func RefuseEmpty(cmd *cobra.Command, args []string) (err error) {
	if cmd.Name() == cobra.ShellCompRequestCmd { // its last argument is the word so far
		return nil
	}
	if _, passes := cmd.Annotations[PassesArgsOn]; passes && cmd.ArgsLenAtDash() >= 0 {
		args = args[:cmd.ArgsLenAtDash()]
	}
	if i := slices.Index(args, ""); i >= 0 {
		err = fmt.Errorf("argument %d is empty; is a shell variable unset?", i+1)
	}
	cmd.Flags().Visit(func(f *pflag.Flag) {
		if kind, _ := pflag.UnquoteUsage(f); slices.Contains(pathKinds, kind) && f.Value.String() == "" {
			err = errors.Join(err, fmt.Errorf("the path after --%s is empty; is a shell variable unset?", f.Name))
		}
	})
	return err
}
