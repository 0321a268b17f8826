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

func TestSourcesShareTheMappingOfAFileUntilItIsReplaced(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pack")
	open := func(want string) *Mapped {
		m := NewMapped(func(int) string { return path })
		if node, err := m.Node(0); err != nil || string(node) != want {
			t.Fatalf("got %q, %v; want %q", node, err, want)
		}
		return m
	}
	var earlier *Mapped
	for _, node := range []string{"ours", "them"} { // a rival's pack has the same name, and may have the same size
		if err := errors.Join(os.WriteFile(path+".new", frame(nil, []byte(node)), 0o600), os.Rename(path+".new", path)); err != nil {
			t.Fatal(err)
		}
		first, second := open(node), open(node)
		if &first.files[0].Load().data[0] != &second.files[0].Load().data[0] {
			t.Error("the file is mapped twice")
		}
		if earlier != nil {
			if node, err := earlier.Node(0); err != nil || string(node) != "ours" {
				t.Errorf("the earlier source reads %q, %v", node, err)
			}
		}
		earlier = first
	}
}
