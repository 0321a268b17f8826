// Package explorer holds the web page that verifies verdicts in a browser.
//
// The page folder is built from web/ by 'make page'. It is committed so that Go
// alone builds the product, and 'make test' fails if it is out of date.
package explorer

import (
	"embed"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"

	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// Path is where the page is, relative to a server's base URL. It has a folder
// to itself so that a mirror never overwrites a site's own index.html.
const Path = "explorer/"

// Index is the file that Path itself stands for.
const Index = "index.html"

//go:embed page
var embedded embed.FS

// Files maps each name to its contents.
var Files = sync.OnceValue(func() map[string][]byte {
	entries, _ := fs.ReadDir(embedded, "page") // embedded files cannot fail to read
	all := map[string][]byte{}
	for _, entry := range entries {
		all[entry.Name()], _ = embedded.ReadFile("page/" + entry.Name())
	}
	return all
})

// Write puts the page under Path in a mirror's folder. It leaves files that are
// already right untouched, so that browsers' copies stay valid.
func Write(root string) error {
	for name, data := range Files() {
		if err := durable.Ensure(filepath.Join(root, Path, name), data); err != nil {
			return fmt.Errorf("writing the explorer page: %w", err)
		}
	}
	return nil
}
