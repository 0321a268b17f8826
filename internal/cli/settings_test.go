package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/cli/clientcmd"
	"github.com/auditmesh/auditmesh/internal/cli/option"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// settled returns the value that a command's flag gets, given a config file.
func settled(t *testing.T, config, line, flag string) (string, error) {
	path := filepath.Join(t.TempDir(), "config.yaml")
	if err := os.WriteFile(path, []byte(config), 0o600); err != nil {
		t.Fatal(err)
	}
	cmd, args, err := Root().Find(strings.Fields(line))
	if err != nil {
		t.Fatal(err)
	}
	if err = cmd.ParseFlags(append(args, "--config", path)); err == nil {
		err = option.ApplySettings(cmd)
	}
	return cmd.Flag(flag).Value.String(), err
}

func TestASettingMeansWhatItWouldAsAFlag(t *testing.T) {
	for _, c := range []struct{ config, line, flag, want string }{
		{"budget: 2500.00", "rewards", "budget", "2500.00"},
		{"payee: 0012", "keys provider", "payee", "0012"},
		{"name: 2030-01-07", "keys client", "name", "2030-01-07"},
		{"\ufeffallow: [10.0.0.0/8, 127.0.0.0/8]\r\n", "auditor", "allow", "[10.0.0.0/8,127.0.0.0/8]"},
		{"allow: 10.0.0.0/8 127.0.0.0/8", "auditor", "allow", "[10.0.0.0/8,127.0.0.0/8]"},
		{"listen:\nbudget: 1", "provider serve", "listen", ":7500"},
		{"", "provider serve", "listen", ":7500"},
		{"---\nname: attic\n---\npayee: Trust\n---\n", "keys provider", "payee", "Trust"},
		{"keep: 1h30m", "mirror", "keep", "1h30m"},
		{"capacity: 20mb", "keys provider", "capacity", "20000000"},
		{"payee: mine", "archive edit-provider --capacity 2TB", "payee", ""},
		{"keep: 30d", "auditor", "keep", "30d"},
		{"keep: 720h", "mirror", "keep", "30d"},
		{"keep: 30d", "provider prune", "keep", "30d"},
		{"capacity: 1.5 TB", "keys provider", "capacity", "1500000000000"},
	} {
		if got, err := settled(t, c.config, c.line, c.flag); got != c.want || err != nil {
			t.Errorf("%q gives %q, %v; want %q", c.config, got, err, c.want)
		}
	}
}

func TestAFlagBeatsTheEnvironmentWhichBeatsTheFile(t *testing.T) {
	t.Setenv("AUDITMESH_DATA_DIR", "environment")
	for line, want := range map[string]string{"auditor": "environment", "auditor --data-dir flag": "flag"} {
		if got, err := settled(t, "data-dir: file", line, "data-dir"); got != want || err != nil {
			t.Errorf("%q gives %q, %v; want %q", line, got, err, want)
		}
	}
}

func TestDoubtfulSettingsAreRefusedWithTheCause(t *testing.T) {
	for config, want := range map[string]string{
		"capacity: 4,5TB":         "no comma",
		"capacity: 4,500GB":       "no comma",
		"payee: [a, b]":           "not a list",
		"payee: {a: b}":           "line 1",
		"payee: a\n---\npayee: b": "already defined",
		"---\n---\ndata_dir: a":   `named "data_dir"`,
		"capacity: 20Mb":          "bits",
		"payee=a":                 "a colon",
		"payee: a\npayee: b":      "already defined",
		"payee: a\ndata_dir: ":    `named "data_dir"`,
	} {
		if _, err := settled(t, config, "keys provider", "payee"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, want %q", config, err, want)
		}
	}
}

func TestASettingForHistoryDoesNotShortenWhatPruneKeeps(t *testing.T) {
	for _, environment := range []string{"", "1h"} {
		t.Setenv("AUDITMESH_KEEP", environment)
		for line, want := range map[string]string{"provider prune": "1w", "provider prune --keep 2h": "2h", "mirror": "1h"} {
			if got, err := settled(t, "keep: 1h", line, "keep"); got != want || err != nil {
				t.Errorf("%q gives %q, %v; want %q", line, got, err, want)
			}
		}
	}
}

func TestASettingMayNameAPathInTheHomeFolder(t *testing.T) {
	t.Setenv("HOME", "/home/auditor")
	if got, err := settled(t, "data-dir: ~/x", "auditor", "data-dir"); got != "/home/auditor/x" || err != nil {
		t.Errorf("it gives %q, %v", got, err)
	}
}

// Backup programs read 1m as a month.
func TestAKeepThatCouldBeMinutesOrMonthsIsRefused(t *testing.T) {
	for keep, refused := range map[string]bool{"1m": true, "12m": true, "1y6m": true, "1h30m": false, "60s": false, "5ms": false, "30d": false} {
		cmd := clientcmd.NewMirrorCommand()
		if err := cmd.Flags().Set("keep", keep); err != nil {
			t.Fatal(err)
		}
		if err := option.CheckKeep(cmd, new(mesh.Genesis)); (err != nil) != refused {
			t.Errorf("%s gives %v", keep, err)
		}
		if err := option.CheckKeep(cmd, &mesh.Genesis{Test: true}); err != nil {
			t.Errorf("in a test mesh %s gives %v", keep, err)
		}
	}
}
