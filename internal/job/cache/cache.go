// Package cache keeps the inputs of jobs on disk. An auditor serves its own to other auditors.
//
// An input is a file that grows as its verified bytes arrive. Once it is whole it gets a
// tree file, and is served as a stock provider would serve it. Nothing is synced, since
// all of it can be fetched again: an input is hashed before each use.
package cache

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// Path is where, below an auditor's URL, its inputs are served.
const Path = "/v1/job-inputs"

const (
	// sendRate bounds the bytes a second that all readers get together, so that they leave the auditor its line.
	sendRate = 8 << 20
	// sendPiece is the most that one reader gets before the others have a turn.
	sendPiece = 32 << 10

	treeSuffix    = ".tree"
	partialSuffix = ".part" // of a tree that is being written
)

// Errors that callers act on.
var (
	ErrBusy = errors.New("another task is using the input")
	ErrFull = errors.New("the inputs that are in use fill the cache, which takes at most half of the disk's room")
)

// Cache is safe for concurrent use.
type Cache struct {
	// MinFree is disk space that the cache does not count as free. Set it before any other use.
	MinFree uint64

	dir     string
	limit   func() uint64
	free    func(dir string) (uint64, error)
	sending *rate.Limiter

	mu     sync.Mutex
	inputs map[mesh.ItemID]*stored
	bytes  uint64 // of all inputs, without their trees, which add 0.2%
}

type stored struct {
	bytes   uint64
	used    time.Time
	whole   bool // it has a tree file
	writing bool
	readers int
}

// Open returns the cache in a folder, which is made when it is first needed. It holds at most
// limit() bytes, and never more than it leaves free on the disk, since an auditor with a full disk leaves the mesh.
// Files that it cannot list are left out, and are replaced if they are fetched again.
func Open(dir string, limit func() uint64) *Cache {
	c := &Cache{dir: dir, limit: limit, free: durable.FreeBytes, sending: rate.NewLimiter(sendRate, sendPiece), inputs: map[mesh.ItemID]*stored{}}
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		var id mesh.ItemID
		if info, err := entry.Info(); err == nil && id.UnmarshalText([]byte(entry.Name())) == nil {
			_, noTree := os.Stat(c.path(id) + treeSuffix)
			c.inputs[id] = &stored{bytes: uint64(info.Size()), used: info.ModTime(), whole: noTree == nil}
			c.bytes += uint64(info.Size())
		}
	}
	return c
}

func (c *Cache) path(id mesh.ItemID) string { return filepath.Join(c.dir, id.String()) }

