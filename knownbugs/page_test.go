package knownbugs

import (
	"flag"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var update = flag.Bool("update", false, "rewrite the known issues and the limits in docs/")

const issuesPath, guaranteesPath = "../docs/reference/known-issues.md", "../docs/concepts/guarantees.md"

var severities = []struct{ name, title string }{
	{"harm", "Can lose data, leak a secret, give a wrong answer or crash"},
	{"delay", "Cost only time or availability"},
}

// An entry is what one test says about its bug or limit.
type entry struct {
	limit       bool
	group       string // a bug's severity, or a limit's assumption
	what, avoid string
	test        string
}

var (
	description = regexp.MustCompile(`(Known issue|Limit) \((\w+)\): (.+?)(?: To avoid it: (.+))?$`)
	// place matches the part of the guarantees that is written for one assumption.
	place = regexp.MustCompile(`(?s)(<!-- limits: (\w+) -->\n).*?(<!-- end -->)`)
)

// entries returns those of the whole repository, in the order of their files.
func entries(t *testing.T) (all []entry) {
	err := filepath.WalkDir("..", func(path string, file fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case file.IsDir() && path != ".." && (file.Name() == "node_modules" || file.Name()[0] == '.'):
			return fs.SkipDir
		case strings.HasSuffix(path, "_test.go"):
			all = append(all, entriesIn(t, path)...)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return all
}

func entriesIn(t *testing.T, path string) (found []entry) {
	file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ParseComments|parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	for _, decl := range file.Decls {
		test, ok := decl.(*ast.FuncDecl)
		if !ok {
			continue
		}
		name, named, described := test.Name.Name, "", ""
		switch {
		case strings.HasPrefix(name, "TestKnownBug"):
			named = "Known issue"
		case strings.HasPrefix(name, "TestLimit"):
			named = "Limit"
		}
		m := description.FindStringSubmatch(strings.Join(strings.Fields(test.Doc.Text()), " "))
		if m != nil {
			described = m[1]
		}
		if named != described {
			t.Errorf("%s: the name of %s and its comment disagree; see knownbugs/doc.go", path, name)
		} else if m != nil {
			found = append(found, entry{named == "Limit", m[2], m[3], m[4], name})
		}
	}
	return found
}

// take removes the entries of one group, and returns them as a table. It returns "" if there are none.
func take(all *[]entry, limit bool, group string) string {
	var rows strings.Builder
	*all = slices.DeleteFunc(*all, func(e entry) bool {
		if e.limit != limit || e.group != group {
			return false
		}
		fmt.Fprintf(&rows, "| %s | %s | `%s` |\n", e.what, e.avoid, e.test)
		return true
	})
	if rows.Len() == 0 {
		return ""
	}
	return "| what happens | to avoid it | test |\n|---|---|---|\n" + rows.String()
}

func knownIssues(all *[]entry) string {
	page := "# Known issues\n\nThese bugs are open. Each has a test that is expected to fail, and `make known-bugs` runs those.\n" +
		"What lies outside the promises is in the [guarantees](../concepts/guarantees.md#limits).\n\n" +
		"<!-- Written by `go test ./knownbugs -update`, from the comments of the tests. -->\n"
	for _, severity := range severities {
		if table := take(all, false, severity.name); table != "" {
			page += fmt.Sprintf("\n## %s\n\n%s", severity.title, table)
		}
	}
	return page
}

func guarantees(t *testing.T, all *[]entry) string {
	old, err := os.ReadFile(guaranteesPath)
	if err != nil {
		t.Fatal(err)
	}
	return place.ReplaceAllStringFunc(string(old), func(part string) string {
		m := place.FindStringSubmatch(part)
		return m[1] + "\n" + take(all, true, m[2]) + "\n" + m[3]
	})
}

func TestThePagesListEveryKnownBugAndLimit(t *testing.T) {
	all := entries(t)
	pages := map[string]string{issuesPath: knownIssues(&all), guaranteesPath: guarantees(t, &all)}
	for _, e := range all {
		t.Errorf("%s: no page has a place for %q", e.test, e.group)
	}
	if testing.Short() {
		return // Branches that are merged side by side would conflict in the pages, so only CI compares them.
	}
	for path, want := range pages {
		if *update {
			if err := os.WriteFile(path, []byte(want), 0o644); err != nil {
				t.Fatal(err)
			}
		}
		if got, err := os.ReadFile(path); err != nil || string(got) != want {
			t.Errorf("%s is out of date (%v); run `go test ./knownbugs -update`", path, err)
		}
	}
}

func TestTheReadmeHasALineForEachOpenBug(t *testing.T) {
	readme, err := os.ReadFile("../README.md")
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(readme), "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	bugs := slices.DeleteFunc(entries(t), func(e entry) bool { return e.limit })
	if lines := strings.Count(section, "\n- "); lines != len(bugs) {
		t.Errorf("the README lists %d known issues, and %d tests show one", lines, len(bugs))
	}
}
