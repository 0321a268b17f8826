package names

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// StoredFile has the notes of earlier releases on the manifests in the mesh.
const StoredFile = "manifest-stored.json"

// stored is what the folder knows of the manifests in the mesh. Losing it costs
// only a download: a manifest that it does not list is merged before it is replaced,
// and merging one twice changes nothing.
type stored struct {
	// Merged has the parts of each head whose names the local manifest took in.
	Merged map[mesh.ItemID][]mesh.ItemID `json:"merged"`
	// Foreign are the items that look like heads, and that the archive's key does not open.
	Foreign []mesh.ItemID `json:"foreign,omitempty"`
	// Holds has the hashes of the local manifests for which Merged is true: two, once
	// one has begun to replace another. An older or damaged copy has another hash.
	Holds []mesh.ItemID `json:"holds"`
	// Stamp took the place of Holds beside a manifest of version 2.
	Stamp string `json:"local,omitempty"`
}

func (s *stored) knows(head mesh.ItemID) bool {
	_, merged := s.Merged[head]
	return merged || slices.Contains(s.Foreign, head)
}

// Parts returns the set of the parts of all merged heads.
func (s *stored) Parts() map[mesh.ItemID]bool {
	all := map[mesh.ItemID]bool{}
	for _, parts := range s.Merged {
		for _, id := range parts {
			all[id] = true
		}
	}
	return all
}

// readStored returns the notes as they are, whichever manifest they are about.
func readStored(a *archive.Archive) (*stored, error) {
	data, err := os.ReadFile(a.Path(StoredFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	s := new(stored)
	if json.Unmarshal(data, s) != nil || s.Merged == nil {
		s = &stored{Merged: map[mesh.ItemID][]mesh.ItemID{}}
	}
	return s, nil
}

// loadStored returns what is known to be true of the local manifest.
func loadStored(a *archive.Archive) (*stored, error) {
	hash, modified, errLocal := identifyManifest(a)
	s, errStored := readStored(a)
	if err := cmp.Or(errLocal, errStored); err != nil {
		return nil, err
	}
	// A stamp begins with the time of modification. A move of the folder keeps that, and tar its whole seconds.
	var stamped int64
	_, _ = fmt.Sscanf(s.Stamp, "%d-", &stamped) // with no stamp it stays 0
	moved := stamped != 0 && (modified == stamped || modified == stamped-stamped%int64(time.Second))
	if !slices.Contains(s.Holds, hash) && !moved {
		clear(s.Merged)
	}
	s.Holds, s.Stamp = []mesh.ItemID{hash}, ""
	return s, nil
}

// notedBeforeVersion3 reports whether notes that have only a stamp list all the heads.
// A plain copy of the folder voids the stamp, and merging the heads again would
// bring back the names that were dropped since, so this is all there is to go by.
func notedBeforeVersion3(a *archive.Archive, heads []mesh.ItemID) bool {
	s, err := readStored(a)
	return err == nil && s.Stamp != "" && !slices.ContainsFunc(heads, func(id mesh.ItemID) bool { return !s.knows(id) })
}

// saveStored notes that s is true of the local manifest as it is now.
func saveStored(a *archive.Archive, s *stored) error {
	hash, _, err := identifyManifest(a)
	if err != nil {
		return err
	}
	s.Holds = []mesh.ItemID{hash}
	return writeStored(a, s)
}

// carryStored notes that s is true as well of a file that is about to replace the
// manifest, so that it holds whichever of the two a crash leaves.
func carryStored(a *archive.Archive, s *stored, next *os.File) error {
	if len(s.Merged) == 0 {
		return nil
	}
	hash, _, err := identify(next)
	if err != nil {
		return err
	}
	s.Holds = append(s.Holds, hash)
	return writeStored(a, s)
}

func writeStored(a *archive.Archive, s *stored) error {
	data, err := json.Marshal(s)
	if err != nil {
		return err
	}
	return durable.WriteFile(a.Path(StoredFile), data)
}

// identifyManifest is identify for the local manifest. It returns zeros if there is none.
func identifyManifest(a *archive.Archive) (hash mesh.ItemID, modified int64, err error) {
	f, err := os.Open(a.Path(archive.ManifestFile))
	if errors.Is(err, fs.ErrNotExist) {
		return hash, 0, nil
	} else if err != nil {
		return hash, 0, err
	}
	defer f.Close()
	return identify(f)
}

// identify returns a file's hash and time of modification.
func identify(f *os.File) (hash mesh.ItemID, modified int64, err error) {
	info, err := f.Stat()
	if err != nil {
		return hash, 0, err
	}
	hash, err = content.Hash(fromStart(f), uint64(info.Size()), nil)
	return hash, info.ModTime().UnixNano(), err
}
