package keyscmd

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/format/group"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/userfile"
)

func newMemberKeysCommand() *cobra.Command {
	var name, out string
	var keep bool
	cmd := &cobra.Command{
		Use:     "member",
		Short:   "Make a key for reading and importing private folders",
		Example: "  auditmesh keys member --name ada --out ada",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return makeMemberKeys(cmd, name, out, keep) },
	}
	addKeyFlags(cmd, "member", &name, &out, &keep)
	cmd.Flags().Lookup("name").Usage = "`name` by which the archive lists the member"
	return cmd
}

func makeMemberKeys(cmd *cobra.Command, name, out string, keep bool) error {
	if err := mesh.CheckName(name); err != nil {
		return exit.UsageError(err)
	}
	made := madeKeys{Key: out + ".key", Record: out + ".json"}
	secret, err := keyFor(made.Key, keep)
	if err != nil {
		return err
	}
	member := group.NewMember(name, secret)
	if data, err := userfile.ReadText(made.Record, group.MaxRecordBytes); !errors.Is(err, fs.ErrNotExist) {
		if old, err := group.ParseRecord(data); err != nil || old.Name != name && !old.SameKey(member) {
			return fmt.Errorf("%s is in the way, and is not a record of member %s; give another --out", made.Record, name)
		}
	}
	if err := os.MkdirAll(filepath.Dir(out), 0o700); err != nil {
		return err
	}
	if !keep {
		if err := secret.Save(made.Key); err != nil {
			return err
		}
	}
	if err := durable.WriteFile(made.Record, member.Record()); err != nil {
		return err
	}
	made.Fingerprint = member.Fingerprint()
	return display.Show(cmd, made, made.print)
}