// Fill adds to an input. It calls fetch with the first byte that is missing, and fetch writes
// verified bytes from there on. If that completes the input, Fill returns nil whatever fetch
// does. Otherwise it returns the disk's error or else fetch's, and keeps what was written.
func (c *Cache) Fill(id mesh.ItemID, size uint64, fetch func(w io.Writer, offset uint64) error) error {
	s, err := c.beginWriting(id)
	if s == nil {
		return err
	}
	defer c.update(func() { s.writing = false })
	if err := os.MkdirAll(c.dir, 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(c.path(id), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	offset, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	w := &appender{cache: c, stored: s, file: file, at: uint64(offset)}
	if w.at < size {
		if err := fetch(w, w.at); w.err != nil {
			return w.err
		} else if w.at < size {
			return errors.Join(err, io.ErrUnexpectedEOF)
		}
	}
	if err := c.writeTree(id, size, file); err != nil {
		c.update(func() { c.remove(id) })
		return err
	}
	c.update(func() { s.whole = true })
	return nil
}

// beginWriting returns nil, and no error, for an input that is whole.
func (c *Cache) beginWriting(id mesh.ItemID) (*stored, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.inputs[id] == nil {
		c.inputs[id] = new(stored)
	}
	s := c.inputs[id]
	s.used = time.Now()
	switch {
	case s.whole:
		return nil, nil
	case s.writing:
		return nil, ErrBusy
	}
	s.writing = true
	return s, nil
}

func (c *Cache) update(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
}

// appender writes to an input, within the cache's limit.
type appender struct {
	cache  *Cache
	stored *stored
	file   *os.File
	at     uint64
	err    error
}

func (a *appender) Write(p []byte) (n int, err error) {
	if a.err = a.cache.grow(a.stored, uint64(len(p))); a.err == nil {
		n, a.err = a.file.Write(p)
		a.at += uint64(n)
		a.cache.update(func() { a.stored.bytes, a.cache.bytes = a.at, a.cache.bytes-a.stored.bytes+a.at })
	}
	return n, a.err
}

// grow counts more bytes of an input, if there is room for them.
func (c *Cache) grow(s *stored, more uint64) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.makeRoom(more) {
		return ErrFull
	}
	s.bytes, s.used, c.bytes = s.bytes+more, time.Now(), c.bytes+more
	return nil
}

// makeRoom deletes the least recently used of the inputs that are not in use, until more bytes fit. The caller holds the lock.
func (c *Cache) makeRoom(more uint64) bool {
	limit := c.limit()
	if free, err := c.free(c.dir); err == nil {
		limit = min(limit, (max(c.bytes+free, c.MinFree)-c.MinFree)/2)
	}
	for c.bytes+more > limit {
		idle := c.idle()
		if len(idle) == 0 {
			return false
		}
		c.remove(slices.MinFunc(idle, func(a, b mesh.ItemID) int { return c.inputs[a].used.Compare(c.inputs[b].used) }))
	}
	return true
}

func (c *Cache) idle() (ids []mesh.ItemID) {
	for id, s := range c.inputs {
		if !s.writing && s.readers == 0 {
			ids = append(ids, id)
		}
	}
	return ids
}

// remove deletes an input. The caller holds the lock. A file that stays is found again at the next start.
func (c *Cache) remove(id mesh.ItemID) {
	if s := c.inputs[id]; s != nil {
		c.bytes -= s.bytes
		delete(c.inputs, id)
	}
	for _, suffix := range []string{treeSuffix, partialSuffix, ""} {
		_ = os.Remove(c.path(id) + suffix)
	}
}

// Expire deletes the inputs that this auditor has not used since the given time, and those for which the disk no longer has room.
func (c *Cache) Expire(since time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, id := range c.idle() {
		if c.inputs[id].used.Before(since) {
			c.remove(id)
		}
	}
	c.makeRoom(0)
}

// writeTree checks a whole input, and puts its tree file in place.
func (c *Cache) writeTree(id mesh.ItemID, size uint64, file *os.File) error {
	tree, err := os.Create(c.path(id) + partialSuffix)
	if err != nil {
		return err
	}
	if err := errors.Join(check(file, id, size, tree), tree.Close()); err != nil {
		return err
	}
	return os.Rename(tree.Name(), c.path(id)+treeSuffix)
}

func check(file *os.File, id mesh.ItemID, size uint64, tree io.WriterAt) error {
	found, err := content.Hash(bufio.NewReader(io.NewSectionReader(file, 0, int64(size))), size, tree)
	if err == nil && found != id {
		return fmt.Errorf("%s: %w", file.Name(), content.ErrMismatch)
	}
	return err
}

// Has reports whether an input is whole, and marks it as used.
func (c *Cache) Has(id mesh.ItemID) bool {
	s := c.beginReading(id)
	if s != nil {
		c.update(func() { s.readers-- })
	}
	return s != nil
}

// Checked opens a whole input, which stays until release is called. It checks it against its ID, and deletes one that is damaged.
func (c *Cache) Checked(id mesh.ItemID, size uint64) (_ io.ReaderAt, release func(), _ error) {
	s := c.beginReading(id)
	if s == nil {
		return nil, nil, fs.ErrNotExist
	}
	file, err := os.Open(c.path(id))
	release = func() {
		_ = file.Close() // it was only read, and may be nil
		c.update(func() { s.readers-- })
	}
	if err == nil {
		err = check(file, id, size, nil)
	}
	if err != nil {
		release()
		c.Remove(id)
		return nil, nil, err
	}
	return file, release, nil
}

// beginReading returns nil unless an input is whole.
func (c *Cache) beginReading(id mesh.ItemID) *stored {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.inputs[id]
	if s == nil || !s.whole {
		return nil
	}
	s.readers, s.used = s.readers+1, time.Now()
	return s
}

// Item opens a whole input with its tree file, for a reader that verifies what it reads. It stays until release is called.
func (c *Cache) Item(id mesh.ItemID, size uint64) (item content.Item, release func(), err error) {
	s := c.beginReading(id)
	if s == nil {
		return item, nil, fs.ErrNotExist
	}
	if s.bytes != size { // which no longer changes
		c.update(func() { s.readers-- })
		return item, nil, fs.ErrNotExist
	}
	data, errData := os.Open(c.path(id))
	tree, errTree := os.Open(c.path(id) + treeSuffix)
	release = func() {
		_, _ = data.Close(), tree.Close() // they were only read, and may be nil
		c.update(func() { s.readers-- })
	}
	if err := errors.Join(errData, errTree); err != nil {
		release()
		c.Remove(id)
		return item, nil, err
	}
	return content.Item{Size: size, Data: data, Tree: tree}, release, nil
}

// Remove deletes a whole input that is damaged.
func (c *Cache) Remove(id mesh.ItemID) {
	c.update(func() {
		if s := c.inputs[id]; s != nil && s.whole { // or it has been removed, and is being fetched again
			c.remove(id)
		}
	})
}

// RemoveWhere deletes the inputs that pass a test, but for those that are being written. Whoever has one open can read on.
func (c *Cache) RemoveWhere(test func(mesh.ItemID) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for id, s := range c.inputs {
		if !s.writing && test(id) {
			c.remove(id)
		}
	}
}

// ServeHTTP serves the inputs that are whole, and their trees, below Path. Being read
// does not keep an input here, or strangers could choose what the cache drops.
func (c *Cache) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Cache-Control", "no-store")
	file, err := c.openServed(strings.TrimPrefix(r.URL.Path, Path+"/"))
	if err != nil {
		http.NotFound(w, r)
		return
	}
	defer file.Close()
	w.Header().Set("Content-Type", "application/octet-stream")
	http.ServeContent(c.Paced(w, r), r, "", time.Time{}, file)
}

func (c *Cache) openServed(name string) (*os.File, error) {
	var id mesh.ItemID
	if err := id.UnmarshalText([]byte(filepath.Base(name))); err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.inputs[id]; s != nil && s.whole {
		switch name {
		case content.ItemPath(id):
			return os.Open(c.path(id))
		case content.TreePath(id):
			return os.Open(c.path(id) + treeSuffix)
		}
	}
	return nil, fs.ErrNotExist
}

// Paced returns a writer for an answer that is to share the rate at which inputs are served.
func (c *Cache) Paced(w http.ResponseWriter, r *http.Request) http.ResponseWriter {
	return pacedWriter{w, r, c.sending}
}

// pacedWriter keeps an answer within a rate that it shares with others.
type pacedWriter struct {
	http.ResponseWriter
	request *http.Request
	limiter *rate.Limiter
}

func (w pacedWriter) Write(p []byte) (written int, err error) {
	for piece := range slices.Chunk(p, sendPiece) {
		if err := w.limiter.WaitN(w.request.Context(), len(piece)); err != nil {
			return written, err
		}
		n, err := w.ResponseWriter.Write(piece)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}
