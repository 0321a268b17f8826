// Package clientcmd has the commands that use a mesh: they read items, run jobs, and show, check and
// mirror verdicts.
package clientcmd

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/cli/archivecmd"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/cli/option"
	"github.com/auditmesh/auditmesh/internal/cli/streams"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

type getFlags struct {
	mesh             connect.ArchiveFlags
	folder           string
	stale, published bool
	out              string
	offset, length   option.ByteCount
	member           connect.MemberFlag
	// encrypted is the file to read, if the path turns out to be that of an encrypted one.
	encrypted *client.Name
}

// NewGetCommand returns the command 'auditmesh get'.
func NewGetCommand() *cobra.Command {
	f := new(getFlags)
	cmd := &cobra.Command{
		Use:   "get ID|PATH",
		Short: "Read an item, verified, from its best holders",
		Long: `Read an item from the holders that the latest verdict passes, leaving any that is
slow or fails. The other holders are tried last, with a warning. Every byte is
checked against the ID before it is written. If a read into a file is interrupted,
the same command goes on from where it stopped. An item that lies in a stripe is
read from the holders of its shards, many at once.

A PATH is one that the archive has published, as 'auditmesh ls' lists them. Where the
archive's folder is, it is that of an imported file, and the folder must be up to date.
A private file needs --member-key, and is decrypted. Without the archive's folder its PATH is GROUP/FOLDER/...

The exit code is 3 if the item or published path is not listed, or if no holder passes and no other serves it.`,
		Example: `  auditmesh get $ID -o report.pdf
  auditmesh get $ID | tar x
  auditmesh get /data/films/trailer.mkv --offset 1MiB --length 512 | xxd`,
		Args: cobra.ExactArgs(1),
		RunE: f.get,
	}
	cmd.Flags().StringVarP(&f.out, "output", "o", "", "`file` to write, which appears only when complete (default: standard output)")
	cmd.Flags().Var(&f.offset, "offset", "first byte to read, counting from 0")
	cmd.Flags().Var(&f.length, "length", "read at most this much (default: to the end)")
	archivecmd.AddFolderFlag(cmd.Flags(), &f.folder)
	cmd.Flags().BoolVar(&f.stale, "stale", false, "look up a PATH even if the archive's folder is out of date")
	cmd.Flags().BoolVar(&f.published, "published", false, "look up a PATH only in the published names, even where the archive's folder is")
	f.member.Add(cmd)
	return f.mesh.Flags.Add(cmd)
}

func (f *getFlags) get(cmd *cobra.Command, args []string) error {
	if display.WantsJSON(cmd) && streams.ToStdout(f.out) {
		return exit.UsageError(errors.New("--json needs --output, since the item would go to standard output too"))
	}
	c, id, err := f.resolve(cmd, args[0])
	if err != nil {
		return err
	}
	if !cmd.Flags().Changed("length") {
		f.length = client.ToEnd
	}
	transfer, err := f.read(cmd, c, id)
	if err != nil {
		return connect.AsAnswer(err)
	}
	warnOfRouting(cmd, transfer.Routing)
	if warnOfAttempts(cmd, transfer.Attempts); streams.ToStdout(f.out) {
		return nil
	}
	return display.Show(cmd, transfer, func(w io.Writer) {
		written := min(transfer.Size-uint64(f.offset), uint64(f.length))
		fmt.Fprintf(w, "Wrote %d verified bytes to %s, by the verdict of epoch %d.\n", written, f.out, transfer.Epoch)
		var shards int
		var sent uint64
		for _, a := range transfer.Attempts {
			if a.Shard == nil {
				fmt.Fprintf(w, "  %s\t%d bytes\n", a.Name, a.Bytes)
			} else if a.Bytes > 0 {
				shards, sent = shards+1, sent+a.Bytes
			}
		}
		if shards > 0 {
			fmt.Fprintf(w, "  %s\t%d bytes\n", counted(shards, "shard"), sent)
		}
	})
}

