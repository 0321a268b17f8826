//go:build e2e

package upgrade

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// Each line of the list is a command of 840c2e0, followed by the flags that its --help showed.
func TestEveryReleasedFlagRemainsOrHasAnUpgradeStep(t *testing.T) {
	s := &site{T: t, dir: t.TempDir(), program: built()}
	changelog := string(must(os.ReadFile("../../CHANGELOG.md")))
	for line := range strings.Lines(string(must(os.ReadFile("testdata/840c2e0-flags.txt")))) {
		words := strings.Fields(line)
		firstFlag := slices.IndexFunc(words, func(word string) bool { return strings.HasPrefix(word, "--") })
		command := strings.Join(words[:firstFlag], " ")
		help := s.run(slices.Concat(words[1:firstFlag], []string{"--help"})...)
		// An unknown subcommand prints its parent's help.
		if !strings.Contains(help, "Usage:\n  "+command+" ") {
			t.Errorf("%s is gone", command)
			continue
		}
		for _, flag := range words[firstFlag:] {
			listed := regexp.MustCompile(`(?m)^ +(-\w, )?` + flag + ` `).MatchString(help)
			if !listed && !strings.Contains(changelog, "Remove `"+flag+"`") {
				t.Errorf("%s has lost %s, and the changelog does not say to remove it", command, flag)
			}
		}
	}
}

func TestTheReleasedManualsGoProgramCompiles(t *testing.T) {
	s := &site{T: t, dir: t.TempDir()}
	s.tool(".", "go", "build", "-o", s.path("program"), "./testdata/840c2e0-program")
}
