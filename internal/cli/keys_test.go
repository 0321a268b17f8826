package cli

import (
	"os"
	"strings"
	"testing"
)

func TestKeysReplaceOnlyTheSamePartysRecord(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := os.WriteFile("genesis.json", []byte(`{"version": 1}`), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		line, file string
		replaces   bool
	}{
		{"keys client --name lab --out genesis", "genesis.json", false},
		{"keys provider --name attic --url http://a.example:1", "provider.json", true},
		{"keys provider --name web --url http://b.example:1 --kind stock", "provider.json", false},
		{"keys provider --name loft --url http://c.example:1 --keep-key", "provider.json", true},
		{"keys provider --name web --url http://b.example:1 --kind stock --out web", "web.json", true},
		{"keys provider --name bucket --url http://d.example:1 --kind stock --out web", "web.json", false},
		{"keys provider --name web --url http://e.example:1 --kind stock --out web", "web.json", true},
	} {
		before, _ := os.ReadFile(step.file)
		code, out := try(t, strings.Fields(step.line)...)
		if after, _ := os.ReadFile(step.file); (string(after) != string(before)) != step.replaces || (code == 0) != step.replaces {
			t.Errorf("%s exits with %d: %s", step.line, code, out)
		}
	}
}
