package volume

import (
	"errors"
	"io/fs"
	"testing"
)

func TestTheSystemSaysWhichFileSystemHoldsAFolder(t *testing.T) {
	for dir, want := range map[string]bool{t.TempDir(): true, "/proc/self": false} {
		if got, err := Whole(dir); got != want || err != nil {
			t.Errorf("%s: got %t, %v", dir, got, err)
		}
	}
	if _, err := Whole(t.TempDir() + "/absent"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("an absent folder: %v", err)
	}
}