// resolve returns a client, and the item that an ID or a path names. An imported path brings its archive's genesis.
func (f *getFlags) resolve(cmd *cobra.Command, name string) (c *client.Client, id client.ItemID, err error) {
	var a *archive.Archive
	id, notID := client.ParseItemID(name)
	published := notID != nil && f.isPublished(cmd, name)
	if notID != nil && !published {
		if a, err = archivecmd.OpenFolder(cmd, f.folder); err != nil {
			return nil, id, exit.UsageError(fmt.Errorf("%w; to read by path, give --archive: %w", notID, err))
		}
		if !cmd.Flags().Changed("genesis") {
			f.mesh.Genesis = a.Path(archive.GenesisFile)
		}
	}
	if c, err = f.mesh.OpenWarning(cmd); err != nil {
		return nil, id, err
	}
	if a != nil {
		c.PrefetchBulletin()
		v, err := c.Recent(cmd.Context())
		if err == nil {
			id, err = f.lookUp(cmd, a, v, name)
		}
		return c, id, err
	}
	if !published {
		return c, id, nil
	}
	file, err := f.lookUpName(cmd, c, name)
	if err != nil {
		return nil, id, connect.AsAnswer(err)
	}
	return c, file.ID, nil
}

// isPublished reports whether a path is to be looked up in the published names.
func (f *getFlags) isPublished(cmd *cobra.Command, path string) bool {
	return f.published || !archivecmd.HasFolder(cmd, f.folder) && mayBePublished(path)
}

// mayBePublished reports whether a path is relative and has a folder, which tells it from imported paths and mistyped IDs.
func mayBePublished(path string) bool { return strings.Index(path, "/") > 0 }

// lookUp returns the item at a path. A folder that is behind v may have only an earlier version.
func (f *getFlags) lookUp(cmd *cobra.Command, a *archive.Archive, v *client.Verdict, path string) (id client.ItemID, err error) {
	fetcher, err := f.mesh.Fetcher(a)
	if err != nil {
		return id, err
	}
	if err = connect.CheckAdopted(a, v); err == nil {
		err = names.CatchUp(cmd.Context(), a, fetcher)
	}
	if err := archivecmd.RefuseStale(cmd, a, err, f.stale); err != nil {
		return id, err
	}
	a.Fetcher = fetcher
	if id, err = f.lookUpImported(cmd, a, path); err != nil && mayBePublished(path) {
		err = fmt.Errorf("%w; to read a published path here, give --published", err)
	}
	return id, err
}

func (f *getFlags) read(cmd *cobra.Command, c *client.Client, id client.ItemID) (transfer *client.Transfer, err error) {
	if f.encrypted != nil {
		return f.decrypt(cmd, c)
	}
	out, err := streams.FindOutput(f.out)
	if err != nil {
		return nil, err
	}
	if out.IsStream() || f.offset != 0 || f.length != client.ToEnd {
		var done *client.Transfer
		err = streams.WriteOutput(cmd, f.out, func(w io.Writer) (err error) {
			done, err = c.GetRange(cmd.Context(), id, uint64(f.offset), uint64(f.length), w)
			return err
		})
		if err != nil {
			return nil, err
		}
		return done, nil
	}
	folder, err := os.OpenRoot(filepath.Dir(out.Path))
	if err != nil {
		return nil, streams.CannotWrite(f.out, err)
	}
	defer folder.Close()
	file := durable.Resumable{Dir: folder, Name: filepath.Base(out.Path), Version: id[:], Perm: 0o666, Replace: true}
	if out.Old != nil {
		file.Perm = out.Old.Mode().Perm() | 0o600
	}
	err = file.Write(func(part *os.File) (err error) {
		if transfer, err = c.Resume(cmd.Context(), id, part); err == nil && out.Old != nil {
			err = part.Chmod(out.Old.Mode().Perm())
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return transfer, durable.SyncDir(filepath.Dir(out.Path))
}

func warnOfAttempts(cmd *cobra.Command, attempts []client.Attempt) {
	var failedShards []string // some holders of a stripe are always away
	for _, a := range attempts {
		if a.Shard != nil {
			if a.Error != "" {
				failedShards = append(failedShards, a.Name)
			}
			continue
		}
		if a.Error != "" {
			cmd.PrintErrf("warning: moved on from %s: %s\n", a.Name, display.Printable(a.Error))
		}
		if a.Status != "" && a.Status != client.CopyPassing && a.Status != client.CopySuspect && a.Bytes > 0 {
			cmd.PrintErrf("warning: no passing holder served it, so %d bytes came from %s (%s); they are verified all the same\n", a.Bytes, a.Name, a.Status)
		}
	}
	if n := len(failedShards); n > 0 {
		cmd.PrintErrf("warning: moved on from the holders of %s; --json says why: %s\n", counted(n, "shard"), strings.Join(failedShards, ", "))
	}
}
