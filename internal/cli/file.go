package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// maxLinks is how many symbolic links an output's path may lead through, as in Linux.
const maxLinks = 40

const stdoutDescriptor = 1

// An output is what the path of an --output flag leads to.
type output struct {
	// descriptor is that of a file which this process was given open, as for
	// /dev/stdout or /dev/fd/3. Otherwise it is -1, and path is no link.
	descriptor int
	path       string
	old        fs.FileInfo // nil if there is no such file yet
}

// findOutput follows a path's links one by one, so that none of them is replaced,
// even if the last leads nowhere yet.
func findOutput(given string) (output, error) {
	if given == "" || given == "-" {
		return output{descriptor: stdoutDescriptor}, nil
	}
	descriptors, _ := filepath.EvalSymlinks("/dev/fd")
	path := given
	for range maxLinks {
		dir, name := filepath.Split(path)
		dir, err := osfile.Resolve(dir + ".")
		if err != nil {
			return output{}, cannotWrite(given, err)
		}
		if n, err := strconv.Atoi(name); err == nil && n >= 0 && dir == descriptors {
			return output{descriptor: n}, nil
		}
		path = filepath.Join(dir, name)
		to, err := os.Readlink(path)
		if err != nil {
			old, _ := os.Lstat(path)
			o := output{descriptor: -1, path: path, old: old}
			if err := osfile.CheckName(name); err != nil && !o.isStream() {
				return output{}, cannotWrite(given, err)
			}
			return o, nil
		}
		if path = to; !filepath.IsAbs(to) {
			path = dir + "/" + to // Join would take a link before .. for a folder
		}
	}
	return output{}, cannotWrite(given, syscall.ELOOP)
}

func cannotWrite(path string, err error) error {
	if cause, ok := errors.AsType[*fs.PathError](err); ok {
		err = cause.Err
	}
	return fmt.Errorf("cannot write %s: %w", path, err)
}

// isStream reports whether the output is written through, and must not be replaced.
func (o output) isStream() bool {
	return o.descriptor >= 0 || o.old != nil && !o.old.Mode().IsRegular()
}

func (o output) openStream() (*os.File, error) {
	if o.descriptor < 0 {
		return os.OpenFile(o.path, os.O_WRONLY, 0)
	}
	return duplicate(o.descriptor) // opening it by name would lose its position
}

// writeOutput runs write on standard output if path is "-" or empty. A file
// appears only once write has succeeded. A stream can block for ever, so after
// an interrupt write may still be running.
func writeOutput(cmd *cobra.Command, path string, write func(io.Writer) error) error {
	o, err := findOutput(path)
	switch {
	case err != nil:
		return err
	case o.descriptor == stdoutDescriptor:
		return unlessInterrupted(cmd.Context(), func() error { return write(cmd.OutOrStdout()) })
	case o.isStream():
		return unlessInterrupted(cmd.Context(), func() error {
			file, err := o.openStream()
			if err != nil {
				return cannotWrite(path, err)
			}
			return errors.Join(write(file), file.Close())
		})
	}
	begun := false
	err = durable.Replace(o.path, 0o666, func(file *os.File) error { begun = true; return write(file) })
	if err != nil && !begun {
		return cannotWrite(path, err)
	}
	return err
}

// toStdout reports whether path leads to standard output, where nothing else may then be printed.
func toStdout(path string) bool {
	o, err := findOutput(path)
	return err == nil && o.descriptor == stdoutDescriptor
}
