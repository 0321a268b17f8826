package jobkeep

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// Records has a file for each countersigned record, named by its job's ID. It is safe for concurrent use.
type Records struct{ Dir string }

func (r Records) path(id mesh.Hash) string { return filepath.Join(r.Dir, id.String()) }

// Keep returns once a record is on disk. The caller has checked both of its signatures.
func (r Records) Keep(rec job.Record) error { return durable.Ensure(r.path(rec.ID()), rec.Encode()) }

// All returns the records. It deletes the files that hold none, and names them in an error beside the others.
func (r Records) All() (records []job.Record, err error) {
	entries, err := listFolder(r.Dir)
	for _, entry := range entries {
		var id mesh.Hash
		if id.UnmarshalText([]byte(entry.Name())) != nil {
			continue
		}
		data, unread := osfile.ReadFile(r.path(id))
		if unread != nil {
			err = errors.Join(err, unread)
			continue
		}
		rec, damaged := job.DecodeRecord(data)
		if damaged != nil || rec.ID() != id {
			err = errors.Join(err, fmt.Errorf("%s is damaged", r.path(id)), r.Forget(id))
			continue
		}
		records = append(records, rec)
	}
	return records, err
}

// Forget deletes a job's record.
func (r Records) Forget(id mesh.Hash) error { return osfile.Remove(r.path(id)) }
