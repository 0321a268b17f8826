package archive

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// The manifest says what each path held when it was imported. It is private to
// the archive: the catalog has no names. It has a line of JSON for each version
// of each path, by rising path and then newest first, and is never held in
// memory. Version 1 had only the newest, only files, and no mode or stamp.
const (
	manifestVersion = 2
	maxManifestLine = 1 << 20
)

// File is one version of an imported file, link or folder.
type File struct {
	Path string      `json:"path"`        // absolute; a folder's ends in a slash
	ID   mesh.ItemID `json:"id,omitzero"` // only a file has one
	Size uint64      `json:"size"`
	Link string      `json:"link,omitempty"` // where a symbolic link leads
	// Mode is the Unix mode, with its type bits, or 0 if it was not recorded.
	Mode uint32 `json:"mode,omitempty"`
	// Modified and Imported are in nanoseconds since 1970.
	Modified int64 `json:"modified"`
	Imported int64 `json:"imported,omitempty"`
	// Stamp spares hashing the file again. Hard links have the same, and Linked set.
	Stamp  string `json:"stamp,omitempty"`
	Linked bool   `json:"hard_link,omitempty"`
	// Earlier marks a version that a later import found replaced.
	Earlier bool `json:"earlier,omitempty"`
}

// IsFolder reports whether f is a folder.
func (f File) IsFolder() bool { return strings.HasSuffix(f.Path, "/") }

// IsRegular reports whether f is a file, and so an item.
func (f File) IsRegular() bool { return f.Link == "" && !f.IsFolder() }

func (f File) sameContent(other File) bool { return f.ID == other.ID && f.Link == other.Link }

// mergeVersions returns the versions of one path with each content once: first
// the newest that is not Earlier, if there is one, and all others as Earlier.
func mergeVersions(versions []File) (merged []File) {
	versions = slices.Clone(versions)
	slices.SortStableFunc(versions, func(a, b File) int {
		switch {
		case a.Earlier == b.Earlier:
			return cmp.Compare(b.Imported, a.Imported)
		case a.Earlier:
			return 1
		}
		return -1
	})
	for _, v := range versions {
		if !slices.ContainsFunc(merged, v.sameContent) {
			v.Earlier = v.Earlier || len(merged) > 0
			merged = append(merged, v)
		}
	}
	return merged
}

// manifestLine is a File as stored. JSON cannot carry a name that is not UTF-8,
// so the exact bytes of such a name are kept beside it.
type manifestLine struct {
	File
	ExactPath []byte `json:"path_bytes,omitempty"`
	ExactLink []byte `json:"link_bytes,omitempty"`
}

type manifestHead struct {
	Version int `json:"manifest_version"`
}

// Entries calls visit for each line of the manifest, until it returns an error.
func (a *Archive) Entries(visit func(File) error) error { return a.filesOf(nil, visit) }

// Files is Entries for the newest version of each file.
func (a *Archive) Files(visit func(File) error) error {
	return a.Entries(func(f File) error {
		if f.Earlier || !f.IsRegular() {
			return nil
		}
		return visit(f)
	})
}

// filesOf is Entries for the items that wanted admits, or all if it is nil. It
// passes over the others many times faster than it could decode them.
func (a *Archive) filesOf(wanted func(mesh.ItemID) bool, visit func(File) error) error {
	f, err := os.Open(a.Path(ManifestFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer f.Close()
	return readManifest(f.Name(), f, wanted, visit)
}

func readManifest(name string, r io.Reader, wanted func(mesh.ItemID) bool, visit func(File) error) error {
	lines := bufio.NewScanner(transform.NewReader(r, unicode.BOMOverride(transform.Nop)))
	lines.Buffer(make([]byte, maxManifestLine), maxManifestLine)
	lines.Scan()
	if err := errors.Join(lines.Err(), checkManifestHead(lines.Bytes())); err != nil {
		return fmt.Errorf("%s: line 1: %w", name, err)
	}
	for number := 2; lines.Scan(); number++ {
		text := bytes.TrimSpace(lines.Bytes())
		if id, found := glimpseID(text); len(text) == 0 || found && wanted != nil && !wanted(id) {
			continue
		}
		var line manifestLine
		if err := json.Unmarshal(text, &line); err != nil {
			return fmt.Errorf("%s: line %d: %w", name, number, err)
		}
		line.Path, line.Link = cmp.Or(string(line.ExactPath), line.Path), cmp.Or(string(line.ExactLink), line.Link)
		if wanted == nil || wanted(line.ID) {
			if err := visit(line.File); err != nil {
				return err
			}
		}
	}
	if err := lines.Err(); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// byPath groups the entries that read visits into the versions of each path. If
// read fails, the sequence ends and *failure says why.
func byPath(read func(visit func(File) error) error, failure *error) iter.Seq[[]File] {
	return func(yield func([]File) bool) {
		var versions []File
		stopped := errors.New("stopped")
		err := read(func(f File) error {
			if len(versions) > 0 && versions[0].Path != f.Path {
				if !yield(versions) {
					return stopped
				}
				versions = nil
			}
			versions = append(versions, f)
			return nil
		})
		if err == nil && len(versions) > 0 {
			yield(versions)
		} else if !errors.Is(err, stopped) {
			*failure = err
		}
	}
}

// pairPaths joins two sequences that go by rising path. Either of a pair is nil
// if its sequence lacks the path.
func pairPaths(left, right iter.Seq[[]File]) iter.Seq2[[]File, []File] {
	return func(yield func(l, r []File) bool) {
		next, stop := iter.Pull(right)
		defer stop()
		r, more := next()
		for l := range left {
			for ; more && r[0].Path < l[0].Path; r, more = next() {
				if !yield(nil, r) {
					return
				}
			}
			var same []File
			if more && r[0].Path == l[0].Path {
				same = r
				r, more = next()
			}
			if !yield(l, same) {
				return
			}
		}
		for more && yield(nil, r) {
			r, more = next()
		}
	}
}

func checkManifestHead(line []byte) error {
	var head manifestHead
	err := json.Unmarshal(line, &head)
	if err == nil && (head.Version < 1 || head.Version > manifestVersion) {
		err = fmt.Errorf("format version is %d, and this build reads versions 1 to %d", head.Version, manifestVersion)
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
// path. If it fails, the old manifest stays. The caller holds its lock.
func (a *Archive) replaceManifest(fill func(write func(File) error) error) error {
	durable.RemoveStale(a.dir, "."+ManifestFile+"*", 0) // left by an import that was killed
	s := a.loadStored()
	err := durable.Replace(a.Path(ManifestFile), 0o600, func(f *os.File) error { return writeManifest(f, fill) })
	if err != nil || len(s.Merged) == 0 {
		return err
	}
	return a.saveStored(s)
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
			line.ExactPath = []byte(file.Path)
		}
		if !utf8.ValidString(file.Link) {
			line.ExactLink = []byte(file.Link)
		}
		return enc.Encode(line)
	})
	if err != nil {
		return err
	}
	return w.Flush()
}
