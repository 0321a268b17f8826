package names

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"io"
	"os"
	slashed "path"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/userfile"
)

// errDamagedLine marks a line that was read, and is not one of a manifest.
var errDamagedLine = errors.New("it is damaged, and 'auditmesh archive recover' mends the folder's manifest")

// MendManifest leaves out the damaged lines of the local manifest and sorts the others, so that it
// can be converted. If it changes anything, it keeps the file as it was, and returns where.
// The caller holds the names' lock.
func MendManifest(a *archive.Archive) (kept string, err error) {
	if err := allLines(a)(func(File) error { return nil }); !errors.Is(err, errDamagedLine) {
		return "", err
	}
	damaged, err := os.Open(a.Path(archive.ManifestFile))
	if err != nil {
		return "", err
	}
	defer damaged.Close()
	kept, err = keepDamagedManifest(a)
	if err != nil {
		return "", err
	}
	sound, err := durable.Nameless(a.Dir)
	if err != nil {
		return "", err
	}
	defer sound.Close()
	if err := copySoundLines(sound, damaged); err != nil {
		return "", err
	}
	read, err := ordered(func(visit func(File) error) error { return readManifest(a, kept, fromStart(sound), visit) })
	if err != nil {
		return "", err
	}
	// What is left may no longer include any manifest of the mesh.
	if err := writeStored(a, &stored{Merged: map[mesh.ItemID][]mesh.ItemID{}}); err != nil {
		return "", err
	}
	return kept, replaceManifest(a, read)
}

// keepDamagedManifest copies the manifest, and returns where to.
func keepDamagedManifest(a *archive.Archive) (kept string, err error) {
	damaged, err := os.Open(a.Path(archive.ManifestFile))
	if err != nil {
		return "", err
	}
	defer damaged.Close()
	kept = a.Path(archive.ManifestFile + ".damaged-" + rand.Text()[:8])
	return kept, durable.Replace(kept, 0o600, func(f *os.File) error { _, err := io.Copy(f, damaged); return err })
}

// ordered returns read if its paths rise. Otherwise it holds the lines in memory,
// and returns a reader that gives them in order, and each once.
func ordered(read func(visit func(File) error) error) (func(visit func(File) error) error, error) {
	if err := read(inOrder("", func(File) error { return nil })); !errors.Is(err, errDamagedLine) {
		return read, err
	}
	var lines []File
	if err := read(func(f File) error { lines = append(lines, f); return nil }); err != nil {
		return nil, err
	}
	lines = slices.DeleteFunc(lines, func(f File) bool { return !slashed.IsAbs(f.Path) })
	slices.SortStableFunc(lines, func(a, b File) int { return strings.Compare(a.Path, b.Path) })
	return func(visit func(File) error) error {
		for start, end := 0, 0; start < len(lines); start = end {
			for end < len(lines) && lines[end].Path == lines[start].Path {
				end++
			}
			// Two lines may both be current, if one was spliced from others. The stored manifest then decides.
			for i, f := range lines[start:end] {
				if slices.Contains(lines[start:start+i], f) {
					continue
				}
				if err := visit(f); err != nil {
					return err
				}
			}
		}
		return nil
	}, nil
}

// copySoundLines copies a manifest without its damaged lines. It takes the head from any
// line, since the lines may have been sorted, and makes one up if none is left.
func copySoundLines(out io.Writer, in *os.File) error {
	var head manifestHead
	err := eachLine(in, func(text []byte) {
		if head.Version == 0 {
			head, _ = decodeManifestHead(text) // it stays zero unless this line is one
		}
	})
	if err != nil {
		return err
	}
	w := bufio.NewWriter(out)
	_, _ = w.Write(head.line()) // Flush reports the error
	err = eachLine(in, func(text []byte) {
		if f, err := decodeLine(text); err == nil && slashed.IsAbs(f.Path) {
			_, _ = w.Write(append(text, '\n'))
		}
	})
	return cmp.Or(err, w.Flush())
}

// eachLine visits the lines of a file that are not too long for a manifest.
func eachLine(in *os.File, visit func(text []byte)) error {
	lines := bufio.NewReader(userfile.Text(fromStart(in)))
	for {
		text, err := lines.ReadBytes('\n')
		if len(text) < maxManifestLine {
			visit(bytes.TrimSpace(text))
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}
