package auditor

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"github.com/auditmesh/auditmesh/internal/challenge/carry"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// recordsDir holds the job records that were accepted, until no verdict can count them.
const recordsDir = "jobs"

// takeRecord accepts the record of a job. Its rank is this auditor's place
// among those that the client tells: 0 carries it at once, the rest as a fallback.
// The client hears yes only once the record has room in a batch and is on disk.
func (n *node) takeRecord(w http.ResponseWriter, r *http.Request) {
	rank, err := strconv.ParseUint(cmp.Or(r.URL.Query().Get("rank"), "0"), 10, 8)
	if err != nil || rank > maxRank {
		answer(w, http.StatusBadRequest, fmt.Sprintf("rank must be a number from 0 to %d", maxRank))
		return
	}
	data, ok := readUpload(w, r, job.MaxRecordBytes)
	if !ok {
		return
	}
	record, err := job.DecodeRecord(data)
	if err != nil {
		answer(w, http.StatusBadRequest, err.Error())
		return
	}
	var signature keys.Signature
	if signature.UnmarshalText([]byte(r.URL.Query().Get("signature"))) != nil {
		answer(w, http.StatusBadRequest, "signature must be the client's signature on its choice of this auditor and rank, in hex")
		return
	}
	latest := n.latest.Load()
	// A later charter could lack the record's client or this auditor, and the record would never be paid.
	if record.Due > latest.charters().LastFixed() {
		busy(w, fmt.Sprint("no verdict here has fixed the charter of epoch ", record.Due))
		return
	}
	charter := latest.charterFor(record.Due)
	if !record.VerifyClient(n.mesh, job.ClientsOf(charter)) {
		answer(w, http.StatusUnprocessableEntity, "no authorized client has countersigned the job record")
		return
	}
	seat := slices.IndexFunc(charter.Roster, n.isSelf)
	if seat < 0 {
		busy(w, fmt.Sprint("this auditor is not on the roster of epoch ", record.Due))
		return
	}
	if !(job.Witness{Auditor: charter.Roster[seat].ID, Rank: int(rank)}).Verify(n.mesh, job.ClientsOf(charter), &record, signature) {
		answer(w, http.StatusUnprocessableEntity, "the client has not chosen this auditor for the job record, at this rank")
		return
	}
	switch err := n.records.Accept(record, int(rank), charter, n.seams.Now()); {
	case errors.Is(err, carry.ErrFull):
		answer(w, http.StatusTooManyRequests, err.Error())
	case err != nil:
		answer(w, http.StatusUnprocessableEntity, err.Error())
	case n.recordFiles.add(record, latest.table.Epoch) != nil:
		n.metrics.diskFailures.Inc()
		busy(w, "this auditor cannot store the job record")
	case n.modules.touch(record.Module):
		w.WriteHeader(http.StatusNoContent)
	default: // the client is to send the module
		n.modules.invite(record.Module)
		w.WriteHeader(http.StatusAccepted)
	}
}

// charterFor returns the charter of an epoch after h's, or the newest known.
func (h *held) charterFor(e mesh.Epoch) *mesh.Charter { return h.charters().For(e) }

func (h *held) charters() *mesh.Charters {
	return &mesh.Charters{Epoch: h.table.Epoch, Next: h.next, After: h.after}
}

// restoreRecords takes up the records that were accepted before this start. Those that
// a verdict has counted go again when auditing learns of it, which is before its first batch.
func (n *node) restoreRecords() {
	latest := n.latest.Load()
	err := n.recordFiles.read(latest.table.Epoch, func(record job.Record) {
		charter := latest.charterFor(record.Due)
		// A forged record, which a torn write could make, would void the later ones.
		if batch.LastEpoch(charter, &record) > latest.table.Epoch && record.VerifyClient(n.mesh, job.ClientsOf(charter)) {
			n.records.Restore(record, charter, n.seams.Now())
		}
	})
	if err != nil {
		n.log.Warn("job records that were accepted before this start rest on their other witnesses", "error", err)
	}
}

// recordFiles appends records to a file for each due epoch. A file is never
// appended to after a failure or a restart, so all that was acknowledged lies
// before any hole in it. The zero value needs only dir.
type recordFiles struct {
	dir string
	// sync replaces (*os.File).Sync in tests.
	sync func(*os.File) error

	mu   sync.Mutex
	open map[mesh.Epoch]*recordFile
	// places says where each record was written, so that one that is sent again is stored once.
	places map[mesh.Epoch]map[mesh.Hash]recordPlace
}

// A recordFile counts its records. The recordFiles' lock guards all but syncing.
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

// add returns once a record is on disk. final is the latest verdict's epoch.
func (f *recordFiles) add(record job.Record, final mesh.Epoch) error {
	place, err := f.write(record, final)
	if err != nil {
		return err
	}
	return f.await(place)
}

// await syncs up to a place. Records that arrive during a sync share the next one, and its result.
func (f *recordFiles) await(place recordPlace) error {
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
func (f *recordFiles) write(record job.Record, final mesh.Epoch) (recordPlace, error) {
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

func (f *recordFiles) file(due, final mesh.Epoch) (*recordFile, error) {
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
	if err := durable.MkdirAll(f.dir); err != nil {
		return nil, err
	}
	_, _ = f.sweep(final) // A file that stays costs only space, and the next start warns of it.
	created, err := os.CreateTemp(f.dir, fmt.Sprint(due, "-*"))
	if err != nil {
		return nil, err
	}
	file := &recordFile{File: created}
	if err := durable.SyncDir(f.dir); err != nil {
		file.giveUp(err)
		return nil, err
	}
	if f.open[due] = file; f.places[due] == nil {
		f.places[due] = map[mesh.Hash]recordPlace{}
	}
	return file, nil
}

// sweep deletes the files whose records can count in no epoch after final, and returns the paths of the rest.
func (f *recordFiles) sweep(final mesh.Epoch) (kept []string, err error) {
	entries, err := os.ReadDir(f.dir)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		var due mesh.Epoch
		path := filepath.Join(f.dir, entry.Name())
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

// read visits the records that may count after epoch final.
func (f *recordFiles) read(final mesh.Epoch, visit func(job.Record)) error {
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
