package names

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	slashed "path"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/userfile"
)

// Earlier releases kept the names in a manifest. It has a line of JSON for each version of each
// path, by rising path and then newest first. Version 1 had only the newest, only files, and no
// mode or stamp. Version 2 had no revisions, and no record of drops.
const (
	manifestVersion = 3
	maxManifestLine = 1 << 20
)

type manifestHead struct {
	Version int `json:"manifest_version"`
	// Chain is the root of the first change of the chain that the revisions go by.
	Chain mesh.Hash `json:"chain,omitzero"`
}

// decodeManifestHead returns the zero head with any error.
func decodeManifestHead(text []byte) (manifestHead, error) {
	var head manifestHead
	switch err := json.Unmarshal(text, &head); {
	case err != nil:
		return manifestHead{}, fmt.Errorf("%w: %w", err, errDamagedLine)
	case head.Version < 1:
		return manifestHead{}, fmt.Errorf("it has no format version: %w", errDamagedLine)
	case head.Version > manifestVersion:
		return manifestHead{}, fmt.Errorf("format version is %d, and this build reads versions 1 to %d", head.Version, manifestVersion)
	}
	return head, nil
}

func (head manifestHead) line() []byte {
	head.Version = manifestVersion
	text, _ := json.Marshal(head) // it has only numbers and a hash
	return append(text, '\n')
}

func decodeLine(text []byte) (File, error) {
	var line Line
	if err := json.Unmarshal(text, &line); err != nil {
		return File{}, fmt.Errorf("%w: %w", err, errDamagedLine)
	}
	line.Path = cmp.Or(string(line.ExactPath), line.Path)
	line.Link = cmp.Or(string(line.ExactLink), line.Link)
	return line.File, nil
}

// allLines returns a function that visits every line of the folder's manifest, if it has one.
func allLines(a *archive.Archive) func(visit func(File) error) error {
	return func(visit func(File) error) error {
		f, err := os.Open(a.Path(archive.ManifestFile))
		if err != nil {
			return archive.IgnoreAbsent(err)
		}
		defer f.Close()
		return readManifest(a, f.Name(), f, inOrder(f.Name(), visit))
	}
}

// inOrder passes lines on to visit until a path is missing, or falls. Every merge of
// manifests relies on their order, and a block in the wrong place may still decode.
func inOrder(name string, visit func(File) error) func(File) error {
	var last string
	return func(f File) error {
		if !slashed.IsAbs(f.Path) {
			return fmt.Errorf("%s: a line has no path: %w", name, errDamagedLine)
		} else if f.Path < last {
			return fmt.Errorf("%s: the line of %q is out of order: %w", name, f.Path, errDamagedLine)
		}
		last = f.Path
		return visit(f)
	}
}

// scanManifest reads a manifest's head, and returns a scanner of the lines after it.
func scanManifest(name string, r io.Reader) (lines *bufio.Scanner, head manifestHead, err error) {
	lines = bufio.NewScanner(userfile.Text(r))
	lines.Buffer(make([]byte, maxManifestLine), maxManifestLine)
	lines.Scan()
	head, err = decodeManifestHead(bytes.TrimSpace(lines.Bytes()))
	if err = cmp.Or(scanError(lines), err); err != nil {
		return nil, head, fmt.Errorf("%s: line 1: %w", name, err)
	}
	return lines, head, nil
}

func scanError(lines *bufio.Scanner) error {
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		return fmt.Errorf("a line is too long: %w", errDamagedLine)
	}
	return lines.Err()
}

func readManifest(a *archive.Archive, name string, r io.Reader, visit func(File) error) error {
	lines, head, err := scanManifest(name, r)
	if err != nil {
		return err
	}
	inherited := isOtherChain(a, head.Chain)
	for number := 2; lines.Scan(); number++ {
		text := bytes.TrimSpace(lines.Bytes())
		if len(text) == 0 {
			continue
		}
		line, err := decodeLine(text)
		if err != nil {
			return fmt.Errorf("%s: line %d: %w", name, number, cmp.Or(scanError(lines), err)) // a failed read cuts a line too
		}
		if inherited {
			line.inherit()
		}
		if err := visit(line); err != nil {
			return err
		}
	}
	if err := scanError(lines); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// replaceManifest stores the lines that fill writes, which must be by rising path.
// If it fails, the old manifest stays. The caller holds the names' lock.
func replaceManifest(a *archive.Archive, fill func(write func(File) error) error) error {
	durable.RemoveStale(a.Dir, "."+archive.ManifestFile+"*", 0) // left by a command that was killed
	s, err := loadStored(a)
	if err != nil {
		return err
	}
	return durable.Replace(a.Path(archive.ManifestFile), 0o600, func(file *os.File) error {
		out := bufio.NewWriterSize(file, 256<<10)
		_, _ = out.Write(manifestHead{Chain: chainOf(a)}.line()) // Flush reports the error
		lines := json.NewEncoder(out)
		lines.SetEscapeHTML(false)
		err := fill(func(f File) error { return lines.Encode(f.Line()) })
		if err := cmp.Or(err, out.Flush()); err != nil {
			return err
		}
		return carryStored(a, s, file)
	})
}

// fromStart reads a file without moving its offset.
func fromStart(f *os.File) io.Reader { return io.NewSectionReader(f, 0, math.MaxInt64) }
