package providercmd

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestHashReplacesNoFileOfTheOwners(t *testing.T) {
	hash := func(dir string) error {
		cmd := newProviderHashCommand()
		cmd.Flags().Bool("json", false, "")
		cmd.SetOut(io.Discard)
		cmd.SetErr(io.Discard)
		cmd.SetArgs([]string{dir, "--dir", dir + "/store", "--name", "p", "--inventory", dir + "/inventory.csv"})
		return cmd.ExecuteContext(t.Context())
	}
	row := strings.Repeat("ab", 32) + ",5,"
	for _, suffix := range []string{"", ".partial", ".part", ".progress"} {
		for _, text := range []string{"specimen,shelf\n1,2\n", strings.Repeat("x", 100_000), inventoryHeading + "\n" + row + "p\n" + row + "q\n"} {
			if suffix == ".part" && strings.HasPrefix(text, inventoryHeading) {
				continue // that is what a killed run leaves
			}
			for kind, place := range map[string]func(from, to string) error{"file": os.Rename, "link": os.Symlink, "hard link": os.Link} {
				dir := t.TempDir()
				owners, path := filepath.Join(dir, "owners"), filepath.Join(dir, "inventory.csv"+suffix)
				err := errors.Join(os.WriteFile(owners, []byte(text), 0o644), os.WriteFile(dir+"/data", []byte("data"), 0o644), place(owners, path))
				if err != nil {
					t.Fatal(err)
				}
				err = hash(dir)
				if now, _ := os.ReadFile(path); err == nil || string(now) != text {
					t.Errorf("a %s at inventory.csv%s had %.20q, and has %.20q: %v", kind, suffix, text, now, err)
				}
				if err := errors.Join(os.Remove(path), hash(dir), hash(dir)); err != nil {
					t.Errorf("once it is moved: %v", err)
				}
			}
		}
	}
}
