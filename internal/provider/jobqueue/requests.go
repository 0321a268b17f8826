package jobqueue

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// requestBytes is the size of an entry: the client's tag, then the job's ID.
const requestBytes = len(job.ClientTag{}) + len(mesh.Hash{})

// A requestLog keeps the job requests that were taken, so that a restart allows no replay. Each
// file is named after the Unix second until which its requests are refused.
// A nil log keeps nothing.
type requestLog struct {
	dir string
	log *slog.Logger
	mu  sync.Mutex // of appends
}

// Remember makes the queue keep its requests in dir, and refuse those that are there. Call it before any other method.
func (t *Queue) Remember(dir string, log *slog.Logger) {
	t.log = &requestLog{dir: dir, log: log}
	t.log.eachFile(func(path string, until int64) error {
		data, err := osfile.ReadFile(path)
		for entry := range slices.Chunk(data[:len(data)-len(data)%requestBytes], requestBytes) {
			client := job.ClientTag(entry)
			t.lineOf(client).taken[mesh.Hash(entry[len(client):])] = until // the first sweep counts them
		}
		return err
	})
}

// add notes a request durably.
func (l *requestLog) add(asked job.Job, until int64) error {
	if l == nil {
		return nil
	}
	f, err := l.open(filepath.Join(l.dir, strconv.FormatInt(until, 10)))
	if err != nil {
		return err
	}
	id := asked.ID()
	if err = l.append(f, slices.Concat(asked.Client[:], id[:])); err == nil {
		err = syncFile(f) // outside the lock, so that requests share the disk's work
	}
	return errors.Join(err, f.Close())
}

// syncFile is replaced in tests, which cannot cut the power.
var syncFile = (*os.File).Sync

// open opens a file for writing, and first creates it durably if there is none.
func (l *requestLog) open(path string) (*os.File, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if f, err := osfile.OpenFile(path, os.O_WRONLY, 0); !fault.IsMissing(err) {
		return f, err
	}
	if err := durable.WriteFile(path); err != nil {
		return nil, err
	}
	return osfile.OpenFile(path, os.O_WRONLY, 0)
}

// append writes an entry over whatever a failed write has left of the one before.
func (l *requestLog) append(f *os.File, entry []byte) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	info, err := f.Stat()
	if err == nil {
		_, err = f.WriteAt(entry, info.Size()-info.Size()%int64(requestBytes))
	}
	return err
}

// expire removes the requests that are too old to be admitted again.
func (l *requestLog) expire(now int64) {
	if l == nil {
		return
	}
	l.eachFile(func(path string, until int64) error {
		if until >= now {
			return nil
		}
		return osfile.Remove(path)
	})
}

func (l *requestLog) eachFile(visit func(path string, until int64) error) {
	files, err := os.ReadDir(l.dir)
	l.warn(fault.IgnoreMissing(err))
	for _, f := range files {
		if until, err := strconv.ParseInt(f.Name(), 10, 64); err == nil {
			l.warn(visit(filepath.Join(l.dir, f.Name()), until))
		}
	}
}

func (l *requestLog) warn(err error) {
	if err != nil {
		l.log.Warn("job requests may be forgotten at a restart", "error", err)
	}
}
