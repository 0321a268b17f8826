package archive

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"unicode/utf8"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// The manifest says which item each path held when it was last imported. It is
// private to the archive: the catalog has no names. It has a line of JSON for
// each file, by rising path, and is never held in memory.
const (
	manifestVersion = 1
	maxManifestLine = 1 << 20
)

// File is a local file that was imported as an item.
type File struct {
	Path string      `json:"path"` // absolute
	ID   mesh.ItemID `json:"id"`
	Size uint64      `json:"size"`
	// Modified, in nanoseconds since 1970, spares hashing the file again.
	Modified int64 `json:"modified"`
}

// manifestLine is a File as stored. JSON cannot carry a name that is not UTF-8,
// so the exact bytes of such a path are kept beside it.
type manifestLine struct {
	File
	Exact []byte `json:"path_bytes,omitempty"`
}

type manifestHead struct {
	Version int `json:"manifest_version"`
}

// Files calls visit for each imported file by rising path, until it returns an error.
func (a *Archive) Files(visit func(File) error) error { return a.filesOf(nil, visit) }

// filesOf is Files for the items that wanted admits, or all if it is nil. It
// passes over the others many times faster than it could decode them.
func (a *Archive) filesOf(wanted func(mesh.ItemID) bool, visit func(File) error) error {
	f, err := os.Open(a.Path(ManifestFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer f.Close()
	lines := bufio.NewScanner(f)
	lines.Buffer(make([]byte, maxManifestLine), maxManifestLine)
	lines.Scan()
	if err := errors.Join(lines.Err(), checkManifestHead(lines.Bytes())); err != nil {
		return fmt.Errorf("%s: line 1: %w", f.Name(), err)
	}
	for number := 2; lines.Scan(); number++ {
		text := bytes.TrimSpace(lines.Bytes())
		if id, found := glimpseID(text); len(text) == 0 || found && wanted != nil && !wanted(id) {
			continue
		}
		var line manifestLine
		if err := json.Unmarshal(text, &line); err != nil {
			return fmt.Errorf("%s: line %d: %w", f.Name(), number, err)
		}
		if line.Exact != nil {
			line.Path = string(line.Exact)
		}
		if wanted == nil || wanted(line.ID) {
			if err := visit(line.File); err != nil {
				return err
			}
		}
	}
	if err := lines.Err(); err != nil {
		return fmt.Errorf("%s: %w", f.Name(), err)
	}
	return nil
}

func checkManifestHead(line []byte) error {
	var head manifestHead
	err := json.Unmarshal(line, &head)
	if err == nil && head.Version != manifestVersion {
		err = fmt.Errorf("format version is %d, and this build reads version %d", head.Version, manifestVersion)
	}
	return err
}

// glimpseID finds the ID in a line as we write it. A path cannot imitate its
// key, since JSON escapes the quotes.
func glimpseID(line []byte) (id mesh.ItemID, found bool) {
	_, rest, _ := bytes.Cut(line, []byte(`,"id":"`))
	n, _ := hex.Decode(id[:], rest[:min(len(rest), 2*len(id))])
	return id, n == len(id)
}

// replaceManifest stores the files that fill writes, which must be by rising
// path. If it fails, the old manifest stays. The caller holds the lock.
func (a *Archive) replaceManifest(fill func(write func(File) error) error) error {
	durable.RemoveStale(a.dir, "."+ManifestFile+"*", 0) // left by an import that was killed
	return durable.Replace(a.Path(ManifestFile), 0o600, func(f *os.File) error { return writeManifest(f, fill) })
}

func writeManifest(out io.Writer, fill func(write func(File) error) error) error {
	w := bufio.NewWriterSize(out, 256<<10)
	enc := json.NewEncoder(w)
	enc.SetEscapeHTML(false)
	if err := enc.Encode(manifestHead{manifestVersion}); err != nil {
		return err
	}
	err := fill(func(file File) error {
		line := manifestLine{File: file}
		if !utf8.ValidString(file.Path) {
			line.Exact = []byte(file.Path)
		}
		return enc.Encode(line)
	})
	if err != nil {
		return err
	}
	return w.Flush()
}

// Resolve turns item IDs, and paths of imported files, into distinct IDs.
func (a *Archive) Resolve(names ...string) (ids []mesh.ItemID, err error) {
	paths, found := make([]string, len(names)), map[string]*mesh.ItemID{}
	for i, name := range names {
		if _, notID := mesh.ParseItemID(name); notID != nil {
			if paths[i], err = filepath.Abs(name); err != nil {
				return nil, err
			}
			found[paths[i]] = nil
		}
	}
	if len(found) > 0 {
		err = a.Files(func(f File) error {
			if _, named := found[f.Path]; named {
				found[f.Path] = new(f.ID)
			}
			return nil
		})
	}
	if err != nil {
		return nil, err
	}
	seen := map[mesh.ItemID]bool{}
	for i, name := range names {
		id, notID := mesh.ParseItemID(name)
		if known := found[paths[i]]; known != nil {
			id = *known
		} else if notID != nil {
			return nil, fmt.Errorf("%q is neither an item ID nor the path of an imported file", name)
		}
		if !seen[id] {
			ids, seen[id] = append(ids, id), true
		}
	}
	return ids, nil
}
