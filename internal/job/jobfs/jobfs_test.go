package jobfs

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	wasi "github.com/tetratelabs/wazero/experimental/sys"
	"github.com/tetratelabs/wazero/experimental/sysfs"

	"github.com/auditmesh/auditmesh/internal/format/job"
)

func newFS(quota uint64) *FS { return New(job.Job{}, &job.Manifest{DiskBytes: quota}, nil, nil) }

// A step does one thing to a file system, and returns all that the job would see of it.
type step func(on wasi.FS, open *[4]wasi.File) (n int, data []byte, errno wasi.Errno)

func randomStep(r *rand.Rand) step {
	name := func() string {
		return []string{"tmp", "out"}[r.IntN(2)] + []string{"/a", "/b", "/a.b", "/a/a", "/a/b", "/b/a"}[r.IntN(6)]
	}
	a, b, slot, offset, data := name(), name(), r.IntN(4), r.Int64N(3*pageBytes), bytes.Repeat([]byte{byte(1 + r.IntN(255))}, 1+r.IntN(2*pageBytes))
	flag := []wasi.Oflag{0, wasi.O_CREAT, wasi.O_CREAT, wasi.O_CREAT | wasi.O_EXCL, wasi.O_TRUNC, wasi.O_APPEND}[r.IntN(6)] | wasi.O_RDWR
	kind := r.IntN(12)
	return func(on wasi.FS, open *[4]wasi.File) (n int, read []byte, errno wasi.Errno) {
		file := open[slot]
		switch read = make([]byte, len(data)); {
		case kind == 0:
			errno = on.Mkdir(a, 0o700)
		case kind == 1:
			errno = on.Rmdir(a)
		case kind == 2:
			errno = on.Unlink(a)
		case kind == 3 && a != b:
			errno = on.Rename(a, b)
		case kind <= 5 || file == nil:
			if file != nil {
				_ = file.Close()
			}
			if open[slot], errno = on.OpenFile(a, flag, 0o600); errno != 0 {
				open[slot] = nil
			}
		case kind == 6:
			n, errno = file.Write(data)
		case kind == 7 && !file.IsAppend(): // Linux would append
			n, errno = file.Pwrite(data, offset)
		case kind == 8:
			n, errno = file.Read(read)
		case kind == 9:
			n, errno = file.Pread(read, offset)
		case kind == 10:
			errno = file.Truncate(offset)
		default:
			_, errno = file.Seek(offset, io.SeekStart)
		}
		return n, read, errno
	}
}

func TestItAgreesWithARealFileSystemAndGivesItsQuotaBack(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("other systems answer differently")
	}
	for seed := range uint64(30) {
		dir, own, r := t.TempDir(), newFS(1<<20), rand.New(rand.NewPCG(seed, 0))
		if err := errors.Join(os.Mkdir(filepath.Join(dir, "tmp"), 0o700), os.Mkdir(filepath.Join(dir, "out"), 0o700)); err != nil {
			t.Fatal(err)
		}
		var ownOpen, realOpen [4]wasi.File
		for i := range 400 {
			do := randomStep(r)
			n, data, errno := do(own, &ownOpen)
			wantN, wantData, wantErrno := do(sysfs.DirFS(dir), &realOpen)
			if n != wantN || !bytes.Equal(data, wantData) || (errno == 0) != (wantErrno == 0) {
				t.Fatalf("seed %d, step %d: got %d, %v; want %d, %v", seed, i, n, errno, wantN, wantErrno)
			}
		}
		for _, file := range slices.Concat(ownOpen[:], realOpen[:]) {
			if file != nil {
				_, _ = file.Close(), file.Close()
			}
		}
		compareFolders(t, own, dir)
	}
}

func compareFolders(t *testing.T, own *FS, dir string) {
	var used int64
	want := map[string][]byte{}
	_ = fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(filepath.Join(dir, name)) // a folder has none
		if strings.Contains(name, "/") {
			used += nodeBytes + pagesFor(int64(len(data)))*pageBytes
		}
		if name, inOut := strings.CutPrefix(name, "out/"); inOut && !entry.IsDir() {
			want[name] = data
		}
		return nil
	})
	out, err := own.Out()
	if err != nil || len(out) != len(want) || own.used != used || own.open != 0 {
		t.Fatalf("got %d files, %d bytes used, %d open, %v; want %d and %d", len(out), own.used, own.open, err, len(want), used)
	}
	for i, file := range out {
		if data, _ := io.ReadAll(file.Content); !bytes.Equal(data, want[file.Path]) || i > 0 && out[i-1].Path >= file.Path {
			t.Fatalf("%s has other bytes, or is out of order", file.Path)
		}
	}
}

