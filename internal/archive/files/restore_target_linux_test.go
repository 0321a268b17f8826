package files

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAFolderIsRestoredUnderOneSpellingOnly(t *testing.T) {
	for ignoresCase, want := range map[bool]error{true: ErrAlias, false: nil} {
		target := t.TempDir()
		tree, err := openTarget(target)
		if err == nil {
			_, err = tree.enter("Films", 0o700)
		}
		if first := filepath.Join(target, "Films"); ignoresCase { // both names now lead to one folder
			err = errors.Join(err, os.Rename(first, filepath.Join(target, "films")), os.Symlink("films", first))
		}
		if err != nil {
			t.Fatal(err)
		}
		if _, err := tree.enter("films/new", 0o700); !errors.Is(err, want) {
			t.Errorf("on a disk that ignores case: %v; got %v", ignoresCase, err)
		}
		tree.close()
	}
}
