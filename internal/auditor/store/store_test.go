package store

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

func mustOpen(t testing.TB, dir string) (*Log, Replay) {
	t.Helper()
	l, replay, err := Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = l.Close() })
	return l, replay
}

func mustCommit(t testing.TB, l *Log, floor mesh.Epoch, records ...Record) {
	t.Helper()
	if err := l.Commit(records, floor); err != nil {
		t.Fatal(err)
	}
}

func record(epoch mesh.Epoch, text string) Record { return Record{epoch, []byte(text)} }

func equal(a, b []Record) bool {
	return slices.EqualFunc(a, b, func(x, y Record) bool { return x.Epoch == y.Epoch && bytes.Equal(x.Data, y.Data) })
}

func TestPruningKeepsLiveRecordsAndBoundsTheDisk(t *testing.T) {
	dir := t.TempDir()
	l, _ := mustOpen(t, dir)
	var want []Record
	for epoch := mesh.Epoch(2); epoch < 40; epoch++ {
		group := []Record{record(epoch, "this"), record(epoch+1, "next"), record(epoch, "")}
		mustCommit(t, l, epoch-1, group...)
		want = slices.DeleteFunc(append(want, group...), func(r Record) bool { return r.Epoch < epoch-1 })
		if epoch%7 == 0 {
			var replay Replay
			if l, replay = mustOpen(t, dir); !equal(replay.Records, want) || replay.Damage != nil || replay.Floor != epoch-1 {
				t.Fatalf("epoch %d: replayed %+v, want %v", epoch, replay, want)
			}
		}
	}
	if files, _ := filepath.Glob(filepath.Join(dir, "*")); len(files) > 3 {
		t.Errorf("%d files remain: %v", len(files), files)
	}
}

// twoSegments returns the files of a store with three commits of two records
// in each of two segments, and its records.
func twoSegments(t *testing.T) (files [2][]byte, all []Record) {
	l, _ := mustOpen(t, t.TempDir())
	for i := range 6 {
		group := []Record{record(5, fmt.Sprint("a", i)), record(6, fmt.Sprint("b", i))}
		mustCommit(t, l, mesh.Epoch(i/3), group...)
		all = append(all, group...)
	}
	for i := range files {
		var err error
		if files[i], err = os.ReadFile(l.path(uint64(i + 1))); err != nil {
			t.Fatal(err)
		}
	}
	return files, all
}

