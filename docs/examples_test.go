package docs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/cli"
	labcli "github.com/auditmesh/auditmesh/internal/lab/cli"
)

var (
	indented = regexp.MustCompile(`(?m)^ {4,}[a-zA-Z].*$`)
	// shellToken is a comment, an operator that ends a command, or a word.
	shellToken = regexp.MustCompile(`#.*|\$\(|[|&;<>()]+|(?:'[^']*'|"[^"]*"|[^\s|&;<>()'"])+`)
	// programs are the words with which a command that can be checked begins.
	programs = regexp.MustCompile(`^(go|make|(\S*[/\\])?(auditmesh|meshlab)(\.exe)?)$`)
	// wrappers may stand before a command.
	wrappers = regexp.MustCompile(`^(\$|sudo|xargs|time|until|while|do|!|\w+=.*)$`)
	// sections of a verdict whose names look like commands.
	sections = []string{"job holds", "job terms", "job pay"}
)

// manual returns the README and the manual's pages.
func manual(t *testing.T) []string {
	pages, err := filepath.Glob("*/*.md")
	if err != nil || len(pages) == 0 {
		t.Fatal("no pages:", err)
	}
	return append(pages, "README.md", "../README.md")
}

// withExamples returns every page that describes today's product.
func withExamples(t *testing.T) []string {
	return slices.DeleteFunc(allPages(t), func(page string) bool {
		return strings.HasPrefix(page, journal) || strings.HasPrefix(page, filepath.Join("..", "experiments")) || filepath.Base(page) == "CHANGELOG.md"
	})
}

// examples returns the lines of a page's code blocks, and its code spans.
func examples(page string) (lines, spans []string) {
	page = strings.ReplaceAll(page, "\\\n", " ")
	for _, block := range code.FindAllString(page, -1) {
		lines = append(lines, strings.Split(block, "\n")...)
	}
	page = code.ReplaceAllString(page, "")
	for _, span := range codeSpan.FindAllString(page, -1) {
		spans = append(spans, strings.ReplaceAll(strings.Trim(span, "`"), `\|`, "|"))
	}
	return append(lines, indented.FindAllString(codeSpan.ReplaceAllString(page, ""), -1)...), spans
}

// commandsIn splits a line of shell into commands, and those into words.
func commandsIn(line string) (commands [][]string) {
	var words []string
	for _, token := range append(shellToken.FindAllString(line, -1), ";") {
		switch {
		case token == "$(" || strings.ContainsAny(token[:1], "#|&;<>()"):
			if len(words) > 0 {
				commands, words = append(commands, words), nil
			}
		case len(words) > 0 || !wrappers.MatchString(token):
			words = append(words, strings.NewReplacer(`'`, "", `"`, "").Replace(token))
		}
	}
	return commands
}

// checkArguments says whether args name subcommands and flags that cmd has. It runs nothing.
func checkArguments(cmd *cobra.Command, args []string) error {
	cmd, args, err := cmd.Find(slices.DeleteFunc(slices.Clone(args), func(arg string) bool { return arg == "..." }))
	if err != nil {
		return err
	}
	cmd.InitDefaultHelpFlag()
	cmd.InitDefaultVersionFlag()
	cmd.InheritedFlags() // adds them to cmd.Flags
	var operands []string
	for i := 0; i < len(args) && args[i] != "--"; i++ {
		name, _, hasValue := strings.Cut(args[i], "=")
		if len(name) < 2 || name[0] != '-' {
			operands = append(operands, args[i])
			continue
		}
		flag := cmd.Flags().ShorthandLookup(name[1:2])
		if name[1] == '-' {
			flag = cmd.Flags().Lookup(name[2:])
		}
		if flag == nil {
			return fmt.Errorf("'%s' has no flag %s", cmd.CommandPath(), name)
		}
		if flag.NoOptDefVal == "" && !hasValue {
			i++
		}
	}
	if cmd.HasSubCommands() && len(operands) > 0 && (!cmd.Runnable() || cmd.ValidateArgs(operands) != nil) {
		return fmt.Errorf("'%s' has no command %s", cmd.CommandPath(), operands[0])
	}
	return nil
}

// checkTargets says whether the Makefile has the targets that the arguments of "make" name.
func checkTargets(args []string) error {
	rules, err := os.ReadFile("../Makefile")
	for _, arg := range args {
		if err == nil && !strings.Contains(arg, "=") && !strings.Contains(string(rules), "\n"+arg+":") {
			err = fmt.Errorf("the Makefile has no target %s", arg)
		}
	}
	return err
}

