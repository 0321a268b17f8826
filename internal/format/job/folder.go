package job

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"strings"
	"unicode"

	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// The output of a job with a manifest has one form for each content:
//
//	standard output
//	the bytes of each file under /out, in the byte order of their paths
//	an index: the number of files, and the path and size of each
//	the length of the index, in four bytes, big-endian
//
// It has no times, modes, links or empty folders.

// Limits on the files under /in, and on those that a job makes.
const (
	MaxFiles     = 1 << 16
	MaxPathBytes = 1024
	MaxNameBytes = 255

	indexLengthBytes = 4
	maxIndexBytes    = MaxFiles * (MaxPathBytes + 16)
)

// ErrFolder means that an output is not in the form that a sandbox gives it, so its provider has lied.
var ErrFolder = errors.New("the job's output is malformed")

// CheckPath returns the reason, if any, why a job's file may not have a path, which is relative and has slashes.
func CheckPath(p string) error {
	// The characters are spelled out, since Unicode's tables differ between releases of Go.
	unusable := func(r rune) bool { return r < ' ' || r >= unicode.MaxASCII && r < 0xa0 || r == '\\' }
	switch {
	case !fs.ValidPath(p) || p == ".":
		return fmt.Errorf("path %.100q must be UTF-8, relative, and stay inside its folder", p)
	case strings.ContainsFunc(p, unusable):
		return fmt.Errorf("path %.100q has a backslash or a control character", p)
	case len(p) > MaxPathBytes:
		return fmt.Errorf("path %.100q is over the limit of %d bytes", p, MaxPathBytes)
	}
	for name := range strings.SplitSeq(p, "/") {
		if len(name) > MaxNameBytes {
			return fmt.Errorf("name %.100q is over the limit of %d bytes", name, MaxNameBytes)
		}
	}
	return nil
}

// checkPaths requires valid paths in rising order, of which none is another's folder.
func checkPaths(paths []string) error {
	files := make(map[string]bool, len(paths))
	for i, p := range paths {
		if err := CheckPath(p); err != nil {
			return err
		}
		if i > 0 && p <= paths[i-1] {
			return fmt.Errorf("path %q is repeated or out of order", p)
		}
		for folder := path.Dir(p); folder != "."; folder = path.Dir(folder) {
			if files[folder] {
				return fmt.Errorf("%q is both a file and a folder", folder)
			}
		}
		files[p] = true
	}
	return nil
}

// An OutFile is a file that a job has left under /out.
type OutFile struct {
	Path    string
	Content *io.SectionReader
}

// WriteFolder ends a job's output with files, which must be in order.
func WriteFolder(w io.Writer, files []OutFile) error {
	var index wire.Writer
	index.Count(len(files))
	piece := make([]byte, 64<<10)
	for _, f := range files {
		index.Text(f.Path)
		index.Uint(uint64(f.Content.Size()))
		if _, err := io.CopyBuffer(w, f.Content, piece); err != nil {
			return err
		}
	}
	_, err := w.Write(binary.BigEndian.AppendUint32(index.Buf, uint32(len(index.Buf))))
	return err
}

// Split returns the standard output and the files in the output of a job. m may be nil.
// The output comes from a provider, so every path and size is checked.
func (m *Manifest) Split(status Status, output *io.SectionReader) (stdout *io.SectionReader, files []OutFile, err error) {
	if m == nil || status == OutputLimit && output.Size() == 0 {
		return output, nil, nil
	}
	index, end, err := readIndex(output)
	if err != nil {
		return nil, nil, err
	}
	r := wire.NewReader("list of files", index)
	left := min(uint64(end), m.DiskBytes)
	var paths []string
	var total int64
	sizes := wire.ReadList(r, MaxFiles, func(r *wire.Reader) int64 {
		paths = append(paths, r.Text(MaxPathBytes))
		size := int64(r.UintUpTo(left - uint64(total)))
		total += size
		return size
	})
	if err = r.Close(); err == nil {
		err = checkPaths(paths)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrFolder, err)
	}
	at := end - total
	stdout = io.NewSectionReader(output, 0, at)
	for i, size := range sizes {
		files = append(files, OutFile{paths[i], io.NewSectionReader(output, at, size)})
		at += size
	}
	return stdout, files, nil
}

// readIndex returns an output's index, and where that begins.
func readIndex(output *io.SectionReader) (index []byte, at int64, err error) {
	var length [indexLengthBytes]byte
	if at = output.Size() - indexLengthBytes; at < 0 {
		return nil, 0, fmt.Errorf("%w: it has no list of files", ErrFolder)
	}
	if _, err := io.ReadFull(io.NewSectionReader(output, at, indexLengthBytes), length[:]); err != nil {
		return nil, 0, err
	}
	size := int64(binary.BigEndian.Uint32(length[:]))
	if size > min(at, maxIndexBytes) {
		return nil, 0, fmt.Errorf("%w: its list of files is too long", ErrFolder)
	}
	index = make([]byte, size)
	_, err = io.ReadFull(io.NewSectionReader(output, at-size, size), index)
	return index, at - size, err
}
