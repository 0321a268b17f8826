package clientcmd

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/cli/archivecmd"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/streams"
	"github.com/auditmesh/auditmesh/internal/member"
)

// lookUpName returns the file at a published path, or at one of the member's.
func (f *getFlags) lookUpName(cmd *cobra.Command, c *client.Client, path string) (*client.Name, error) {
	lookUp := c.Lookup
	if !f.published {
		key, err := f.member.Load()
		if err != nil {
			return nil, err
		}
		lookUp = newMemberReader(cmd, c, key).Lookup
	}
	name, err := lookUp(cmd.Context(), publicPath(path))
	if err == nil && name.Encrypted != nil {
		f.encrypted = name
	}
	return name, err
}

func newMemberReader(cmd *cobra.Command, c *client.Client, key *client.Key) *member.Reader {
	reader := member.NewReader(c, key)
	reader.Warn = func(why error) { cmd.PrintErrln("warning:", display.Printable(why.Error())) }
	return reader
}

// lookUpImported returns the item of an imported file, which may be private.
func (f *getFlags) lookUpImported(cmd *cobra.Command, a *archive.Archive, path string) (client.ItemID, error) {
	file, err := names.FileAt(a, archivecmd.NewOpener(cmd, a, f.member), path)
	if err == nil && !file.Encrypted.IsZero() {
		f.encrypted = new(client.EncryptedName(client.Name{Path: path, Size: file.Size}, file.Encrypted))
	}
	return file.Item(), err
}

// decrypt is read for an encrypted file. It does not go on from an interrupted read.
func (f *getFlags) decrypt(cmd *cobra.Command, c *client.Client) (*client.Transfer, error) {
	file, err := c.Decrypt(cmd.Context(), *f.encrypted)
	if err != nil {
		return nil, err
	}
	var done *client.Transfer
	err = streams.WriteOutput(cmd, f.out, func(w io.Writer) (err error) {
		done, err = file.GetRange(cmd.Context(), uint64(f.offset), uint64(f.length), w)
		return err
	})
	if err != nil {
		return nil, err
	}
	return done, nil
}