// checker knows the commands of both programs.
type checker struct {
	roots  map[string]*cobra.Command
	byName map[string][]*cobra.Command // every command, at any depth
}

func newChecker() checker {
	c := checker{map[string]*cobra.Command{"auditmesh": cli.Root(), "meshlab": labcli.Root(nil)}, map[string][]*cobra.Command{}}
	for _, root := range c.roots {
		c.index(root)
	}
	return c
}

func (c checker) index(parent *cobra.Command) {
	for _, cmd := range parent.Commands() {
		c.byName[cmd.Name()] = append(c.byName[cmd.Name()], cmd)
		if cmd.CommandPath() != "auditmesh keys" { // "archive" in a text never means "keys archive"
			c.index(cmd)
		}
	}
}

// whole checks a command that begins with its program.
func (c checker) whole(words []string) error {
	program := strings.TrimSuffix(filepath.Base(strings.ReplaceAll(words[0], `\`, "/")), ".exe")
	switch {
	case program == "make":
		return checkTargets(words[1:])
	case program != "go":
		return checkArguments(c.roots[program], words[1:])
	case len(words) > 2 && words[1] == "test":
		return checkGoTest(words[2:])
	case len(words) > 2 && words[1] == "run" && programs.MatchString(words[2]):
		return c.whole(words[2:])
	case len(words) > 2 && strings.HasPrefix(words[2], "./") && (words[1] == "run" || words[1] == "install"):
		_, err := os.Stat(filepath.Join("..", words[2]))
		return err
	}
	return nil
}

// short checks a command as running text names it, such as "place --copies N". Any command of that name may take it.
func (c checker) short(words []string) error {
	if slices.Contains(sections, strings.Join(words, " ")) {
		return nil
	}
	var errs []error
	for _, cmd := range c.byName[words[0]] {
		err := checkArguments(cmd, words[1:])
		if err == nil {
			return nil
		}
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

// page returns what is wrong with a page's examples.
func (c checker) page(text string) (errs []error) {
	lines, spans := examples(text)
	for i, line := range slices.Concat(lines, spans) {
		for _, words := range commandsIn(line) {
			var err error
			if programs.MatchString(words[0]) {
				err = c.whole(words)
			} else if i >= len(lines) {
				err = c.short(words)
			}
			if err != nil {
				errs = append(errs, fmt.Errorf("%s: %w", strings.Join(words, " "), err))
			}
		}
	}
	return errs
}

func TestEveryExampleNamesWhatExists(t *testing.T) {
	c := newChecker()
	for _, page := range withExamples(t) {
		for _, err := range c.page(read(t, page)) {
			t.Errorf("%s: %v", page, err)
		}
	}
}

func TestWrongExamplesAreFound(t *testing.T) {
	c := newChecker()
	for page, wrong := range map[string]int{
		"`auditmesh archive place --copies 3 --json`":                      0,
		"`auditmesh archive plaice`":                                       1,
		"`make build VERSION=1`, `make none`":                              1,
		"`.\\auditmesh plaice`":                                            1,
		"`auditmesh plaice`":                                               1,
		"`auditmesh repair statistics`":                                    1,
		"`place --copy 3` and `archive plaice`":                            2,
		"    auditmesh get ID -o out -Z    # --none":                       1,
		"```sh\nsudo auditmesh verdict \\\n  --none | sort --unique\n```":  1,
		"```sh\nx=$(auditmesh archive invite --none)\n```":                 1,
		"`go run ./cmd/meshlab run a.yaml --none`, `go run ./cmd/none`":    2,
		"`go test ./docs -run 'EveryLink|WrongExamples/(a|b)' -v`":         0,
		"`go test ./docs -run 'EveryLink|None'`":                           1,
		"`go test ./none`, `go test ./docs -run xx -bench None`":           2,
		"`go test ./docs -none`, `go test ./e2e/archive -run ThinLine -v`": 2, // the second lacks its build tag
	} {
		if errs := c.page(page); len(errs) != wrong {
			t.Errorf("%s: found %v, want %d errors", page, errs, wrong)
		}
	}
}

func TestTheStartPageListsEveryPageOnce(t *testing.T) {
	_, list, _ := strings.Cut(read(t, "README.md"), "\n## Every page\n")
	for _, page := range manual(t) {
		if n := strings.Count(list, "]("+page+")"); n != 1 && filepath.Base(page) != "README.md" {
			t.Errorf("README.md lists %s %d times", page, n)
		}
	}
}
