// Package journal has no code, only the test that writes the list of entries in each folder.
package journal

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

var update = flag.Bool("update", false, "rewrite each folder's README.md")

// list returns a folder's page: the title of each entry, and its summary if a quotation follows the title.
func list(t *testing.T, folder string) string {
	paths, err := filepath.Glob(filepath.Join(folder, "*.md"))
	if err != nil {
		t.Fatal(err)
	}
	var page strings.Builder
	fmt.Fprintf(&page, "# Journal: %s\n\n<!-- Written by `go test ./journal -update`. -->\n\n", filepath.ToSlash(folder))
	for _, path := range paths {
		if filepath.Base(path) == "README.md" {
			continue
		}
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		first, rest, _ := strings.Cut(string(text), "\n")
		title, ok := strings.CutPrefix(first, "# ")
		if !ok {
			t.Errorf("%s does not begin with a title", path)
		}
		fmt.Fprintf(&page, "- [%s](%s)", title, filepath.Base(path))
		if summary, ok := strings.CutPrefix(rest, "\n> "); ok {
			summary, _, _ = strings.Cut(summary, "\n")
			fmt.Fprintf(&page, ": %s", summary)
		}
		page.WriteString("\n")
	}
	return page.String()
}

func TestEachFolderListsItsEntries(t *testing.T) {
	if testing.Short() {
		t.Skip("branches that are merged side by side would conflict in the lists, so only CI compares them")
	}
	areas, err := filepath.Glob("bugs/*")
	if err != nil {
		t.Fatal(err)
	}
	for _, folder := range append([]string{"decisions", "limits", "runs"}, areas...) {
		path, want := filepath.Join(folder, "README.md"), list(t, folder)
		if *update {
			if err := os.WriteFile(path, []byte(want), 0o644); err != nil {
				t.Fatal(err)
			}
		}
		if got, err := os.ReadFile(path); err != nil || string(got) != want {
			t.Errorf("%s is out of date (%v); run `go test ./journal -update`", path, err)
		}
	}
}
