package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// asideDir holds the files of the latest damage, for the operator to look at.
const asideDir = "damaged"

// lossFile is there from before damage is set aside until records have been committed after that.
const lossFile = "loss"

// Replay is what Open found.
type Replay struct {
	// Records are those at or above Floor, in the order of their commits.
	Records []Record
	Floor   mesh.Epoch
	// Damage is not nil if committed records may be missing from the end. It
	// names the file and the cause. Every Open reports it until records have been
	// committed, so the first of those must note whatever is to be remembered.
	Damage error
	// Salvaged are the intact records behind the damage. Others before them are
	// missing, so only those that prove themselves are of use.
	Salvaged []Record
}

// Open reads the store in dir, creating it if need be. It fails unless it can
// write and sync, so it is also the test of whether a bad disk has recovered.
//
// Damage is not a failure: the damaged file and all later ones are set aside,
// and the log continues from the last intact commit.
func Open(dir string) (*Log, Replay, error) {
	return OpenKeeping(dir, func(data []byte) []byte { return data })
}

// OpenKeeping is Open with the data of each record replaced, as its file is read, by what keep returns. Nil leaves the record out.
func OpenKeeping(dir string, keep func([]byte) []byte) (*Log, Replay, error) {
	l := &Log{dir: dir, Warn: func(error) {}}
	replay, err := l.open(keep)
	if err != nil {
		return nil, Replay{}, fmt.Errorf("open records in %s: %w", dir, err)
	}
	return l, replay, nil
}

func (l *Log) open(keep func([]byte) []byte) (Replay, error) {
	if err := durable.MkdirAll(l.dir); err != nil {
		return Replay{}, err
	}
	numbers, err := l.list()
	if err != nil {
		return Replay{}, err
	}
	replay, tail, suspect, err := l.read(numbers, keep)
	if err != nil {
		return Replay{}, err
	}
	if len(l.segments) == 0 {
		l.segments = []segment{{number: 1}}
	}
	last := l.segments[len(l.segments)-1].number
	if replay.Salvaged, err = l.salvage(suspect, last, len(tail), keep); err != nil {
		return Replay{}, err
	}
	if replay.Damage, err = l.markLoss(replay.Damage); err != nil {
		return Replay{}, err
	}
	if err := l.setAside(suspect, last); err != nil {
		return Replay{}, err
	}
	// After a failed sync, Linux serves pages from its cache that it will never
	// write. Writing the last segment afresh makes what we read durable.
	if err := l.begin(last, tail); err != nil {
		return Replay{}, err
	}
	replay.Floor = l.floor
	replay.Records = slices.DeleteFunc(replay.Records, func(r Record) bool { return r.Epoch < l.floor })
	return replay, nil
}

// Spared is a name in the log's folder that Open leaves alone. Earlier releases delete it as a temporary file.
const Spared = ".canary"

// list returns the segments' numbers in order, and clears away the temporary
// files that a crash left.
func (l *Log) list() ([]uint64, error) {
	entries, err := os.ReadDir(l.dir)
	if err != nil {
		return nil, err
	}
	var numbers []uint64
	for _, entry := range entries {
		var number uint64
		if strings.HasPrefix(entry.Name(), ".") && entry.Name() != Spared {
			_ = os.Remove(filepath.Join(l.dir, entry.Name()))
		} else if _, err := fmt.Sscanf(entry.Name(), segmentName, &number); err == nil && entry.Name() == fmt.Sprintf(segmentName, number) {
			numbers = append(numbers, number)
		}
	}
	return numbers, nil
}

// read loads segments up to the first damage. It returns the intact bytes of
// the last one that it used, and the segments that are damaged or come later.
func (l *Log) read(numbers []uint64, keep func([]byte) []byte) (replay Replay, tail []byte, suspect []uint64, err error) {
	tail = segmentHeader
	for i, number := range numbers {
		if i > 0 && number != numbers[i-1]+1 {
			replay.Damage = fmt.Errorf("%s is missing", l.path(numbers[i-1]+1))
			return replay, tail, numbers[i:], nil
		}
		data, err := os.ReadFile(l.path(number))
		if err != nil {
			return Replay{}, nil, nil, err
		}
		// A crash in the middle of discard leaves one segment twice.
		copied := bytes.Equal(data, tail)
		c, damage := decodeSegment(data)
		if errors.Is(damage, ErrVersion) {
			return Replay{}, nil, nil, fmt.Errorf("%s: %w", l.path(number), damage)
		}
		if damage == nil && c.intact < len(data) && i < len(numbers)-1 {
			damage = fmt.Errorf("cut short at byte %d", c.intact)
		}
		if copied {
			c.records = nil
		}
		s := segment{number: number}
		s.cover(c.records)
		l.segments, l.floor = append(l.segments, s), max(l.floor, c.floor)
		replay.Records = appendKept(replay.Records, c.records, keep)
		if tail = data[:c.intact]; c.intact == 0 {
			tail = segmentHeader
		}
		if damage != nil {
			replay.Damage = fmt.Errorf("%s: %w", l.path(number), damage)
			return replay, tail, numbers[i:], nil
		}
	}
	return replay, tail, nil, nil
}

func appendKept(kept, read []Record, keep func([]byte) []byte) []Record {
	for _, r := range read {
		if r.Data = keep(r.Data); r.Data != nil {
			kept = append(kept, r)
		}
	}
	return kept
}

// salvage reads the suspect segments, apart from the first used bytes of the one numbered last.
func (l *Log) salvage(suspect []uint64, last uint64, used int, keep func([]byte) []byte) (records []Record, err error) {
	for _, number := range suspect {
		data, err := os.ReadFile(l.path(number))
		if err != nil {
			return nil, err
		}
		if number == last {
			data = data[min(used, len(data)):]
		}
		records = appendKept(records, salvage(data), keep)
	}
	return records, nil
}

// markLoss makes the fact of damage outlast the damaged files. It returns found, or else what an earlier Open found.
func (l *Log) markLoss(found error) (damage, err error) {
	path := filepath.Join(l.dir, lossFile)
	if found != nil {
		l.marked = true
		return found, durable.WriteFile(path)
	}
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	l.marked = true
	return fmt.Errorf("an earlier start moved records to %s", filepath.Join(l.dir, asideDir)), nil
}

// unmarkLoss may fail, or be undone by a power cut. The loss is then only reported once more.
func (l *Log) unmarkLoss() {
	err := os.Remove(filepath.Join(l.dir, lossFile))
	if l.marked = err != nil && !errors.Is(err, fs.ErrNotExist); l.marked {
		l.Warn(err)
	}
}

// setAside moves the suspect segments away, newest first, so that a crash in
// between still leaves a prefix. The segment numbered keep also stays in
// place, until its intact part replaces it.
func (l *Log) setAside(suspect []uint64, keep uint64) error {
	if len(suspect) == 0 {
		return nil
	}
	aside := filepath.Join(l.dir, asideDir)
	if err := os.RemoveAll(aside); err != nil {
		return err
	}
	if err := os.Mkdir(aside, 0o700); err != nil {
		return err
	}
	for _, number := range slices.Backward(suspect) {
		move := os.Rename
		if number == keep {
			move = os.Link
		}
		if err := move(l.path(number), filepath.Join(aside, filepath.Base(l.path(number)))); err != nil {
			return err
		}
	}
	return durable.SyncDir(l.dir)
}
