package osfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func write(t *testing.T, path string, flag int, text string) *os.File {
	t.Helper()
	f, err := OpenFile(path, os.O_RDWR|os.O_CREATE|flag, 0o644)
	check(t, err)
	t.Cleanup(func() { f.Close() })
	_, err = f.WriteString(text)
	check(t, err)
	return f
}

// Every file stays open to the end, and half stay mapped. Their path is longer than Windows takes by default.
func TestFilesInUseAreRenamedAndRemovedAndTheirReadersSeeNoChange(t *testing.T) {
	dir := filepath.Join(t.TempDir(), strings.Repeat("é", 100), strings.Repeat("b", 200))
	check(t, os.MkdirAll(dir, 0o755))
	random, model := rand.New(rand.NewPCG(1, 2)), map[string]string{}
	pick := func() string { return filepath.Join(dir, fmt.Sprint(random.IntN(5))) }
	for step := range 200 {
		switch path, other := pick(), pick(); {
		case model[path] == "":
			text := fmt.Sprint("step ", step)
			f := write(t, path, os.O_EXCL, text)
			model[path] = text
			read := func() ([]byte, error) { return io.ReadAll(io.NewSectionReader(f, 0, 100)) }
			if step%2 == 0 {
				mapped, err := Map(f, int64(len(text)))
				check(t, errors.Join(err, f.Close()))
				read = func() ([]byte, error) { return bytes.Clone(mapped), Unmap(mapped) }
			}
			t.Cleanup(func() {
				if got, err := read(); string(got) != text || err != nil {
					t.Errorf("the reader of %q got %q: %v", text, got, err)
				}
			})
		case model[other] == "":
			check(t, Rename(path, other))
			model[path], model[other] = "", model[path]
		default:
			check(t, Remove(path))
			model[path] = ""
		}
		for path, want := range model {
			if got, err := ReadFile(path); string(got) != want || errors.Is(err, fs.ErrNotExist) != (want == "") {
				t.Fatalf("after step %d, got %q, want %q: %v", step, got, want, err)
			}
		}
	}
}

func TestAFileIsReplacedOnceItsReaderIsDone(t *testing.T) {
	dir := t.TempDir()
	old, draft := write(t, dir+"/file", 0, "old"), write(t, dir+"/draft", 0, "new")
	time.AfterFunc(20*time.Millisecond, func() { old.Close() })
	check(t, Rename(draft.Name(), old.Name()))
	if got, err := ReadFile(old.Name()); string(got) != "new" {
		t.Errorf("got %q: %v", got, err)
	}
}

func TestFlagsMeanWhatTheyDoInPackageOS(t *testing.T) {
	path := t.TempDir() + "/file"
	for _, step := range []struct {
		flag       int
		text, want string
	}{{os.O_EXCL, "one", "one"}, {os.O_APPEND, "two", "onetwo"}, {0, "1", "1netwo"}, {os.O_TRUNC | NoFollow, "3", "3"}} {
		write(t, path, step.flag, step.text)
		if got, err := ReadFile(path); string(got) != step.want {
			t.Errorf("got %q, want %q: %v", got, step.want, err)
		}
	}
	if _, err := OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); !errors.Is(err, fs.ErrExist) {
		t.Errorf("O_EXCL gave %v", err)
	}
	if _, err := OpenFile(path, OnlyFolder, 0); err == nil || errors.Is(err, fs.ErrNotExist) {
		t.Errorf("OnlyFolder gave %v", err)
	}
}

func TestALockExcludesOtherLocksAndNoReader(t *testing.T) {
	path := t.TempDir() + "/file"
	first, second := write(t, path, 0, "text"), write(t, path, 0, "")
	check(t, TryLock(first))
	if err := TryLock(second); !errors.Is(err, ErrLocked) {
		t.Errorf("a second lock gave %v", err)
	}
	_, err := ReadFile(path)
	check(t, errors.Join(err, first.Close(), TryLock(second)))
}

func TestAFolderIsLockedByManyReadersOrOneWriter(t *testing.T) {
	dir := t.TempDir()
	first, second, writer := FolderLock(dir), FolderLock(dir), FolderLock(dir)
	check(t, errors.Join(first.RLock(), second.RLock(), first.Unlock()))
	if locked, err := writer.TryLock(); locked || err != nil {
		t.Errorf("beside a reader: %v, %v", locked, err)
	}
	check(t, errors.Join(second.Unlock(), writer.Lock(), writer.Unlock()))
}
