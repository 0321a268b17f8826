// Package stamp stores a replica.Stamp, and tells whether its folder is the one that the auditor last wrote.
package stamp

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/auditmesh/auditmesh/internal/agree/replica"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/original"
)

const formatVersion = 1

// File is the stamp of one auditor.
type File struct {
	Mesh mesh.Hash
	Path string
	// Trace is the path of an empty file among the records, which says that they have had a stamp.
	// A backup that left the stamp out is then not taken for the folder of a release that wrote none.
	Trace string
	// Canary is the path of a file that every release without stamps deletes when it starts. Those leave the stamp
	// as it is while they sign, so a restore may skip it. It has to bring this file back, and that shows as a copy.
	Canary string
}

// Save replaces the stamp.
func (f File) Save(s replica.Stamp) error {
	var w wire.Writer
	w.Uint(formatVersion)
	w.Fixed(f.Mesh[:])
	w.Uint(uint64(s.Final))
	w.Uint(uint64(s.Signed))
	w.Fixed(s.Root[:])
	w.Uint(uint64(s.MarkedTo))
	w.Bool(s.Empty)
	w.Fixed(s.Seatless[:])
	if err := original.Write(f.Path, w.Buf); err != nil {
		return err
	}
	if err := durable.Ensure(f.Trace, nil); err != nil {
		return err
	}
	if _, state, err := original.Read(f.Canary); err == nil && (state == original.Same || state == original.Undated) {
		return nil
	}
	return original.Write(f.Canary, nil)
}

// LeaveTrace makes every later Load take an absent stamp for a lost one.
func (f File) LeaveTrace() error {
	if err := durable.MkdirAll(filepath.Dir(f.Trace)); err != nil {
		return err
	}
	return durable.Ensure(f.Trace, nil)
}

// Load returns the stamp, which is zero if it is absent or damaged. It writes nothing.
func (f File) Load() (replica.Stamp, replica.Custody, error) {
	data, state, err := original.Read(f.Path)
	if err != nil || state == original.Damaged {
		return replica.Stamp{}, replica.Copied, err
	} else if state == original.Absent {
		return f.absent()
	}
	var s replica.Stamp
	var meshID mesh.Hash
	r := wire.NewReader(f.Path, data)
	r.Version(formatVersion)
	r.Fixed(meshID[:])
	s.Final, s.Signed = mesh.Epoch(r.Uint()), mesh.Epoch(r.Uint())
	r.Fixed(s.Root[:])
	s.MarkedTo, s.Empty = mesh.Epoch(r.Uint()), r.Bool()
	r.Fixed(s.Seatless[:])
	switch err := r.Close(); {
	case err != nil:
		return replica.Stamp{}, replica.Copied, err
	case meshID != f.Mesh:
		return f.absent()
	case state == original.Copy:
		return s, replica.Copied, nil
	case state == original.Undated:
		return s, replica.Unknown, nil
	}
	if _, state, err := original.Read(f.Canary); err != nil || state == original.Copy {
		return s, replica.Copied, err
	}
	return s, replica.Kept, nil
}

func (f File) absent() (replica.Stamp, replica.Custody, error) {
	_, err := os.Stat(f.Trace)
	if errors.Is(err, fs.ErrNotExist) {
		return replica.Stamp{}, replica.Unknown, nil
	}
	return replica.Stamp{}, replica.Copied, err
}
