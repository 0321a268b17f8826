package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"
)

// writeOutput runs write on standard output if path is "-" or empty. Otherwise
// the file appears only once write has succeeded.
func writeOutput(cmd *cobra.Command, path string, write func(io.Writer) error) error {
	if toStdout(path) {
		return write(cmd.OutOrStdout())
	}
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() { // a pipe or device must not be replaced
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		return errors.Join(write(file), file.Close())
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(0o666), renameio.WithExistingPermissions())
	if cause, ok := errors.AsType[*fs.PathError](err); ok {
		return fmt.Errorf("cannot write %s: %w", path, cause.Err)
	} else if err != nil {
		return err
	}
	defer file.Cleanup() //nolint:errcheck // only removes the temporary file
	if err := write(file); err != nil {
		return err
	}
	return file.CloseAtomicallyReplace()
}

func toStdout(path string) bool { return path == "" || path == "-" }
