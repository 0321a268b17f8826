package cli

import (
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/cli/exit"
)

// begins reports whether a command line gets as far as the command's own work. Two quotes stand for an empty word.
func begins(t *testing.T, line string) (began bool) {
	root, args := Root(), strings.Fields(strings.ReplaceAll(line, "item", strings.Repeat("ab", 32)))
	for i := range args {
		args[i] = strings.TrimSuffix(args[i], `""`)
	}
	eachCommand(root, func(cmd *cobra.Command) {
		cmd.RunE = func(*cobra.Command, []string) error { began = true; return nil }
	})
	root.SetArgs(args)
	root.SetErr(io.Discard)
	if code := execute(t.Context(), root); !began && code != exit.Usage {
		t.Errorf("%s exits with %d", line, code)
	}
	return began
}

func TestAnEmptyArgumentOrPathIsRefusedBeforeAnyWork(t *testing.T) {
	for _, line := range []string{
		`archive import ""`, `archive import -- ""`, `archive files ""`, `archive drop a ""`, `archive publish ""`,
		`restore "" target`, `restore folder ""`, `mirror ""`, `provider accept-loss "" --dir store`, `job run "" item -- a`,
		`archive place --copies 1 --folder ""`, `archive import folder --archive=""`, `get item -o ""`,
	} {
		if begins(t, line) {
			t.Errorf("%s is carried out", line)
		}
		if filled := strings.ReplaceAll(line, `""`, "x"); !begins(t, filled) {
			t.Errorf("%s is refused", filled)
		}
	}
}

func TestAnEmptyValueThatHasAMeaningIsTaken(t *testing.T) {
	for _, line := range []string{`job run module item -- ""`, `job batch module list --out o -- a ""`, `gateway --s3-listen ""`, `archive edit-provider p --payee ""`} {
		if !begins(t, line) {
			t.Errorf("%s is refused", line)
		}
	}
}
