// Package docs has no code, only the tests of the links and examples in the repository's Markdown pages.
package docs

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	code        = regexp.MustCompile("(?s)```.*?```")
	codeSpan    = regexp.MustCompile("`[^`\n]*`")
	link        = regexp.MustCompile(`\]\(([^)\s:]+)[)\s]`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuation = regexp.MustCompile(`[^\pL\pN _-]`)
	journal     = filepath.Join("..", "journal")
)

func read(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// prose returns a page without its blocks of code.
func prose(t *testing.T, path string) string { return code.ReplaceAllString(read(t, path), "") }

// anchors returns the names by which links can lead to a page's headings.
func anchors(t *testing.T, path string) (names []string) {
	for _, m := range heading.FindAllStringSubmatch(prose(t, path), -1) {
		names = append(names, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(m[1]), ""), " ", "-"))
	}
	return names
}

func checkLinks(t *testing.T, page string) {
	for _, m := range link.FindAllStringSubmatch(codeSpan.ReplaceAllString(prose(t, page), ""), -1) {
		file, anchor, _ := strings.Cut(m[1], "#")
		target := page
		if file != "" {
			target = filepath.Join(filepath.Dir(page), file)
		}
		if strings.HasPrefix(page, journal) && !strings.HasPrefix(target, journal) {
			anchor = "" // a journal entry refers to the manual of its day
		}
		if _, err := os.Stat(target); err != nil {
			t.Errorf("%s links to %s, which does not exist", page, m[1])
		} else if anchor != "" && filepath.Ext(target) == ".md" && !slices.Contains(anchors(t, target), anchor) {
			t.Errorf("%s links to %s, which has no such heading", page, m[1])
		}
	}
}

// filesWhere returns the repository's files whose names match.
func filesWhere(t *testing.T, matches func(name string) bool) (paths []string) {
	err := filepath.WalkDir("..", func(path string, file fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case file.IsDir() && path != ".." && (file.Name() == "node_modules" || file.Name()[0] == '.'):
			return fs.SkipDir
		case !file.IsDir() && matches(file.Name()):
			paths = append(paths, path)
		}
		return nil
	})
	if err != nil || len(paths) == 0 {
		t.Fatal("no files:", err)
	}
	return paths
}

func allPages(t *testing.T) []string {
	return filesWhere(t, func(name string) bool { return filepath.Ext(name) == ".md" })
}

func TestEveryLinkLeadsSomewhere(t *testing.T) {
	if testing.Short() {
		t.Skip("the generated pages may be out of date between merges, so only CI checks the links")
	}
	for _, page := range allPages(t) {
		checkLinks(t, page)
	}
}

func TestEveryTestThatAPageNamesExists(t *testing.T) {
	if testing.Short() {
		t.Skip("the generated pages may be out of date between merges")
	}
	var tests []string
	for _, file := range filesWhere(t, func(name string) bool { return strings.HasSuffix(name, "_test.go") }) {
		for _, m := range testName.FindAllStringSubmatch(read(t, file), -1) {
			tests = append(tests, m[1])
		}
	}
	named := regexp.MustCompile("`((?:Test|Benchmark|Fuzz)[A-Z]\\w*)")
	for _, page := range withExamples(t) {
		for _, m := range named.FindAllStringSubmatch(read(t, page), -1) {
			if !slices.ContainsFunc(tests, func(name string) bool { return strings.HasPrefix(name, m[1]) }) { // pages shorten long names
				t.Errorf("%s names %s, which does not exist", page, m[1])
			}
		}
	}
}
