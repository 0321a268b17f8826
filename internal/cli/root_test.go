package cli

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/cli/exit"
)

func try(t *testing.T, args ...string) (code int, output string) {
	var out strings.Builder
	root := Root()
	root.SetArgs(args)
	root.SetOut(&out)
	root.SetErr(&out)
	return execute(t.Context(), root), out.String()
}

func eachCommand(parent *cobra.Command, visit func(*cobra.Command)) {
	for _, cmd := range parent.Commands() {
		visit(cmd)
		eachCommand(cmd, visit)
	}
}

func TestEveryCommandHasAnExampleAndRefusesAnUnknownFlag(t *testing.T) {
	eachCommand(Root(), func(cmd *cobra.Command) {
		path := strings.Fields(cmd.CommandPath())[1:]
		if code, help := try(t, append(path, "--help")...); code != 0 || !strings.Contains(help, "Examples:") || !strings.Contains(help, "--json") {
			t.Errorf("%v exits with %d, and its help is:\n%s", path, code, help)
		}
		if code, out := try(t, append(path, "--no-such-flag")...); code != exit.Usage || !strings.Contains(out, "no-such-flag") {
			t.Errorf("%v answers an unknown flag with %d and %q", path, code, out)
		}
	})
}

func TestExamplesUseOnlyFlagsThatExist(t *testing.T) {
	root := Root()
	eachCommand(root, func(cmd *cobra.Command) {
		for line := range strings.Lines(cmd.Example) {
			for _, others := range []string{"&&", "$(", " -- "} { // what follows is for another program
				line, _, _ = strings.Cut(line, others)
			}
			_, line, _ = strings.Cut(line, "auditmesh ")
			shown, args, err := root.Find(strings.Fields(line))
			if err != nil {
				t.Fatalf("%q: %v", line, err)
			}
			for _, arg := range args {
				if name, isFlag := strings.CutPrefix(arg, "--"); isFlag && shown.Flag(name) == nil {
					t.Errorf("%q: there is no %s", line, arg)
				}
			}
		}
	})
}

func TestShellsCompleteCommandsAndValues(t *testing.T) {
	for line, want := range map[string]string{
		"archive rot": "rotate-key", "auditor --da": "--data-dir", "export --format p": "parquet",
		"keys provider --kind s": "stock", "auditor --log-level d": "debug", "archive params re": "rerun_percent=",
	} {
		if _, out := try(t, append([]string{cobra.ShellCompNoDescRequestCmd}, strings.Fields(line)...)...); !strings.Contains(out, want+"\n") {
			t.Errorf("%q completes to %q, want %s", line, out, want)
		}
	}
}

func TestAnInterruptedCommandSaysSo(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	root := Root()
	root.AddCommand(&cobra.Command{Use: "work", RunE: func(cmd *cobra.Command, _ []string) error {
		interrupt()
		return fmt.Errorf("item 7: %w; 5 bytes are kept", cmd.Context().Err())
	}})
	var out strings.Builder
	root.SetArgs([]string{"work"})
	root.SetErr(&out)
	if code := execute(ctx, root); code != exit.Failure || out.String() != "auditmesh: item 7: interrupted; 5 bytes are kept\n" {
		t.Errorf("exit code %d, and %q", code, out.String())
	}
}
