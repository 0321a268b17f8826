// Package knownbugs keeps the README's known issues and their tests alike. Such a test is
// expected to fail: it skips for as long as its bug shows, and fails once that is fixed.
package knownbugs

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

func knownIssues(t *testing.T) string {
	readme, err := os.ReadFile("../README.md")
	if err != nil {
		t.Fatal(err)
	}
	_, section, found := strings.Cut(string(readme), "\n## Known issues\n")
	if !found {
		t.Fatal("the README has no known issues")
	}
	section, _, _ = strings.Cut(section, "\n## ")
	return section
}

func TestEachKnownIssueNamesATest(t *testing.T) {
	link := regexp.MustCompile(`\[(TestKnownBug\w+)\]\((\S+_test\.go)\)`)
	for line := range strings.Lines(knownIssues(t)) {
		if !strings.HasPrefix(line, "| ") || strings.HasPrefix(line, "| what happens") {
			continue
		}
		tests := link.FindAllStringSubmatch(line, -1)
		if len(tests) == 0 {
			t.Errorf("no test shows %s", line)
		}
		for _, test := range tests {
			if source, _ := os.ReadFile("../" + test[2]); !strings.Contains(string(source), "func "+test[1]+"(") {
				t.Errorf("%s has no %s", test[2], test[1])
			}
		}
	}
}
