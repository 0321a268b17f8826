package docs

import (
	"fmt"
	"go/build"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

var (
	goTestFlags = strings.Fields("bench benchmem benchtime count cpu fuzz fuzztime race run short tags timeout v")
	testName    = regexp.MustCompile(`(?m)^func ((?:Test|Benchmark|Fuzz|Example)\w*)\(`)
	flagName    = regexp.MustCompile(`flag\.\w+\((?:&[\w.]+, )?"([\w-]+)"`)
	// alternative is one of a pattern's alternatives outside parentheses, with the patterns for its subtests.
	alternative = regexp.MustCompile(`(?:\([^)]*\)|[^|(])+`)
)

// testedPackage is what the test files of some packages declare.
type testedPackage struct{ tests, flags []string }

// add reads the packages that a pattern such as ./internal/... names.
func (p *testedPackage) add(pattern, tags string) error {
	context := build.Default
	context.BuildTags = strings.Split(tags, ",")
	root, recursive := strings.CutSuffix(filepath.Join("..", pattern), "...")
	return filepath.WalkDir(root, func(path string, file fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case file.IsDir() && path != root && (!recursive || file.Name() == "node_modules" || file.Name()[0] == '.'):
			return fs.SkipDir
		case !strings.HasSuffix(path, "_test.go"):
			return nil
		}
		if built, err := context.MatchFile(filepath.Split(path)); !built {
			return err
		}
		text, err := os.ReadFile(path)
		for _, m := range testName.FindAllSubmatch(text, -1) {
			p.tests = append(p.tests, string(m[1]))
		}
		for _, m := range flagName.FindAllSubmatch(text, -1) {
			p.flags = append(p.flags, string(m[1]))
		}
		return err
	})
}

// match says whether each alternative of a pattern selects some test, or some benchmark.
func (p *testedPackage) match(pattern string, benchmark bool) error {
	for _, choice := range alternative.FindAllString(pattern, -1) {
		top, _, _ := strings.Cut(choice, "/")
		selects, err := regexp.Compile(top)
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(p.tests, func(name string) bool {
			return strings.HasPrefix(name, "Benchmark") == benchmark && selects.MatchString(name)
		}) {
			return fmt.Errorf("%s selects nothing", top)
		}
	}
	return nil
}

// checkGoTest says whether the arguments of "go test" name packages, tests and flags that exist.
func checkGoTest(args []string) error {
	value := func(flag string) string {
		if i := slices.Index(args, flag); i >= 0 && i+1 < len(args) {
			return args[i+1]
		}
		return ""
	}
	var p testedPackage
	for _, arg := range args {
		if strings.HasPrefix(arg, "./") {
			if err := p.add(arg, value("-tags")); err != nil {
				return err
			}
		}
	}
	for _, arg := range args {
		name, _, _ := strings.Cut(arg, "=")
		if name, isFlag := strings.CutPrefix(name, "-"); isFlag && !slices.Contains(goTestFlags, name) && !slices.Contains(p.flags, name) {
			return fmt.Errorf("the tests have no flag -%s", name)
		}
	}
	if bench := value("-bench"); bench != "" {
		return p.match(bench, true) // -run is then there to select no test
	}
	return p.match(value("-run"), false)
}
