package names

import (
	"bufio"
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/userfile"
)

// errDamagedLine marks a line that was read, and is not one of a manifest.
var errDamagedLine = errors.New("it is damaged, and 'auditmesh archive recover' mends the folder's manifest")

// MendManifest leaves out the damaged lines of the local manifest, so that the mesh's names
// can be merged into it. If there are any, it keeps the file as it was, and returns where.
// The caller holds the manifest's lock.
func MendManifest(a *archive.Archive) (kept string, err error) {
	if err := lines(a, func(File) error { return nil }); !errors.Is(err, errDamagedLine) {
		return "", err
	}
	damaged, err := os.Open(a.Path(archive.ManifestFile))
	if err != nil {
		return "", err
	}
	defer damaged.Close()
	kept = a.Path(archive.ManifestFile + ".damaged-" + rand.Text()[:8])
	err = durable.Replace(kept, 0o600, func(f *os.File) error { _, err := io.Copy(f, fromStart(damaged)); return err })
	if err != nil {
		return "", err
	}
	sound, err := durable.Nameless(a.Dir)
	if err != nil {
		return "", err
	}
	defer sound.Close()
	if err := copySoundLines(sound, fromStart(damaged)); err != nil {
		return "", err
	}
	read, err := ordered(func(visit func(File) error) error { return ReadManifest(a, kept, fromStart(sound), nil, visit) }, withoutSeams)
	if err != nil {
		return "", err
	}
	revision := a.Version.Ref().Seq * revisionsPerChange
	if err := read(func(f File) error { revision = max(revision, f.Revision); return nil }); err != nil {
		return "", err
	}
	// What is left may no longer include any manifest of the mesh.
	if err := writeStored(a, &Stored{Merged: map[mesh.ItemID][]mesh.ItemID{}}); err != nil {
		return "", err
	}
	return kept, ReplaceManifest(a, revision, read)
}

// ordered returns read if its paths rise. Otherwise it holds the lines in memory,
// and returns a reader of those that choose returns, in order and each once.
func ordered(read func(visit func(File) error) error, choose func([]File) []File) (func(visit func(File) error) error, error) {
	if err := read(inOrder("", func(File) error { return nil })); !errors.Is(err, errDamagedLine) {
		return read, err
	}
	var lines []File
	if err := read(func(f File) error { lines = append(lines, f); return nil }); err != nil {
		return nil, err
	}
	lines = choose(slices.DeleteFunc(lines, func(f File) bool { return f.Path == "" }))
	slices.SortStableFunc(lines, func(a, b File) int { return strings.Compare(a.Path, b.Path) })
	return func(visit func(File) error) error {
		for start, end := 0, 0; start < len(lines); start = end {
			for end < len(lines) && lines[end].Path == lines[start].Path {
				end++
			}
			for _, f := range MergeVersions(lines[start:end]) {
				if err := visit(f); err != nil {
					return err
				}
			}
		}
		return nil
	}, nil
}

// withoutSeams leaves out both lines wherever one does not follow the other by path. There
// a misplaced block begins or ends, and may join the path of one line to the ID of another.
func withoutSeams(lines []File) (sound []File) {
	paths := make([]string, len(lines))
	for i, f := range lines {
		paths[i] = f.Path
	}
	slices.Sort(paths)
	paths = slices.Compact(paths)
	seamAfter := func(i int) bool {
		if i < 0 || i+1 == len(lines) {
			return false
		}
		this, _ := slices.BinarySearch(paths, lines[i].Path)
		next, _ := slices.BinarySearch(paths, lines[i+1].Path)
		return next != this && next != this+1
	}
	for i, f := range lines {
		if !seamAfter(i-1) && !seamAfter(i) {
			sound = append(sound, f)
		}
	}
	return sound
}

// copySoundLines copies a manifest without the lines that do not decode. It makes up a damaged head.
func copySoundLines(out io.Writer, in io.Reader) error {
	lines, w := bufio.NewReader(userfile.Text(in)), bufio.NewWriter(out)
	text, err := lines.ReadBytes('\n')
	var head manifestHead
	if json.Unmarshal(text, &head) != nil || head.Version < 1 {
		head = manifestHead{Version: manifestVersion}
	}
	_ = json.NewEncoder(w).Encode(head) // Flush reports the error
	for ; len(text) > 0; text, err = lines.ReadBytes('\n') {
		var line manifestLine
		if len(text) < MaxManifestLine && json.Unmarshal(text, &line) == nil && line.Path != "" {
			_, _ = w.Write(text)
		}
		if err != nil {
			break
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return cmp.Or(err, w.Flush())
}
