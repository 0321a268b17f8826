package archive

import (
	"bufio"
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io"
	"os"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/userfile"
)

// errDamagedLine marks a line that was read, and is not one of a manifest.
var errDamagedLine = errors.New("it is damaged, and 'auditmesh archive recover' mends the folder's manifest")

// mendManifest leaves out the damaged lines of the local manifest, so that the mesh's names
// can be merged into it. If there are any, it keeps the file as it was, and returns where.
// The caller holds the manifest's lock.
func (a *Archive) mendManifest() (kept string, err error) {
	if err := a.lines(func(File) error { return nil }); !errors.Is(err, errDamagedLine) {
		return "", err
	}
	damaged, err := os.Open(a.Path(ManifestFile))
	if err != nil {
		return "", err
	}
	defer damaged.Close()
	kept = a.Path(ManifestFile + ".damaged-" + rand.Text()[:8])
	err = durable.Replace(kept, 0o600, func(f *os.File) error { _, err := io.Copy(f, fromStart(damaged)); return err })
	if err != nil {
		return "", err
	}
	sound, err := durable.Nameless(a.dir)
	if err != nil {
		return "", err
	}
	defer sound.Close()
	if err := copySoundLines(sound, fromStart(damaged)); err != nil {
		return "", err
	}
	read := func(visit func(File) error) error { return a.readManifest(kept, fromStart(sound), nil, visit) }
	revision := a.Version.Ref().Seq * revisionsPerChange
	if err := read(func(f File) error { revision = max(revision, f.Revision); return nil }); err != nil {
		return "", err
	}
	// What is left may no longer include any manifest of the mesh.
	if err := a.writeStored(&stored{Merged: map[mesh.ItemID][]mesh.ItemID{}}); err != nil {
		return "", err
	}
	return kept, a.replaceManifest(revision, read)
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
		if len(text) < maxManifestLine && json.Unmarshal(text, &line) == nil && line.Path != "" {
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
