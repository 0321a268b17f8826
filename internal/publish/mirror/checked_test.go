package mirror

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

func TestKeptFilesGoUnreadOnlyWhileUntouchedAndForAFewDays(t *testing.T) {
	root, then := t.TempDir(), time.Unix(1_800_000_000, 0)
	write := func(name string) error { return durable.WriteFile(filepath.Join(root, name), []byte("data")) }
	for _, c := range []struct {
		name    string
		change  func() error
		later   time.Duration
		trusted bool
	}{
		{"an added file", func() error { return write(layout.Table(1)) }, 0, false},
		{"a new bulletin", func() error { return write(layout.Bulletin) }, checkInterval, true},
		{"a week", func() error { return nil }, 7 * 24 * time.Hour, false},
		{"a replaced file", func() error { return write(layout.Table(1)) }, 0, false},
		{"a removed file", func() error { return os.Remove(filepath.Join(root, layout.Table(1))) }, 0, false},
	} {
		if err := recordCheck(root, then); err != nil {
			t.Fatal(err)
		}
		if err := c.change(); err != nil {
			t.Fatal(err)
		}
		if trusted := lastCheck(root, then.Add(c.later)).Equal(then); trusted != c.trusted {
			t.Errorf("after %s, trusted is %v", c.name, trusted)
		}
	}
}
