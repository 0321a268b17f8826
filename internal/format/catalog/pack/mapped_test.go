package pack

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// A page past the end of a file faults just as one on a bad sector does.
func TestAPageThatCannotBeReadIsDamageAndNotACrash(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pack")
	if err := os.WriteFile(path, frame(nil, []byte("node")), 0o600); err != nil {
		t.Fatal(err)
	}
	m := NewMapped(func(int) string { return path })
	if node, err := m.Node(0); err != nil || string(node) != "node" {
		t.Fatalf("got %q, %v", node, err)
	}
	if err := os.Truncate(path, 0); err != nil {
		t.Fatal(err)
	}
	if _, err := m.Node(0); !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
}
