package pack

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

// A page past the end of a file faults just as one on a bad sector does. The rest of the last page reads as zeros.
func TestAPageThatGoesBadAfterItsCheckLeavesTheNodeWhole(t *testing.T) {
	for _, left := range []int64{3, 0} {
		path := filepath.Join(t.TempDir(), "pack")
		if err := os.WriteFile(path, frame(nil, []byte("node")), 0o600); err != nil {
			t.Fatal(err)
		}
		m := NewMapped(func(int) string { return path })
		data, err := Map(path)
		if err != nil {
			t.Fatal(err)
		}
		sources := []Source{m, m.Stepper(), &Overlay{Data: data}}
		var nodes [][]byte
		for _, src := range sources {
			node, err := src.Node(0)
			if nodes = append(nodes, node); err != nil {
				t.Fatal(err)
			}
		}
		if err := os.Truncate(path, left); err != nil {
			t.Fatal(err)
		}
		for i, src := range sources {
			if string(nodes[i]) != "node" {
				t.Errorf("%T, %d bytes left: the node became %q", src, left, nodes[i])
			}
			if _, err := src.Node(0); !errors.Is(err, ErrDamaged) {
				t.Errorf("%T, %d bytes left: the next read gives %v", src, left, err)
			}
		}
		Unmap(data)
		runtime.KeepAlive(m)
	}
}
