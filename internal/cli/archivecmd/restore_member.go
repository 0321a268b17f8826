package archivecmd

import (
	"cmp"
	"errors"
	"os"
	"path"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/member"
)

// HasFolder reports whether a command is to go by an archive's folder: one was named, or the default one is there.
func HasFolder(cmd *cobra.Command, dir string) bool {
	_, err := os.Stat(filepath.Join(dir, archive.CatalogDir))
	return err == nil || cmd.Flags().Changed("archive")
}

// restoreAsMember restores a private folder, given as GROUP/FOLDER, with only the genesis and a member's key.
func restoreAsMember(cmd *cobra.Command, reach connect.Flags, flag connect.MemberFlag, folder, target string, how files.Restoring) (*files.Restored, error) {
	if cmd.Flags().Changed("at") {
		return nil, exit.UsageError(errors.New("--at needs the archive's folder; GROUP/FOLDER@N is an earlier edition"))
	}
	key, err := flag.Load()
	if err != nil {
		return nil, err
	}
	reach.Genesis, reach.Options.Progress = cmp.Or(reach.Genesis, archive.GenesisFile), func(string) {}
	c, err := reach.Open(cmd)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	if _, err := reach.Choose(cmd, c); err != nil { // which warns of a late verdict
		return nil, err
	}
	progress := display.NewWorkProgress(cmd)
	got, err := member.NewReader(c, key).Restore(cmd.Context(), path.Clean("/" + folder)[1:], target, how, files.Meter{Expect: progress.Expect, Progress: progress.Report})
	return got, connect.AsAnswer(err)
}
