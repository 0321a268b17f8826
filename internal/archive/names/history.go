package names

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// The history is a tree with a record for each snapshot that a head descends from. It has a key with the value
// present for each other source of names that was taken in, so that none is taken in twice.

// A Snapshot is the names as one command left them.
type Snapshot struct {
	Number  uint64    `json:"number"`
	Time    time.Time `json:"time"`
	Command string    `json:"command"`

	key   string
	paths nametree.Ref
}

func (s Snapshot) isDrop() bool { return strings.HasPrefix(s.Command, "drop ") }

// dropPrefix comes before the key of each drop that was replayed from another history, whose own record stays behind.
var dropPrefix = historyKey(0, []byte("a drop that another folder of the archive made"))

// drops returns the keys of the snapshots that drops made, in this history or in one that it has joined.
func (v View) drops() (map[string]bool, error) {
	isDrop := map[string]bool{}
	errJoined := v.history.ScanPrefix(dropPrefix, func(key string, _ []byte) error {
		isDrop[key[len(dropPrefix):]] = true
		return nil
	})
	return isDrop, cmp.Or(errJoined, eachSnapshot(v.history, "", func(s Snapshot) error {
		isDrop[s.key] = s.isDrop()
		return nil
	}))
}

// historyKey tells apart the snapshots that two folders have made with one number. A manifest has the number 0.
func historyKey(number uint64, stamp []byte) string {
	return string(append(binary.BigEndian.AppendUint64(nil, number), stamp...))
}

func (h *head) key() string { return historyKey(h.number, h.stamp[:]) }

func (s Snapshot) encode() []byte {
	var w wire.Writer
	w.Uint(uint64(s.Time.Unix()))
	w.Bytes([]byte(s.Command))
	s.paths.Encode(&w)
	return w.Buf
}

func decodeSnapshot(key string, record []byte) (Snapshot, error) {
	r := wire.NewReader("record of a snapshot", record)
	s := Snapshot{Number: binary.BigEndian.Uint64([]byte(key)), key: key}
	s.Time, s.Command, s.paths = time.Unix(int64(r.Uint()), 0).UTC(), string(r.Bytes(len(record))), nametree.DecodeRef(r)
	return s, r.Close()
}

// eachSnapshot visits the snapshots of a history whose keys have a prefix, oldest first.
func eachSnapshot(history nametree.Tree, prefix string, visit func(Snapshot) error) error {
	return history.ScanPrefix(prefix, func(key string, record []byte) error {
		if bytes.Equal(record, present) {
			return nil
		}
		s, err := decodeSnapshot(key, record)
		if err != nil {
			return err
		}
		return visit(s)
	})
}

// Snapshots visits every snapshot, oldest first.
func Snapshots(a *archive.Archive, visit func(Snapshot) error) error {
	return withReadable(a, func(s *state) error { return eachSnapshot(s.paths.At(s.current.history), "", visit) })
}

func (s *state) snapshot(number uint64) (found Snapshot, err error) {
	err = eachSnapshot(s.paths.At(s.current.history), historyKey(number, nil), func(s Snapshot) error { found = s; return nil })
	if err == nil && found.Number == 0 {
		err = fmt.Errorf("there is no snapshot %d; 'auditmesh archive snapshots' lists them", number)
	}
	return found, err
}

// SnapshotAt returns the last snapshot that was made no later than a time. It fails if one before that
// claims a later time, since either clock may have been the wrong one. A time that is still to come claims nothing.
// It also fails if the snapshot of that time may have been lost.
func SnapshotAt(a *archive.Archive, at time.Time) (found Snapshot, err error) {
	var firstLater, next Snapshot
	err = Snapshots(a, func(s Snapshot) error {
		if next.Number <= found.Number {
			next = s
		}
		if !s.Time.After(at) {
			found = s
		} else if firstLater.Number == 0 && !s.Time.After(a.Now()) {
			firstLater = s
		}
		return nil
	})
	if err == nil && firstLater.Number != 0 && firstLater.Number < found.Number {
		return found, fmt.Errorf("snapshot %d is dated %s, and the earlier snapshot %d %s, so a clock was wrong; give a number from 'auditmesh archive snapshots'",
			found.Number, found.Time.Format(time.RFC3339), firstLater.Number, firstLater.Time.Format(time.RFC3339))
	}
	if err == nil && found.Number == 0 {
		err = fmt.Errorf("no snapshot was made by %s; 'auditmesh archive snapshots' lists them", at.Format(time.RFC3339))
	}
	if err != nil {
		return found, err
	}
	return found, withReadable(a, func(s *state) error {
		skips, err := skipsAfter(s.paths.At(s.current.history), found.Number)
		if err == nil && (skips || next.Number > found.Number+1) {
			err = fmt.Errorf("the snapshots after number %d were lost, and one may be of that time; give that number to go by the last before them", found.Number)
		}
		return err
	})
}
