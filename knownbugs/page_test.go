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
	"strings"
	"testing"
)

var update = flag.Bool("update", false, "rewrite docs/known-issues.md")

const (
	pagePath, readmePath = "../docs/known-issues.md", "../README.md"
	listStart, listEnd   = "<!-- Written by `go test ./knownbugs -update`. -->\n", "<!-- End of the written part. -->"
)

var sections = []struct{ severity, title string }{
	{"harm", "Can lose data, leak a secret, give a wrong answer or crash"},
	{"delay", "Cost only time or availability"},
}

type issue struct{ severity, what, avoid, test, path string }

var description = regexp.MustCompile(`Known issue \((harm|delay)\): (.+?)(?: To avoid it: (.+))?$`)

// issues returns the known issues of the whole repository, in the order of their files.
func issues(t *testing.T) (all []issue) {
	err := filepath.WalkDir("..", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && path != ".." && (entry.Name() == "node_modules" || entry.Name()[0] == '.'):
			return fs.SkipDir
		case strings.HasSuffix(path, "_test.go"):
			all = append(all, issuesIn(t, path)...)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return all
}

func issuesIn(t *testing.T, path string) (found []issue) {
	file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ParseComments|parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	for _, decl := range file.Decls {
		test, ok := decl.(*ast.FuncDecl)
		if !ok {
			continue
		}
		m := description.FindStringSubmatch(strings.Join(strings.Fields(test.Doc.Text()), " "))
		switch open := strings.HasPrefix(test.Name.Name, "TestKnownBug"); {
		case open && m == nil:
			t.Errorf("%s: %s needs a comment that describes the known issue; see knownbugs/doc.go", path, test.Name)
		case !open && m != nil:
			t.Errorf("%s: %s describes a known issue, but is not named TestKnownBug", path, test.Name)
		case open:
			found = append(found, issue{m[1], m[2], m[3], test.Name.Name, filepath.ToSlash(path)})
		}
	}
	return found
}

func page(all []issue) string {
	var b strings.Builder
	b.WriteString("# Known issues\n\nThese bugs are open. Each has a test that is expected to fail, and `make known-bugs` runs only those.\n" +
		"What no design can do is under the README's [limits](../README.md#limits).\n\n" +
		"<!-- Written by `go test ./knownbugs -update`, from the comments of the tests. -->\n")
	for _, section := range sections {
		var rows strings.Builder
		for _, i := range all {
			if i.severity == section.severity {
				fmt.Fprintf(&rows, "| %s | %s | `%s` in `%s` |\n", i.what, i.avoid, i.test, filepath.Dir(strings.TrimPrefix(i.path, "../")))
			}
		}
		if rows.Len() > 0 {
			fmt.Fprintf(&b, "\n## %s\n\n| what happens | to avoid it | test |\n|---|---|---|\n%s", section.title, &rows)
		}
	}
	return b.String()
}

// readme returns the README with a line for each issue.
func readme(t *testing.T, all []issue) string {
	old, err := os.ReadFile(readmePath)
	before, rest, _ := strings.Cut(string(old), listStart)
	_, after, found := strings.Cut(rest, listEnd)
	if !found {
		t.Fatalf("the README has no place for the known issues (%v)", err)
	}
	var b strings.Builder
	for _, section := range sections {
		var lines []string
		for _, i := range all {
			if i.severity == section.severity {
				lines = append(lines, "- "+i.what+"\n")
			}
		}
		if len(lines) > 0 {
			fmt.Fprintf(&b, "<details><summary>%s (%d)</summary>\n\n%s\n</details>\n", section.title, len(lines), strings.Join(lines, ""))
		}
	}
	return before + listStart + b.String() + listEnd + after
}

func TestThePageListsEveryKnownBug(t *testing.T) {
	all := issues(t)
	if testing.Short() {
		return // Branches that are merged side by side would conflict in the page, so only CI compares it.
	}
	for path, want := range map[string]string{pagePath: page(all), readmePath: readme(t, all)} {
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
