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
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// requestBytes is the size of an entry: the client's tag, then the job's ID.
const requestBytes = len(job.ClientTag{}) + len(mesh.Hash{})

// A requestLog keeps the job requests that were taken, so that a restart allows no replay. Each
// file is named after the Unix second until which its requests are refused. Nothing is synced,
// and a failure stops no job: a request that is forgotten can only be run once more.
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

// add notes a request, over whatever a failed write has left of the one before.
func (l *requestLog) add(asked job.Job, until int64) {
	if l == nil {
		return
	}
	id := asked.ID()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.warn(l.append(strconv.FormatInt(until, 10), slices.Concat(asked.Client[:], id[:])))
}

func (l *requestLog) append(name string, entry []byte) error {
	if err := os.MkdirAll(l.dir, 0o700); err != nil {
		return err
	}
	f, err := osfile.OpenFile(filepath.Join(l.dir, name), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	info, err := f.Stat()
	if err == nil {
		_, err = f.WriteAt(entry, info.Size()-info.Size()%int64(requestBytes))
	}
	return errors.Join(err, f.Close())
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
