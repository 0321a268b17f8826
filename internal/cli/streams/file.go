package streams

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

	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// maxLinks is how many symbolic links an output's path may lead through, as in Linux.
const maxLinks = 40

const stdoutDescriptor = 1

// An Output is what the path of an --output flag leads to.
type Output struct {
	// descriptor is that of a file which this process was given open, as for
	// /dev/stdout or /dev/fd/3. Otherwise it is -1, and path is no link.
	descriptor int
	Path       string
	Old        fs.FileInfo // nil if there is no such file yet
}

// FindOutput follows a path's links one by one, so that none of them is replaced,
// even if the last leads nowhere yet.
func FindOutput(given string) (Output, error) {
	if given == "" || given == "-" {
		return Output{descriptor: stdoutDescriptor}, nil
	}
	descriptors, _ := filepath.EvalSymlinks("/dev/fd")
	path := given
	for range maxLinks {
		dir, name := filepath.Split(path)
		dir, err := osfile.Resolve(dir + ".")
		if err != nil {
			return Output{}, CannotWrite(given, err)
		}
		if n, err := strconv.Atoi(name); err == nil && n >= 0 && dir == descriptors {
			return Output{descriptor: n}, nil
		}
		path = filepath.Join(dir, name)
		to, err := os.Readlink(path)
		if err != nil {
			old, _ := os.Lstat(path)
			o := Output{descriptor: -1, Path: path, Old: old}
			if err := osfile.CheckName(name); err != nil && !o.IsStream() {
				return Output{}, CannotWrite(given, err)
			}
			return o, nil
		}
		if path = to; !filepath.IsAbs(to) {
			path = dir + "/" + to // Join would take a link before .. for a folder
		}
	}
	return Output{}, CannotWrite(given, syscall.ELOOP)
}

// CannotWrite returns err as a failure to write the path that the user gave.
func CannotWrite(path string, err error) error {
	if cause, ok := errors.AsType[*fs.PathError](err); ok {
		err = cause.Err
	}
	return fmt.Errorf("cannot write %s: %w", path, err)
}

// IsStream reports whether the output is written through, and must not be replaced.
func (o Output) IsStream() bool {
	return o.descriptor >= 0 || o.Old != nil && !o.Old.Mode().IsRegular()
}

func (o Output) openStream() (*os.File, error) {
	if o.descriptor < 0 {
		return os.OpenFile(o.Path, os.O_WRONLY, 0)
	}
	return duplicate(o.descriptor) // opening it by name would lose its position
}

// WriteOutput runs write on standard output if path is "-" or empty. A file
// appears only once write has succeeded. A stream can block for ever, so after
// an interrupt write may still be running.
func WriteOutput(cmd *cobra.Command, path string, write func(io.Writer) error) error {
	o, err := FindOutput(path)
	switch {
	case err != nil:
		return err
	case o.descriptor == stdoutDescriptor:
		return unlessInterrupted(cmd.Context(), func() error { return write(cmd.OutOrStdout()) })
	case o.IsStream():
		return unlessInterrupted(cmd.Context(), func() error {
			file, err := o.openStream()
			if err != nil {
				return CannotWrite(path, err)
			}
			return errors.Join(write(file), file.Close())
		})
	}
	begun := false
	err = durable.Replace(o.Path, 0o666, func(file *os.File) error { begun = true; return write(download.Sparse(file, 0)) })
	if err != nil && !begun {
		return CannotWrite(path, err)
	}
	return err
}

// ToStdout reports whether path leads to standard output, where nothing else may then be printed.
func ToStdout(path string) bool {
	o, err := FindOutput(path)
	return err == nil && o.descriptor == stdoutDescriptor
}
