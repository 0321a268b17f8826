package jobbatch

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func FuzzAJobListGivesEachJobOnceOrAnError(f *testing.F) {
	id, path := strings.Repeat("ab", 32), filepath.Join(f.TempDir(), "list")
	f.Add([]byte("sep=;\r\nhash;size\r\n" + id + ";1\r" + id + "\n# comment\n"))
	f.Add([]byte(`{"input": "` + id + `", "args": ["a", "b"]}`))
	f.Add([]byte("\xff\xfea\x00b\x00"))
	f.Fuzz(func(t *testing.T, text []byte) {
		if err := os.WriteFile(path, text, 0o600); err != nil {
			t.Fatal(err)
		}
		jobs, err := ReadList(t.Context(), path, func(string) {})
		if (err == nil) != (len(jobs) > 0) {
			t.Fatalf("%d jobs, and the error %v", len(jobs), err)
		}
		seen := map[string]bool{}
		for _, j := range jobs {
			if name := j.name(); seen[name] || name != filepath.Base(name) {
				t.Errorf("the output's name %q is taken, or leaves its folder", name)
			}
			seen[j.name()] = true
		}
	})
}
