// Package store keeps an auditor's records on disk until their epoch is final.
//
// It is an append-only log in a few segment files. One Commit is one frame and
// one sync, however many records it carries, and survives a crash whole or not
// at all. Whatever has happened to the files, Open returns a prefix of what
// was committed. To the protocol that is an old disk, which it must survive
// anyway; a log with a hole in it would be a state that never existed.
package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// segmentSize is the size past which a new segment is begun. It bounds what
// Open has to write again.
const segmentSize = 4 << 20

// maxSpentBehind is how many spent segments may wait for an older one that is still
// needed. Those few go by themselves with the next verdicts, and cost no copying.
const maxSpentBehind = 4

// Record is one saved fact. It is kept until the floor rises above its epoch.
type Record struct {
	Epoch mesh.Epoch
	Data  []byte
}

// ErrBroken is returned by every Commit after one has failed. A failed sync
// leaves the file's state unknown, and only Open can settle it.
var ErrBroken = errors.New("an earlier write failed")

// Log is an open store. It is not safe for concurrent use.
type Log struct {
	// Warn is told when old segments cannot be deleted. The next Commit tries again.
	Warn func(error)

	dir      string
	segments []segment // oldest first; the last is being written
	file     file
	size     int
	floor    mesh.Epoch
	broken   bool
	marked   bool // lossFile is there
}

type segment struct {
	number uint64
	newest mesh.Epoch
}

// file is the part of *os.File that Commit needs; tests make it fail.
type file interface {
	io.WriteCloser
	Sync() error
}

// Commit appends records and raises the floor, and returns once both are on
// disk. Records of epochs below the floor are never replayed again. A floor
// lower than the current one changes nothing.
func (l *Log) Commit(records []Record, floor mesh.Epoch) error {
	if l.broken {
		return ErrBroken
	}
	if err := l.commit(records, floor); err != nil {
		l.broken = true
		return fmt.Errorf("save records in %s: %w", l.dir, err)
	}
	return nil
}

func (l *Log) commit(records []Record, floor mesh.Epoch) error {
	raised := floor > l.floor
	l.floor = max(l.floor, floor)
	frame, err := encodeFrame(records, l.floor)
	if err != nil {
		return err
	}
	// Starting a segment at each new floor lets the old ones go soon after.
	if raised || l.size >= segmentSize {
		if err := l.begin(l.segments[len(l.segments)-1].number+1, segmentHeader); err != nil {
			return err
		}
	}
	if _, err := l.file.Write(frame); err != nil {
		return err
	}
	if err := l.file.Sync(); err != nil {
		return err
	}
	l.size += len(frame)
	l.segments[len(l.segments)-1].cover(records)
	if l.marked && len(records) > 0 {
		l.unmarkLoss()
	}
	if err := l.prune(); err != nil {
		l.Warn(err)
	}
	return nil
}

// Expire says that no record committed so far is needed once the floor has passed last, whatever its
// own epoch. Open may replay such records until their files have gone, so say it after each Open.
func (l *Log) Expire(last mesh.Epoch) {
	for i := range l.segments {
		l.segments[i].newest = min(l.segments[i].newest, last)
	}
}

func (s *segment) cover(records []Record) {
	for _, r := range records {
		s.newest = max(s.newest, r.Epoch)
	}
}

// begin makes a segment with the given content the one being written. A crash
// leaves the file as it was before or whole.
func (l *Log) begin(number uint64, content []byte) error {
	path := l.path(number)
	if err := durable.WriteFile(path, content); err != nil {
		return err
	}
	next, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	if l.file != nil {
		_ = l.file.Close() // already synced
	}
	l.file, l.size = next, len(content)
	if !slices.ContainsFunc(l.segments, func(s segment) bool { return s.number == number }) {
		l.segments = append(l.segments, segment{number: number})
	}
	return nil
}

// prune deletes the segments whose records are all below the floor. One record that is
// far ahead, as a wrong clock makes them, keeps only its own segment.
func (l *Log) prune() error {
	for {
		var spent []int
		for i, s := range l.segments[:len(l.segments)-1] {
			if s.newest < l.floor {
				spent = append(spent, i)
			}
		}
		if len(spent) == 0 || spent[0] > 0 && len(spent) <= maxSpentBehind {
			return nil
		}
		if err := l.discard(spent[0]); err != nil {
			return err
		}
	}
}

// discard deletes a spent segment. Files go from the front only, so that a gap in
// the numbers always means loss. Those before it therefore each move up by one first.
func (l *Log) discard(i int) error {
	for ; i > 0; i-- {
		from, to := &l.segments[i-1], &l.segments[i]
		data, err := os.ReadFile(l.path(from.number))
		if err != nil {
			return err
		}
		if err := durable.WriteFile(l.path(to.number), data); err != nil {
			return err
		}
		from.newest, to.newest = 0, from.newest
	}
	if err := os.Remove(l.path(l.segments[0].number)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// Without the sync, a power cut could bring this one back but not the next.
	if err := durable.SyncDir(l.dir); err != nil {
		return err
	}
	l.segments = l.segments[1:]
	return nil
}

// Close releases the file. Everything committed is on disk already.
func (l *Log) Close() error { return l.file.Close() }

func (l *Log) path(number uint64) string {
	return filepath.Join(l.dir, fmt.Sprintf(segmentName, number))
}
