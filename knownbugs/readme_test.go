// Package knownbugs holds a case for each of the README's known issues. The cases keep
// real time, so only `make known-bugs` runs them. This test keeps the two lists alike.
package knownbugs

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestEachKnownIssueNamesACaseAndEachCaseIsAKnownIssue(t *testing.T) {
	readme, err := os.ReadFile("../README.md")
	if err != nil {
		t.Fatal(err)
	}
	_, section, found := strings.Cut(string(readme), "\n## Known issues\n")
	if !found {
		t.Fatal("the README has no known issues")
	}
	section, _, _ = strings.Cut(section, "\n## ")
	link := regexp.MustCompile(`\]\(knownbugs/(\w+/\w+\.py)\)`)
	goTest := regexp.MustCompile(`\[(TestKnownBug\w+)\]\((\S+_test\.go)\)`) // these skip for as long as their bug shows
	var named []string
	for line := range strings.Lines(section) {
		if !strings.HasPrefix(line, "| ") || strings.HasPrefix(line, "| what happens") {
			continue
		}
		links := link.FindAllStringSubmatch(line, -1)
		if test := goTest.FindStringSubmatch(line); test != nil {
			if source, _ := os.ReadFile("../" + test[2]); !strings.Contains(string(source), "func "+test[1]+"(") {
				t.Errorf("%s has no %s", test[2], test[1])
			}
		} else if len(links) == 0 {
			t.Errorf("no case shows %s", line)
		}
		for _, match := range links {
			named = append(named, match[1])
		}
	}
	cases, _ := filepath.Glob("*/*.py") // the pattern is valid
	cases = slices.DeleteFunc(cases, func(path string) bool {
		return strings.HasSuffix(path, "_lib.py") || filepath.Base(path) == "rig.py"
	})
	slices.Sort(named)
	slices.Sort(cases)
	if named = slices.Compact(named); !slices.Equal(named, cases) {
		t.Errorf("the README names\n%q\nand the cases are\n%q", named, cases)
	}
}
