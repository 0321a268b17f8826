// Package bundle is the client's side of a job's files: it reads them from the disk, cuts them into parts, and saves those that come back.
package bundle

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/format/intake"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// ownParts is the size from which a file shares no part with another. So it is not sent again when
// other files change, and many small files still make few parts.
const ownParts = 64 << 10

// year2000 is when the clock of a job with files starts. Formats such as zip have no dates before 1980.
const year2000 = 946_684_800

// A File goes into a job, or comes out of one. It has Data, or else is a stored item or an empty folder.
type File struct {
	Name string      `json:"name"` // a relative path, with slashes
	Data []byte      `json:"data"`
	Item mesh.ItemID `json:"item,omitzero"`
	Size uint64      `json:"size,omitzero"` // of the item
	// Folder makes it a folder. One that has files needs no entry, and a job's output has none.
	Folder bool `json:"folder,omitzero"`
}

// Files are what jobs see under /in. They are hashed once, and never change. Nil is empty.
type Files struct {
	given  []File
	files  []job.File
	empty  []string // the folders
	parts  []job.Part
	data   map[job.Part][]byte
	digest mesh.Hash
	// unsearched is for the first file that the search for secret keys could not unpack.
	unsearched error
}

// New checks and hashes files, and refuses one that holds a secret key. Their Data must not change afterwards.
func New(files ...File) (*Files, error) {
	files = slices.SortedFunc(slices.Values(files), func(a, b File) int { return strings.Compare(a.Name, b.Name) })
	set := &Files{given: files, data: map[job.Part][]byte{}}
	var small []byte
	var contents wire.Writer
	for _, f := range files {
		entry := job.File{Path: f.Name, Size: f.Size, Item: f.Item}
		if err := job.CheckPath(f.Name); err != nil {
			return nil, err
		}
		switch {
		case f.Folder && (!entry.Attached() || len(f.Data) > 0):
			return nil, fmt.Errorf("folder %q has data or an item", f.Name)
		case f.Folder:
			if !anyUnder(files, f.Name) {
				set.empty = append(set.empty, f.Name)
			}
			continue
		case !entry.Attached() && f.Data != nil:
			return nil, fmt.Errorf("file %q has both data and an item", f.Name)
		case !entry.Attached():
		case len(f.Data) < ownParts:
			small = append(small, f.Data...)
		default:
			set.cut(small)
			set.cut(f.Data)
			small = nil
		}
		if entry.Attached() {
			var err error
			entry.Size = uint64(len(f.Data))
			if f.Item, err = search(fmt.Sprintf("file %q", f.Name), f.Data); errors.Is(err, intake.ErrUnknownPacking) {
				set.unsearched = cmp.Or(set.unsearched, err)
			} else if err != nil {
				return nil, err
			}
		}
		contents.Text(f.Name)
		contents.Fixed(f.Item[:])
		set.files = append(set.files, entry)
	}
	set.cut(small)
	set.empty = slices.Compact(set.empty)
	set.digest = mesh.Sum("job files", contents.Buf)
	if len(files) > job.MaxFiles {
		return nil, fmt.Errorf("%d files are over the limit of %d", len(files), job.MaxFiles)
	}
	_, err := job.DecodeManifest(set.DatedManifest(job.Part{Size: 1}, "").Encode())
	return set, err
}

// anyUnder reports whether one of some sorted files lies under a folder.
func anyUnder(files []File, folder string) bool {
	i, _ := slices.BinarySearchFunc(files, folder+"/", func(f File, name string) int { return strings.Compare(f.Name, name) })
	return i < len(files) && strings.HasPrefix(files[i].Name, folder+"/")
}

func search(what string, data []byte) (mesh.ItemID, error) {
	id, err := intake.HashFile(bytes.NewReader(data), bytes.NewReader(data), uint64(len(data)))
	if err != nil {
		return id, fmt.Errorf("%s would go with the job, to anyone who asks for it: %w", what, err)
	}
	return id, nil
}

// CheckModule fails for a module that may not leave the machine. That includes any other file that was given as one by a slip.
func CheckModule(module []byte) error {
	if !bytes.HasPrefix(module, []byte("\x00asm")) {
		return fmt.Errorf("%w: unusable module: the file is no WebAssembly module, and nothing was sent", job.ErrUnrunnable)
	}
	_, err := search("the module", module)
	return err
}

// CheckSendable fails if the files, or a job's arguments and environment, may not leave the machine. A job that runs here needs no such check.
func (s *Files) CheckSendable(texts ...string) error {
	if len(texts) > 0 {
		if _, err := search("an argument", []byte(strings.Join(texts, "\n"))); err != nil {
			return err
		}
	}
	return cmp.Or(s, new(Files)).unsearched
}

func (s *Files) cut(data []byte) {
	for piece := range slices.Chunk(data, job.PartBytes) {
		part := job.PartOf(piece)
		s.parts, s.data[part] = append(s.parts, part), piece
	}
}

// Manifest begins a manifest for a module and these files. Its seed depends on what the files hold, and not on where they come from.
func (s *Files) Manifest(module job.Part, seed string) *job.Manifest {
	s = cmp.Or(s, new(Files))
	return &job.Manifest{
		Module: module, Files: s.files, Parts: s.parts,
		Seed: mesh.Sum("job manifest seed", module.Hash[:], s.digest[:], []byte(seed)),
	}
}

// DatedManifest is Manifest for a job whose files have times, and which sees the empty folders.
// With no file and no seed the job gets the clock and the random bytes that it would have with no manifest, so that a limit or /out changes neither.
func (s *Files) DatedManifest(module job.Part, seed string) *job.Manifest {
	m, start := s.Manifest(module, seed), uint64(year2000)
	if len(s.List()) == 0 {
		start = 0
		if seed == "" {
			m.Seed = module.Hash
		}
	}
	job.StartField.Set(&m.Fields, start)
	if empty := s.EmptyFolders(); len(empty) > 0 {
		job.EmptyFoldersField.Set(&m.Fields, empty)
	}
	return m
}

// EmptyFolders returns the names of those, in order. They must not be changed.
func (s *Files) EmptyFolders() []string { return cmp.Or(s, new(Files)).empty }

// List returns the files, by name. They must not be changed.
func (s *Files) List() []File { return cmp.Or(s, new(Files)).given }

// Items returns the IDs of the stored items.
func (s *Files) Items() (ids []mesh.ItemID) {
	for _, f := range s.Manifest(job.Part{}, "").Items() {
		ids = append(ids, f.Item)
	}
	return ids
}

// Part returns the bytes of a part of these files, or nil.
func (s *Files) Part(p job.Part) []byte { return cmp.Or(s, new(Files)).data[p] }
