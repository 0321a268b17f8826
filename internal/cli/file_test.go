package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func check(t *testing.T, errs ...error) {
	t.Helper()
	for _, err := range errs {
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestAnOutputNeverReplacesALink(t *testing.T) {
	t.Chdir(t.TempDir())
	redirected, err := os.Create("redirected")
	check(t, err)
	defer redirected.Close()
	check(t, os.Symlink(fmt.Sprint("/dev/fd/", redirected.Fd()), "descriptor"), os.MkdirAll("a/b", 0o700),
		os.Symlink("a/b", "folder"), os.Symlink("folder/../new", "dangling"))
	for link, want := range map[string][2]string{"descriptor": {"redirected", "12"}, "dangling": {"a/new", "2"}} {
		for _, text := range []string{"1", "2"} {
			check(t, writeOutput(commandOf(t), link, func(w io.Writer) error { _, err := io.WriteString(w, text); return err }))
		}
		_, replaced := os.Readlink(link)
		if got, _ := os.ReadFile(want[0]); string(got) != want[1] || replaced != nil {
			t.Errorf("through %s, %s holds %q: %v", link, want[0], got, replaced)
		}
	}
	if check(t, os.Symlink("/dev/fd/1", "stdout")); !toStdout("stdout") {
		t.Error("a summary would be printed into the output")
	}
}

func TestSizesAreExact(t *testing.T) {
	var got byteCount
	for hundredths := range byteCount(2000) {
		text := fmt.Sprintf("%d.%02dMB", hundredths/100, hundredths%100)
		if err := got.Set(text); err != nil || got != hundredths*10_000 {
			t.Fatalf("%s is %d: %v", text, got, err)
		}
	}
	if err := got.Set("9007199254740993"); err != nil || got != 1<<53+1 {
		t.Errorf("got %d: %v", got, err)
	}
	for _, text := range []string{"", "MB", "-1", "4,5TB", "1.2.3", "16EiB", "1e3"} {
		if got.Set(text) == nil {
			t.Errorf("%q is taken for %d", text, got)
		}
	}
}

func TestKeysReplaceOnlyTheSamePartysRecord(t *testing.T) {
	t.Chdir(t.TempDir())
	check(t, os.WriteFile("genesis.json", []byte(`{"version": 1}`), 0o600))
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

func commandOf(t *testing.T) *cobra.Command {
	cmd := new(cobra.Command)
	cmd.SetContext(t.Context())
	return cmd
}
