package userfile

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestTextIsTheSameHoweverItWasSaved(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	for _, saved := range []string{"{é}", "\xef\xbb\xbf{é}", "\xff\xfe{\x00\xe9\x00}\x00", "\xfe\xff\x00{\x00\xe9\x00}"} {
		if err := os.WriteFile(path, []byte(saved), 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := ReadText(path, 8); err != nil || string(got) != "{é}" {
			t.Errorf("%q was read as %q, %v", saved, got, err)
		}
	}
}

func TestAFileWithNoEndIsRefused(t *testing.T) {
	if _, err := Read("/dev/zero", 1000); err == nil || !strings.Contains(err.Error(), "over the limit of 1000 bytes") {
		t.Errorf("got %v", err)
	}
}