func restore(t *testing.T, files ...[]byte) string {
	dir := t.TempDir()
	for i, data := range files {
		if data == nil {
			continue
		}
		if err := os.WriteFile(filepath.Join(dir, fmt.Sprintf(segmentName, i+1)), data, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return dir
}

// checkPrefix checks that dir replays whole commits from the start of all, and
// that it can be written and opened again.
func checkPrefix(t *testing.T, dir string, all []Record) Replay {
	t.Helper()
	l, replay := mustOpen(t, dir)
	if n := len(replay.Records); n%2 != 0 || !equal(replay.Records, all[:n]) {
		t.Fatalf("replayed %v, which is no prefix of the commits", replay.Records)
	}
	mustCommit(t, l, 0, record(7, "later"))
	want := append(slices.Clone(replay.Records), record(7, "later"))
	if _, again := mustOpen(t, dir); again.Damage != nil || !equal(again.Records, want) {
		t.Fatalf("after going on: %+v, want %v", again, want)
	}
	return replay
}

func TestACrashMidWriteLosesOnlyThatCommit(t *testing.T) {
	files, all := twoSegments(t)
	frame := (len(files[1]) - len(segmentHeader)) / 3
	for cut := 1; cut <= frame; cut += 3 {
		replay := checkPrefix(t, restore(t, files[0], files[1][:len(files[1])-cut]), all)
		if len(replay.Records) != len(all)-2 || replay.Damage != nil {
			t.Fatalf("%d bytes short: %d records, damage %v", cut, len(replay.Records), replay.Damage)
		}
	}
}

func TestAPowerCutThatLeavesAnySectorsOfAWriteBlankIsNotDamage(t *testing.T) {
	const sectors = 4
	for lead := sectorSize - 80; lead < sectorSize-40; lead++ { // so that a sector ends at each byte of the header
		all := []Record{record(1, strings.Repeat("a", lead)), record(1, ""), record(1, strings.Repeat("b", 2*sectorSize)), record(1, "c")}
		first, _ := encodeFrame(all[:2], 0)
		second, _ := encodeFrame(all[2:], 0)
		whole, start := slices.Concat(segmentHeader, first, second), len(segmentHeader)+len(first)
		for unwritten := 1; unwritten < 1<<sectors; unwritten++ {
			torn := slices.Clone(whole)
			for at := start; at < len(torn); at++ {
				if unwritten>>(at/sectorSize)&1 == 1 {
					torn[at] = 0
				}
			}
			if c, err := decodeSegment(torn); err != nil || !bytes.Equal(torn, whole) && !equal(c.records, all[:2]) {
				t.Fatalf("frame at %d, sectors %04b blank: %d records, %v", start, unwritten, len(c.records), err)
			}
			if _, err := decodeSegment(slices.Concat(torn, first)); err == nil && !bytes.Equal(torn, whole) {
				t.Fatalf("frame at %d, sectors %04b blank: it went unnoticed, though a later commit shows that it was synced", start, unwritten)
			}
		}
	}
	files, all := twoSegments(t)
	if replay := checkPrefix(t, restore(t, files[0], append(files[1], make([]byte, 400)...)), all); replay.Damage != nil || len(replay.Records) != len(all) {
		t.Errorf("with zeros at the end: %d records, damage %v", len(replay.Records), replay.Damage)
	}
	if replay := checkPrefix(t, restore(t, append(files[0], make([]byte, 400)...), files[1]), all); replay.Damage == nil {
		t.Error("zeros in a segment that was synced whole went unnoticed")
	}
}

func TestDamageCostsOnlyTheCommitThatItIsIn(t *testing.T) {
	files, all := twoSegments(t)
	for at := range files[0] {
		damaged := slices.Clone(files[0])
		damaged[at] ^= 1 << (at % 8)
		_, replay := mustOpen(t, restore(t, damaged, files[1]))
		if found := slices.Concat(replay.Records, replay.Salvaged); len(found) < len(all)-2 || len(found) > len(all) || !equal(found[len(found)-6:], all[6:]) {
			t.Fatalf("byte %d: found %v", at, found)
		}
	}
}

func TestRecordsFarAheadDoNotKeepLaterSegments(t *testing.T) {
	dir := t.TempDir()
	l, _ := mustOpen(t, dir)
	var want []Record
	for epoch := mesh.Epoch(1); epoch <= 40; epoch++ {
		if mustCommit(t, l, epoch, record(epoch, "now")); epoch%10 == 1 {
			want = append(want, record(1e6, fmt.Sprint("ahead", epoch)))
			mustCommit(t, l, epoch, want[len(want)-1])
		}
	}
	if files, _ := filepath.Glob(filepath.Join(dir, "*")); len(files) > len(want)+maxSpentBehind+1 {
		t.Errorf("%d files remain", len(files))
	}
	if _, replay := mustOpen(t, dir); replay.Damage != nil || !equal(replay.Records, append(want, record(40, "now"))) {
		t.Errorf("replayed %+v", replay)
	}
	files, all := twoSegments(t)
	if replay := checkPrefix(t, restore(t, files[0], files[0], files[1]), all); replay.Damage != nil || len(replay.Records) != len(all) {
		t.Errorf("after a crash while a segment moved up: %+v", replay)
	}
}

func TestASegmentThatCannotBeDeletedOnlyWarns(t *testing.T) {
	l, _ := mustOpen(t, t.TempDir())
	var warned error
	l.Warn = func(err error) { warned = err }
	if err := errors.Join(os.Remove(l.path(1)), os.MkdirAll(filepath.Join(l.path(1), "in the way"), 0o700)); err != nil {
		t.Fatal(err)
	}
	if mustCommit(t, l, 2, record(2, "a")); warned == nil {
		t.Error("there was no warning")
	}
}

func TestDamageIsReportedAndSetAside(t *testing.T) {
	files, all := twoSegments(t)
	for which := range files {
		for at := 1; at < len(files[which]); at += 5 {
			damaged := files
			damaged[which] = slices.Clone(files[which])
			damaged[which][at] ^= 0x10
			dir := restore(t, damaged[:]...)
			if replay := checkPrefix(t, dir, all); replay.Damage == nil || len(replay.Records) == len(all) {
				t.Fatalf("segment %d, byte %d: damage went unnoticed", which, at)
			}
			kept, _ := os.ReadFile(filepath.Join(dir, asideDir, fmt.Sprintf(segmentName, which+1)))
			if !bytes.Equal(kept, damaged[which]) {
				t.Fatalf("segment %d, byte %d: the damaged file was not kept", which, at)
			}
		}
	}
}

func TestDamageIsReportedUntilRecordsFollowIt(t *testing.T) {
	files, all := twoSegments(t)
	files[0][len(files[0])/2] ^= 1
	dir := restore(t, files[:]...)
	for start := range 3 {
		l, replay := mustOpen(t, dir)
		if replay.Damage == nil {
			t.Fatalf("start %d has %d of %d records, and reports no damage", start, len(replay.Records), len(all))
		}
		mustCommit(t, l, 0) // as the auditor tries its disk, and is then killed
	}
	checkPrefix(t, dir, all)
}

func TestAMissingOrShortMiddleSegmentIsDamage(t *testing.T) {
	files, all := twoSegments(t)
	for name, c := range map[string]struct {
		dir  string
		want int
	}{
		"missing": {restore(t, files[0], nil, files[1]), 6},
		"short":   {restore(t, files[0][:len(files[0])-1], files[1]), 4},
	} {
		if replay := checkPrefix(t, c.dir, all); replay.Damage == nil || len(replay.Records) != c.want {
			t.Errorf("%s: %d records, damage %v", name, len(replay.Records), replay.Damage)
		}
	}
}

func TestANewerFormatIsRefusedNotDiscarded(t *testing.T) {
	files, _ := twoSegments(t)
	files[0][0] = 2
	if _, _, err := Open(restore(t, files[0])); !errors.Is(err, ErrVersion) {
		t.Fatalf("got %v, want ErrVersion", err)
	}
}

// badFile writes only the first room bytes, and then fails to write or to sync.
type badFile struct {
	file
	room int
}

func (f badFile) Write(p []byte) (int, error) {
	n, _ := f.file.Write(p[:min(len(p), f.room)])
	if n < len(p) {
		return n, syscall.ENOSPC
	}
	return n, nil
}

func (badFile) Sync() error { return syscall.EIO }

func TestAFailedCommitStopsTheLogUntilItIsReopened(t *testing.T) {
	all := []Record{record(1, "a"), record(1, "b"), record(1, "c"), record(1, "d")}
	for cause, room := range map[error]int{syscall.ENOSPC: 20, syscall.EIO: 1 << 20} {
		dir := t.TempDir()
		l, _ := mustOpen(t, dir)
		mustCommit(t, l, 0, all[:2]...)
		good := l.file
		l.file = badFile{good, room}
		if err := l.Commit(all[2:], 0); !errors.Is(err, cause) {
			t.Fatalf("got %v, want %v", err, cause)
		}
		l.file = good
		if err := l.Commit(all[2:], 0); !errors.Is(err, ErrBroken) {
			t.Fatalf("after %v: got %v, want ErrBroken", cause, err)
		}
		if replay := checkPrefix(t, dir, all); len(replay.Records) < 2 {
			t.Fatalf("after %v: lost a commit that had succeeded", cause)
		}
	}
}

func FuzzDecodeSegment(f *testing.F) {
	frame, _ := encodeFrame([]Record{record(1, "a"), record(2, "bc")}, 1)
	f.Add(slices.Concat(segmentHeader, frame, frame))
	f.Add(frame[frameHeaderSize:])
	f.Fuzz(func(t *testing.T, data []byte) {
		var direct contents
		if direct.add(data) { // past the checksums, which a fuzzer cannot guess
			if again, _ := encodeFrame(direct.records, direct.floor); !bytes.Equal(again[frameHeaderSize:], data) {
				t.Fatal("a payload does not encode back to itself")
			}
		}
		if c, _ := decodeSegment(data); c.intact > 0 {
			if again, err := decodeSegment(data[:c.intact]); err != nil || !equal(again.records, c.records) {
				t.Fatalf("the intact part reads differently: %v", err)
			}
		}
	})
}

func TestAnExpiredRecordFarAheadKeepsNoSegment(t *testing.T) {
	dir := t.TempDir()
	l, _ := mustOpen(t, dir)
	mustCommit(t, l, 1, record(1e6, "ahead"))
	l.Expire(3)
	for epoch := mesh.Epoch(2); epoch <= 40; epoch++ {
		mustCommit(t, l, epoch, record(epoch, "now"))
	}
	if files, _ := filepath.Glob(filepath.Join(dir, "*.log")); len(files) >= 2 {
		t.Errorf("these files stay: %v", files)
	}
}
