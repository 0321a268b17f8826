package jobbatch

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAnOutputNeverReplacesAnotherOfTheSameInput(t *testing.T) {
	dir, saved := t.TempDir(), map[string]string{}
	for _, output := range []string{"of the first module", "of the other module"} {
		path, err := saveOutput(filepath.Join(dir, "results"+outputsSuffix), Entry{}.name(), io.NewSectionReader(strings.NewReader(output), 0, int64(len(output))))
		if err != nil {
			t.Fatal(err)
		}
		saved[output] = path
	}
	for want, path := range saved {
		if got, err := os.ReadFile(filepath.Join(dir, path)); err != nil || string(got) != want {
			t.Errorf("%s has %q (%v), want %q", path, got, err, want)
		}
	}
}
