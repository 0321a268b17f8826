package mirror

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/stamp"
)

const (
	checkedFile = "mirror.checked"
	// checkInterval is how long files that nobody has touched go unread. It bounds how long a disk's rot lasts.
	checkInterval = 6 * 24 * time.Hour
)

// checked is the record that lets the next run skip reading the files that it keeps.
type checked struct {
	// At is when they were last all read.
	At time.Time `json:"at"`
	// Files is the hash of their names and stamps, as the last run left them.
	Files mesh.Hash `json:"files"`
}

// lastCheck returns when the files under root were last all read. It returns the zero time if that is
// too long ago, or if any has been written, added or removed since the last run that succeeded.
func lastCheck(root string, now time.Time) time.Time {
	var record checked
	data, err := os.ReadFile(filepath.Join(root, checkedFile))
	if err != nil || json.Unmarshal(data, &record) != nil || now.Sub(record.At).Abs() > checkInterval || record.Files != stampAll(root) {
		return time.Time{}
	}
	return record.At
}

func recordCheck(root string, at time.Time) error {
	data, err := json.Marshal(checked{at, stampAll(root)})
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(root, checkedFile), data)
}

func stampAll(root string) mesh.Hash {
	var stamps []byte
	for _, folder := range []string{filepath.Dir(layout.Latest), storeDir} {
		_ = fs.WalkDir(os.DirFS(root), folder, func(name string, entry fs.DirEntry, err error) error { // it returns no error
			if err == nil && !entry.IsDir() && name != layout.Bulletin {
				if info, err := entry.Info(); err == nil {
					stamps = fmt.Appendln(stamps, name, stamp.Of(filepath.Join(root, name), info))
				}
			}
			return nil // what cannot be read is left out, which changes the hash
		})
	}
	return mesh.Sum("mirror's files", stamps)
}