// Where a job is stopped is a part of its result, so these sizes must never change.
func TestTheQuotaStopsAJobAtTheSameByteEverywhere(t *testing.T) {
	const quota = 512 + 2*4096
	for name, c := range map[string]struct {
		do    func(*FS, wasi.File)
		stops bool
	}{
		"the last byte": {func(_ *FS, f wasi.File) { _, _ = f.Pwrite([]byte{1}, 8191) }, false},
		"one more":      {func(_ *FS, f wasi.File) { _, _ = f.Pwrite([]byte{1}, 8192) }, true},
		"a vast offset": {func(_ *FS, f wasi.File) { _, _ = f.Pwrite([]byte{1}, math.MaxInt64) }, true},
		"a vast hole":   {func(_ *FS, f wasi.File) { _ = f.Truncate(math.MaxInt64) }, true},
		"a folder":      {func(on *FS, f wasi.File) { _, _ = f.Truncate(4097), on.Mkdir("out/d", 0) }, true},
		"removed, open": {func(on *FS, f wasi.File) { _, _, _ = f.Truncate(8192), on.Unlink("tmp/f"), on.Mkdir("out/d", 0) }, true},
		"removed, ended": {func(on *FS, f wasi.File) {
			_, _, _, _ = f.Truncate(8192), on.Unlink("tmp/f"), f.Close(), on.Mkdir("out/d", 0)
		}, false},
	} {
		func() {
			defer func() {
				if stop := recover(); (stop != nil) != c.stops || stop != nil && stop != newFS(quota).overQuota() {
					t.Errorf("%s: %v", name, stop)
				}
			}()
			on := newFS(quota)
			file, _ := on.OpenFile("tmp/f", wasi.O_CREAT|wasi.O_RDWR, 0)
			c.do(on, file)
		}()
	}
}

func TestMovingFoldersCannotMakeAPathThatTheClientRefuses(t *testing.T) {
	on, long := newFS(1<<20), strings.Repeat("x", job.MaxNameBytes)
	_ = on.Mkdir("out/"+long, 0)
	for range 5 {
		_, _, _ = on.Mkdir("out/new", 0), on.Rename("out/"+long, "out/new/"+long), on.Rename("out/new", "out/"+long)
	}
	if _, err := on.Out(); !errors.As(err, new(Overflow)) {
		t.Errorf("got %v", err)
	}
}

// The engine closes a job's files after the job has ended, where nothing recovers from a panic.
func TestARemovedFileClosesAfterTheQuotaHasStoppedTheJob(t *testing.T) {
	on := newFS(4 * pageBytes)
	scratch, _ := on.OpenFile("tmp/scratch", wasi.O_CREAT|wasi.O_RDWR, 0)
	out, _ := on.OpenFile("out/result", wasi.O_CREAT|wasi.O_RDWR, 0)
	if errno := on.Unlink("tmp/scratch"); errno != 0 {
		t.Fatal(errno)
	}
	panicOf := func(do func()) (value any) {
		defer func() { value = recover() }()
		do()
		return nil
	}
	if _, stopped := panicOf(func() { _, _ = out.Write(make([]byte, 4*pageBytes)) }).(Overflow); !stopped {
		t.Fatal("the quota did not stop the job")
	}
	if again := panicOf(func() { _ = scratch.Close() }); again != nil {
		t.Errorf("closing panicked: %v", again)
	}
}

func TestNoTwoFilesShareATimeAndEachChangeMovesOne(t *testing.T) {
	const start = 1000
	m := &job.Manifest{DiskBytes: 1 << 20, Files: []job.File{{Path: "a/x"}, {Path: "b/x"}}}
	job.StartField.Set(&m.Fields, start)
	job.EmptyFoldersField.Set(&m.Fields, []string{"c/empty"})
	clock := int64(start * 1e9)
	f := New(job.Job{}, m, nil, func() int64 { clock++; return clock })
	modified := func(name string) int64 {
		stat, errno := f.Stat(name)
		if errno != 0 {
			t.Fatal(name, errno)
		}
		return stat.Mtim
	}
	// Auditors compare these answers with those that another release gave. They must never change.
	for name, second := range map[string]int64{"/": 990, "input": 994, "in/a/x": 996, "in/b/x": 998, "in/c/empty": 1000} {
		if got := modified(name); got != second*1e9 {
			t.Errorf("%s has the time %d", name, got)
		}
	}
	var file wasi.File
	for i, c := range []struct {
		change func()
		moves  []string
	}{
		{func() { file, _ = f.OpenFile("tmp/f", wasi.O_CREAT|wasi.O_RDWR, 0) }, []string{"tmp", "tmp/f"}},
		{func() { _, _ = file.Write([]byte("1")) }, []string{"tmp/f"}},
		{func() { _, _ = file.Pwrite([]byte("2"), 0) }, []string{"tmp/f"}},
		{func() { _ = file.Truncate(1) }, []string{"tmp/f"}},
		{func() { _, _ = f.OpenFile("tmp/f", wasi.O_TRUNC|wasi.O_RDWR, 0) }, []string{"tmp/f"}},
		{func() { _ = f.Rename("tmp/f", "out/f") }, []string{"tmp", "out"}},
		{func() { _ = f.Mkdir("tmp/d", 0) }, []string{"tmp", "tmp/d"}},
		{func() { _ = f.Rmdir("tmp/d") }, []string{"tmp"}},
	} {
		c.change()
		for _, name := range c.moves {
			if got := modified(name); got != start*1e9+int64(i)+1 {
				t.Errorf("after change %d, %s has the time %d", i, name, got)
			}
		}
	}
	if f.Utimens("out/f", 1, 2) != 0 || file.Utimens(3, wasi.UTIME_OMIT) != 0 || modified("out/f") != 2 || f.Utimens("in/a/x", 1, 2) != wasi.EROFS {
		t.Error("times are not set as on a disk")
	}
}
