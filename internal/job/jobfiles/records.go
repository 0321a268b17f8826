// Package jobfiles keeps the job records that an auditor has accepted, and their modules, on its disk.
package jobfiles

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// Records appends records to a file for each due epoch. A file is never
// appended to after a failure or a restart, so all that was acknowledged lies
// before any hole in it. The zero value needs only Dir.
type Records struct {
	Dir string
	// sync replaces (*os.File).Sync in tests.
	sync func(*os.File) error

	mu   sync.Mutex
	open map[mesh.Epoch]*recordFile
	// places says where each record was written, so that one that is sent again is stored once.
	places map[mesh.Epoch]map[mesh.Hash]recordPlace
}

// A recordFile counts its records. The Records' lock guards all but syncing.
type recordFile struct {
	*os.File
	written, synced int
	// failed is why nothing after synced will ever be known to be on disk.
	failed error
	// syncing makes syncs take turns, since the system reports a lost write to only one of them.
	syncing sync.Mutex
}

// recordPlace is a file, and how many of its records must be synced.
type recordPlace struct {
	file  *recordFile
	count int
}

// Add returns once a record is on disk. final is the latest verdict's epoch.
func (f *Records) Add(record job.Record, final mesh.Epoch) error {
	place, err := f.write(record, final)
	if err != nil {
		return err
	}
	return f.await(place)
}

// await syncs up to a place. Records that arrive during a sync share the next one, and its result.
func (f *Records) await(place recordPlace) error {
	file := place.file
	file.syncing.Lock()
	defer file.syncing.Unlock()
	f.mu.Lock()
	defer f.mu.Unlock()
	if file.synced < place.count && file.failed == nil {
		written, sync := file.written, f.sync
		if sync == nil {
			sync = (*os.File).Sync
		}
		f.mu.Unlock()
		err := sync(file.File)
		if f.mu.Lock(); err != nil {
			file.giveUp(err)
		} else if file.failed == nil {
			file.synced = written
		}
	}
	if file.synced < place.count {
		return file.failed
	}
	return nil
}

// write appends a record, unless it is on disk or on its way there.
func (f *Records) write(record job.Record, final mesh.Epoch) (recordPlace, error) {
	id := record.ID()
	f.mu.Lock()
	defer f.mu.Unlock()
	if old, ok := f.places[record.Due][id]; ok && (old.file.failed == nil || old.count <= old.file.synced) {
		return old, nil
	}
	file, err := f.file(record.Due, final)
	if err != nil {
		return recordPlace{}, err
	}
	var w wire.Writer
	w.Bytes(record.Encode())
	if _, err := file.Write(w.Buf); err != nil {
		file.giveUp(err)
		return recordPlace{}, err
	}
	file.written++
	f.places[record.Due][id] = recordPlace{file, file.written}
	return f.places[record.Due][id], nil
}

// giveUp ends the use of a file. One that has nothing acknowledged is deleted, so
// that a failing disk does not gain a file for each request.
func (file *recordFile) giveUp(cause error) {
	if file.failed != nil {
		return
	}
	file.failed = cause
	_ = file.Close() // what matters was synced
	if file.synced == 0 {
		_ = os.Remove(file.Name()) // or else sweep will
	}
}

func (f *Records) file(due, final mesh.Epoch) (*recordFile, error) {
	if file := f.open[due]; file != nil && file.failed == nil {
		return file, nil
	}
	if f.open == nil {
		f.open, f.places = map[mesh.Epoch]*recordFile{}, map[mesh.Epoch]map[mesh.Hash]recordPlace{}
	}
	for e, file := range f.open {
		if e <= final {
			file.giveUp(os.ErrClosed)
			delete(f.open, e)
			delete(f.places, e)
		}
	}
	if err := durable.MkdirAll(f.Dir); err != nil {
		return nil, err
	}
	_, _ = f.sweep(final) // A file that stays costs only space, and the next start warns of it.
	created, err := os.CreateTemp(f.Dir, fmt.Sprint(due, "-*"))
	if err != nil {
		return nil, err
	}
	file := &recordFile{File: created}
	if err := durable.SyncDir(f.Dir); err != nil {
		file.giveUp(err)
		return nil, err
	}
	if f.open[due] = file; f.places[due] == nil {
		f.places[due] = map[mesh.Hash]recordPlace{}
	}
	return file, nil
}

// sweep deletes the files whose records can count in no epoch after final, and returns the paths of the rest.
func (f *Records) sweep(final mesh.Epoch) (kept []string, err error) {
	entries, err := os.ReadDir(f.Dir)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		var due mesh.Epoch
		path := filepath.Join(f.Dir, entry.Name())
		if _, notOurs := fmt.Sscanf(entry.Name(), "%d-", &due); notOurs != nil {
			continue
		} else if due+job.CountedWithin <= final {
			err = errors.Join(err, os.Remove(path))
		} else {
			kept = append(kept, path)
		}
	}
	return kept, err
}

// Read visits the records that may count after epoch final.
func (f *Records) Read(final mesh.Epoch, visit func(job.Record)) error {
	paths, err := f.sweep(final)
	for _, path := range paths {
		data, unread := os.ReadFile(path)
		err = errors.Join(err, unread)
		for r := wire.NewReader("job records", data); ; {
			record, ended := job.DecodeRecord(r.Bytes(job.MaxRecordBytes))
			if ended != nil {
				break
			}
			visit(record)
		}
	}
	return err
}
