package gateway

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/time/rate"

	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

const (
	tableName = "served-1"
	// The file has up to 64 MiB, which is room for 1.4 million records.
	pageCount, pageBytes = 1 << 14, 4 << 10
	// A slot is part of a key's hash, and then a record. A free one is zero.
	tagBytes, slotBytes = 8, 48
)

// A record is what the gateway remembers under one key. It is zero if there is none.
type record struct {
	At      int64  // in Unix seconds
	Last    int64  // a second time, whose meaning depends on the key
	Version uint64 // the start of a file's ID
	Size    uint64 // of that file
	Count   uint64 // its meaning depends on the key
}

// A table is a hash table of records in a sparse file, which gateways may share. A full page
// forgets its oldest record. Pages that cannot be written are kept in memory.
type table struct {
	path   string // empty if there is no file
	log    *slog.Logger
	seldom rate.Sometimes

	mu        sync.Mutex
	unwritten map[int64]draft // by offset
	unread    atomic.Uint64   // counts the pages that could not be read, whose edits were dropped
}

// A draft is a page that could not be written, with what the file had in its place.
type draft struct{ base, page []byte }

func newTable(dir string, log *slog.Logger) *table {
	t := &table{log: log, seldom: rate.Sometimes{Interval: time.Hour}, unwritten: map[int64]draft{}}
	if dir != "" {
		t.path = filepath.Join(dir, tableName)
	}
	return t
}

// update lets edit change the record under a key, and returns the result.
// The change outlives the process at once, and a power cut after sync.
func (t *table) update(key []string, edit func(*record)) (r record) {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q", key))
	tag, offset := sum[:tagBytes], int64(binary.BigEndian.Uint32(sum[tagBytes:])%pageCount)*pageBytes
	t.editPage(offset, func(page []byte) (changed bool) {
		slot, found := findSlot(page, tag)
		if found {
			_, _ = binary.Decode(slot[tagBytes:], binary.BigEndian, &r) // the slot is long enough
		}
		before := r
		if edit(&r); r == before {
			return false
		}
		copy(slot, tag)
		_, _ = binary.Encode(slot[tagBytes:], binary.BigEndian, r) // the slot is long enough
		return true
	})
	return r
}

func (t *table) get(key []string) record { return t.update(key, func(*record) {}) }

// findSlot returns the slot with a tag, or else the one with the oldest record.
func findSlot(page, tag []byte) (_ []byte, found bool) {
	oldest, wanted := page[:slotBytes], binary.BigEndian.Uint64(tag)
	for slot := range slices.Chunk(page[:pageBytes/slotBytes*slotBytes], slotBytes) {
		if binary.BigEndian.Uint64(slot) == wanted {
			return slot, true
		} else if binary.BigEndian.Uint64(slot[tagBytes:]) < binary.BigEndian.Uint64(oldest[tagBytes:]) {
			oldest = slot
		}
	}
	return oldest, false
}

func (t *table) editPage(offset int64, edit func(page []byte) (changed bool)) (saved bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	file, release, err := t.open()
	defer release()
	stored := make([]byte, pageBytes)
	if err == nil {
		if _, err = file.ReadAt(stored, offset); errors.Is(err, io.EOF) {
			err = nil
		}
	}
	d, unwritten := t.unwritten[offset]
	if !unwritten || err == nil && !bytes.Equal(stored, d.base) { // what another gateway has written since stands
		delete(t.unwritten, offset)
		d, unwritten = draft{stored, slices.Clone(stored)}, false
	}
	changed := edit(d.page)
	if absent := errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR); !unwritten && err != nil && !absent {
		t.unread.Add(1) // to keep this page would erase the real one
		t.warn(err)
		return false
	}
	if !changed && !unwritten {
		return true
	}
	if err == nil {
		_, err = file.WriteAt(d.page, offset)
	}
	if delete(t.unwritten, offset); err != nil {
		t.unwritten[offset] = d
		t.warn(err)
	}
	return err == nil
}

// flush writes the pages that only memory has. It reports false if a restart would lose any.
func (t *table) flush() (saved bool) {
	if t.path == "" {
		return true
	}
	t.mu.Lock()
	offsets := slices.Collect(maps.Keys(t.unwritten))
	t.mu.Unlock()
	for _, offset := range offsets {
		if !t.editPage(offset, func([]byte) bool { return false }) {
			return false
		}
	}
	return true
}

// open returns the file, locked against other gateways. Call release even after an error.
func (t *table) open() (_ *os.File, release func(), err error) {
	if t.path == "" {
		return nil, func() {}, fs.ErrNotExist
	}
	lock := flock.New(t.path + ".lock")
	if err = lock.Lock(); errors.Is(err, fs.ErrNotExist) {
		err = cmp.Or(durable.MkdirAll(filepath.Dir(t.path)), lock.Lock())
	}
	if err != nil {
		return nil, func() {}, err
	}
	file, err := osfile.OpenFile(t.path, os.O_RDWR|os.O_CREATE, 0o600)
	return file, func() { _, _ = file.Close(), lock.Unlock() }, err // a failed write has been reported
}

func (t *table) sync() {
	file, err := osfile.OpenFile(t.path, os.O_RDWR, 0)
	if err == nil {
		err = cmp.Or(file.Sync(), file.Close())
	}
	t.warn(err)
}

func (t *table) warn(err error) {
	if err != nil && t.path != "" {
		t.seldom.Do(func() { t.log.Warn("cannot record which versions were served, so only memory has that", "error", err) })
	}
}
