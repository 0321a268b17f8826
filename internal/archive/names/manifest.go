package names

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/userfile"
)

// The manifest says what each path held when it was imported. It is private to
// the archive: the catalog has no names. It has a line of JSON for each version
// of each path, by rising path and then newest first, and is never held in
// memory. Version 1 had only the newest, only files, and no mode or stamp. Version 2
// had no revisions, and no record of drops. Version 3 had no checksums.
const (
	manifestVersion = 4
	MaxManifestLine = 1 << 20
	// revisionsPerChange is the room for revisions between two changes of the catalog.
	revisionsPerChange = 1_000_000
)

type manifestHead struct {
	Version int `json:"manifest_version"`
	// Revision is no less than that of any line. The stored form leaves it out, so
	// that its first part does not change with every edit.
	Revision uint64 `json:"revision,omitempty"`
	// Chain is the root of the first change of the chain that the revisions go by.
	Chain mesh.Hash `json:"chain,omitzero"`
}

// headOf returns the head for a manifest of this archive. Its Chain is zero if the
// first change cannot be read, which must not keep the names from being read.
func headOf(a *archive.Archive, revision uint64) manifestHead {
	head := manifestHead{Version: manifestVersion, Revision: revision}
	if a.Store == nil {
		return head
	}
	if first, err := a.Store.Header(1); err == nil {
		head.Chain = first.Ref().Root
	}
	return head
}

// inherited reports whether a manifest was written under another chain, as the one
// is that an archive takes over when it starts again.
func inherited(a *archive.Archive, head manifestHead) bool {
	ours, unknown := headOf(a, 0).Chain, mesh.Hash{}
	return head.Chain != ours && head.Chain != unknown && ours != unknown
}

// inherit renumbers a line of another chain to come before this chain's first change.
// It keeps the order of the edits, and gives the same for every copy of a line.
func (f *File) inherit() {
	f.Inventoried = 0 // it numbers a change of the other chain
	if f.Revision > 0 {
		f.Inherited = cmp.Or(f.Inherited, f.Revision)
		f.Revision = min(1+f.Revision/revisionsPerChange, revisionsPerChange-1)
	}
}

// Entries calls visit for each version of each path, until it returns an error.
func Entries(a *archive.Archive, visit func(File) error) error { return FilesOf(a, nil, visit) }

// Files is Entries for the newest version of each file.
func Files(a *archive.Archive, visit func(File) error) error {
	return Entries(a, func(f File) error {
		if f.Earlier || !f.IsRegular() {
			return nil
		}
		return visit(f)
	})
}

// FilesOf is Entries for the items that wanted admits, or all if it is nil. It
// passes over the others many times faster than it could decode them.
func FilesOf(a *archive.Archive, wanted func(mesh.ItemID) bool, visit func(File) error) error {
	return linesOf(a, wanted, func(f File) error {
		if f.Dropped {
			return nil
		}
		return visit(f)
	})
}

// lines is Entries with the records of drops, which every rewriting must keep.
func lines(a *archive.Archive, visit func(File) error) error { return linesOf(a, nil, visit) }

func linesOf(a *archive.Archive, wanted func(mesh.ItemID) bool, visit func(File) error) error {
	f, err := os.Open(a.Path(archive.ManifestFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer f.Close()
	return ReadManifest(a, f.Name(), f, wanted, inOrder(f.Name(), visit))
}

// inOrder passes lines on to visit until a path is missing, or falls. Every merge of
// manifests relies on their order, and a block in the wrong place may still decode.
func inOrder(name string, visit func(File) error) func(File) error {
	var last string
	return func(f File) error {
		if f.Path == "" {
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
	lines.Buffer(make([]byte, MaxManifestLine), MaxManifestLine)
	lines.Scan()
	head, err = decodeHead(bytes.TrimSpace(lines.Bytes()))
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

func ReadManifest(a *archive.Archive, name string, r io.Reader, wanted func(mesh.ItemID) bool, visit func(File) error) error {
	lines, head, err := scanManifest(name, r)
	if err != nil {
		return err
	}
	inherited := inherited(a, head)
	for number := 2; lines.Scan(); number++ {
		text := bytes.TrimSpace(lines.Bytes())
		if len(text) == 0 {
			continue
		}
		var line File
		err := checkLine(text, head.Version >= firstWithChecksums)
		if id, found := glimpseID(text); err == nil && found && wanted != nil && !wanted(id) {
			continue
		} else if err == nil {
			line, err = decodeFile(text)
		}
		if err != nil {
			return fmt.Errorf("%s: line %d: %w", name, number, cmp.Or(scanError(lines), err)) // a failed read cuts a line too
		}
		if inherited {
			line.inherit()
		}
		if wanted == nil || wanted(line.ID) {
			if err := visit(line); err != nil {
				return err
			}
		}
	}
	if err := scanError(lines); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// ByPath groups the entries that read visits into the versions of each path. If
// read fails, the sequence ends and *failure says why.
func ByPath(read func(visit func(File) error) error, failure *error) iter.Seq[[]File] {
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

// PairPaths joins two sequences that go by rising path. Either of a pair is nil
// if its sequence lacks the path.
func PairPaths(left, right iter.Seq[[]File]) iter.Seq2[[]File, []File] {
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

// glimpseID finds the ID in a line as we write it. A path cannot imitate its
// key, since JSON escapes the quotes.
func glimpseID(line []byte) (id mesh.ItemID, found bool) {
	_, rest, _ := bytes.Cut(line, []byte(`,"id":"`))
	n, _ := hex.Decode(id[:], rest[:min(len(rest), 2*len(id))])
	return id, n == len(id)
}

// NextRevision returns the number for an edit of the manifest. It is above all in
// the manifest, and rises with the catalog, so an edit of an old copy of the manifest
// also comes after those that the mesh has stored. No clock has a part in it.
func NextRevision(a *archive.Archive) (uint64, error) {
	least := a.Version.Ref().Seq * revisionsPerChange
	f, err := os.Open(a.Path(archive.ManifestFile))
	if errors.Is(err, fs.ErrNotExist) {
		return least, nil
	} else if err != nil {
		return 0, err
	}
	defer f.Close()
	_, head, err := scanManifest(f.Name(), f)
	if inherited(a, head) {
		return least, err
	}
	return max(least, head.Revision+1), err
}

// ReplaceManifest stores the lines that fill writes, which must be by rising path
// and of no later revision than the given one. If it fails, the old manifest stays.
// The caller holds its lock.
func ReplaceManifest(a *archive.Archive, revision uint64, fill func(write func(File) error) error) error {
	durable.RemoveStale(a.Dir, "."+archive.ManifestFile+"*", 0) // left by an import that was killed
	s, err := LoadStored(a)
	if err != nil {
		return err
	}
	return durable.Replace(a.Path(archive.ManifestFile), 0o600, func(f *os.File) error {
		if err := writeWithoutClashes(a, f, revision, fill); err != nil {
			return err
		}
		return carryStored(a, s, f)
	})
}

func WriteManifest(a *archive.Archive, out io.Writer, revision uint64, fill func(write func(File) error) error) error {
	w := newLineWriter(out)
	if err := w.write(headOf(a, revision)); err != nil {
		return err
	}
	if err := fill(w.writeFile); err != nil {
		return err
	}
	return w.out.Flush()
}

// AllLines returns a function that visits every line of the manifest.
func AllLines(a *archive.Archive) func(visit func(File) error) error {
	return func(visit func(File) error) error { return lines(a, visit) }
}
