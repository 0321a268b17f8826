// Package keyscmd has the keys command, which makes the key and the public record of each role.
package keyscmd

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/cli/option"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// NewCommand returns the command 'auditmesh keys'.
func NewCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "keys",
		Short: "Make a secret key, and the public record to send to the archive",
		Long: `Writes ROLE.key, which only you can read and which never leaves your machine, and
ROLE.json, the public record to send to the archive. An existing key is never
replaced: with --keep-key it is used to write a new record, as after a move.
A record replaces only an earlier one with the same name or key.`,
		Example: "  auditmesh keys auditor --name north --peer north.example.org:7400 --url https://north.example.org:7401",
	}
	cmd.AddCommand(newAuditorKeysCommand(), newProviderKeysCommand(), newClientKeysCommand(), newArchiveKeysCommand(), newMemberKeysCommand())
	return cmd
}

// newRoleKeysCommand returns a command that makes keys for the record that its flags fill in.
func newRoleKeysCommand(record *archive.Record, short, example string) *cobra.Command {
	var out string
	var keep bool
	cmd := &cobra.Command{Use: string(record.Role), Short: short, Example: example, Args: cobra.NoArgs}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error { return makeKeys(cmd, *record, out, keep) }
	addKeyFlags(cmd, string(record.Role), &record.Name, &out, &keep)
	return cmd
}

func addKeyFlags(cmd *cobra.Command, role string, name, out *string, keep *bool) {
	cmd.Flags().StringVar(out, "out", role, "write `PATH`.key and PATH.json")
	cmd.Flags().BoolVar(keep, "keep-key", false, "write a new record for the key that is there")
	cmd.Flags().StringVar(name, "name", "", "`name` shown in verdicts")
	_ = cmd.MarkFlagRequired("name")
}

func newAuditorKeysCommand() *cobra.Command {
	record := &archive.Record{Role: archive.RoleAuditor}
	cmd := newRoleKeysCommand(record, "Make an auditor's keys",
		"  auditmesh keys auditor --name north --peer north.example.org:7400 --url https://north.example.org:7401")
	cmd.Flags().StringVar(&record.Peer, "peer", "", "`host:port` at which other auditors reach this one")
	cmd.Flags().StringVar(&record.URL, "url", "", "`URL` at which clients and the archive reach it")
	_ = cmd.MarkFlagRequired("peer")
	_ = cmd.MarkFlagRequired("url")
	return cmd
}

func newProviderKeysCommand() *cobra.Command {
	record := &archive.Record{Role: archive.RoleProvider}
	cmd := newRoleKeysCommand(record, "Make a provider's keys",
		`  auditmesh keys provider --name attic --url http://attic.example.org:7500 --capacity 4TB --runs-jobs
  auditmesh keys provider --name bucket --url https://data.example.org/items --kind stock`)
	cmd.Flags().StringVar(&record.URL, "url", "", "`URL` at which auditors and clients read items")
	cmd.Flags().TextVar(&record.Kind, "kind", catalog.Daemon, "daemon, or stock for a plain web server or bucket (it needs no key)")
	option.Offer(cmd, "kind", "daemon", "stock")
	runsJobs := cmd.Flags().Bool("runs-jobs", false, "offer to run jobs")
	payee := cmd.Flags().String("payee", "", "`account` that rewards go to (default: the name)")
	capacity := new(uint64)
	cmd.Flags().Var((*option.ByteCount)(capacity), "capacity", "space offered, such as 4TB (default: no limit)")
	cmd.Long = "A record states only the terms that are given. When the archive updates a provider by it, the others stay as they are."
	cmd.PreRun = func(cmd *cobra.Command, _ []string) {
		record.RunsJobs, record.Payee, record.Capacity = option.IfGiven(cmd, "runs-jobs", runsJobs), option.IfGiven(cmd, "payee", payee), option.IfGiven(cmd, "capacity", capacity)
	}
	_ = cmd.MarkFlagRequired("url")
	return cmd
}

func newClientKeysCommand() *cobra.Command {
	return newRoleKeysCommand(&archive.Record{Role: archive.RoleClient},
		"Make a key for submitting jobs and uploading (reading needs none)", "  auditmesh keys client --name lab")
}

func newArchiveKeysCommand() *cobra.Command {
	return newRoleKeysCommand(&archive.Record{Role: archive.RoleArchive},
		"Make a working key of the archive, to add or to rotate to",
		"  auditmesh keys archive --name films --out /media/usb/films-2")
}

// madeKeys says what a command has written.
type madeKeys struct {
	Key         string       `json:"key,omitempty"`
	Record      string       `json:"record"`
	Public      keys.SignKey `json:"public,omitzero"`
	Fingerprint string       `json:"fingerprint"`
}

func (made madeKeys) print(w io.Writer) {
	if made.Key != "" {
		fmt.Fprintf(w, "secret key\t%s\tkeep it private, and back it up\n", made.Key)
	}
	fmt.Fprintf(w, "public record\t%s\tfor the archive\n", made.Record)
	fmt.Fprintf(w, "fingerprint\t%s\tconfirm it by another channel\n", made.Fingerprint)
}

func makeKeys(cmd *cobra.Command, record archive.Record, out string, keep bool) error {
	made := madeKeys{Record: out + ".json"}
	var secret *keys.Secret
	if record.Kind != catalog.Stock {
		var err error
		made.Key = out + ".key"
		if secret, err = keyFor(made.Key, keep); err != nil {
			return err
		}
		record.Keys = secret.Public()
	}
	if err := record.Check(); err != nil {
		return exit.UsageError(err)
	}
	if err := checkReplaceable(made.Record, record); err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(out), 0o700); err != nil {
		return err
	}
	if secret != nil && !keep {
		save := secret.Save
		if record.Role == archive.RoleArchive {
			save = secret.SaveWrapped
		}
		if err := save(made.Key); err != nil {
			return err
		}
	}
	if err := durable.WriteFile(made.Record, record.Encode()); err != nil {
		return err
	}
	made.Public, made.Fingerprint = record.Keys.Sign, record.Fingerprint()
	return display.Show(cmd, made, made.print)
}

// checkReplaceable refuses a path that holds anything but an earlier record of the same party.
func checkReplaceable(path string, record archive.Record) error {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if found, err := archive.LoadRecords(path); err == nil {
		old := found[0]
		if old.Role == record.Role && old.Name == record.Name || old.Keys == record.Keys && old.Kind != catalog.Stock {
			return nil
		}
	}
	return fmt.Errorf("%s is in the way, and is not a record of %s %s; give another --out", path, record.Role, record.Name)
}

func keyFor(path string, keep bool) (*keys.Secret, error) {
	if keep {
		return keys.Load(path)
	}
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is in the way; give another --out, or --keep-key to use it", path)
	}
	return keys.Generate(), nil
}
