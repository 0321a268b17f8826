package providercmd

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/provider/selfcheck"
)

func TestCheckingUnderANameThatTheInventoryLacksFails(t *testing.T) {
	path := filepath.Join(t.TempDir(), "inventory.csv")
	if err := os.WriteFile(path, []byte(inventoryHeading+"\n"+strings.Repeat("ab", 32)+",5,north\n"), 0o644); err != nil {
		t.Fatal(err)
	}
	for name, known := range map[string]bool{"": true, "north": true, "North": false} {
		f := providerCheckFlags{name: name, inventory: path}
		if err := f.inventoryItems(t.Context(), func(selfcheck.Listed) error { return nil }); (err == nil) != known {
			t.Errorf("for %q: %v", name, err)
		}
	}
}
