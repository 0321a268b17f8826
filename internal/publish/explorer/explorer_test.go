package explorer

import (
	"os"
	"path/filepath"
	"testing"
)

func TestWriteUpgradesThePageAndNothingElse(t *testing.T) {
	root := t.TempDir()
	own, script := filepath.Join(root, Index), filepath.Join(root, Path, "main.js")
	for _, err := range []error{Write(root), os.WriteFile(own, []byte("mine"), 0o644), os.WriteFile(script, []byte("old"), 0o644), Write(root)} {
		if err != nil {
			t.Fatal(err)
		}
	}
	for path, want := range map[string]string{own: "mine", script: string(Files()["main.js"])} {
		if got, err := os.ReadFile(path); err != nil || string(got) != want {
			t.Errorf("%s has %d bytes, want %d: %v", path, len(got), len(want), err)
		}
	}
}
