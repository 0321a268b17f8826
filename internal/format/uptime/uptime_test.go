package uptime

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"
)

func TestATimeIsCarriedOnlyWithinOneBoot(t *testing.T) {
	path, noon := filepath.Join(t.TempDir(), "clock"), time.Unix(1e9, 0)
	if err := Save(path, Reading{"first", time.Hour}, noon); err != nil {
		t.Fatal(err)
	}
	for at, want := range map[Reading]time.Time{{"first", 3 * time.Hour}: noon.Add(2 * time.Hour), {"second", 3 * time.Hour}: {}, {}: {}} {
		if got := Load(path, at); !got.Equal(want) {
			t.Errorf("at %v it is %v, want %v", at, got, want)
		}
	}
	if err := os.Truncate(path, 45); err != nil || !Load(path, Reading{"first", time.Hour}).IsZero() {
		t.Error("a damaged file gives a time", err)
	}
}

func TestLinuxNamesItsBoot(t *testing.T) {
	if a, b := Read(), Read(); runtime.GOOS == "linux" && (a.Boot == "" || a.Boot != b.Boot || a.Up <= 0 || b.Up < a.Up) {
		t.Errorf("got %v and then %v", a, b)
	}
}
