package durable

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/auditmesh/auditmesh/internal/system/ostest"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func resumable(t *testing.T) Resumable {
	dir, err := os.OpenRoot(t.TempDir())
	check(t, err)
	t.Cleanup(func() { dir.Close() })
	return Resumable{Dir: dir, Name: "film", Perm: 0o600}
}

// interrupt leaves a part that holds text, and returns its name.
func interrupt(t *testing.T, r Resumable, text string) (name string) {
	err := r.Write(func(part *os.File) error {
		name = filepath.Base(part.Name())
		_, _ = part.WriteString(text)
		return io.ErrUnexpectedEOF
	})
	if !errors.Is(err, io.ErrUnexpectedEOF) || !IsPart(name) {
		t.Fatalf("%s: %v", name, err)
	}
	return name
}

// finish writes text, and returns what it found in the part.
func finish(r Resumable, text string) (found string, err error) {
	err = r.Write(func(part *os.File) error {
		old, _ := io.ReadAll(part)
		found = string(old)
		_, err := part.WriteAt([]byte(text), 0)
		return err
	})
	return found, err
}

func failNextSync(t *testing.T) {
	restore := func() { syncFile = (*os.File).Sync }
	syncFile = func(*os.File) error { restore(); return syscall.EIO }
	t.Cleanup(restore)
}

func TestAnInterruptedFileIsResumed(t *testing.T) {
	r := resumable(t)
	interrupt(t, r, "wh")
	if found, err := finish(r, "whole"); found != "wh" || err != nil {
		t.Errorf("found %q: %v", found, err)
	}
}

func TestBytesThatFailedToSyncAreNotResumed(t *testing.T) {
	r := resumable(t)
	failNextSync(t)
	if _, err := finish(r, "whole"); !errors.Is(err, syscall.EIO) {
		t.Fatalf("a failed sync gave %v", err)
	}
	if found, err := finish(r, "whole"); found != "" || err != nil {
		t.Errorf("after its own failed sync, it found %q: %v", found, err)
	}

	r = resumable(t)
	interrupt(t, r, "wh")
	failNextSync(t)
	if found, err := finish(r, "whole"); found != "" || err != nil {
		t.Errorf("after a kill and a failed write-back, it found %q: %v", found, err)
	}
}

func TestANameThatIsTakenMeanwhileIsKept(t *testing.T) {
	r := resumable(t)
	err := r.Write(func(*os.File) error { return r.Dir.WriteFile(r.Name, []byte("new work"), 0o600) })
	if got, _ := r.Dir.ReadFile(r.Name); !errors.Is(err, fs.ErrExist) || string(got) != "new work" {
		t.Errorf("the file holds %q: %v", got, err)
	}
}

func TestAPartThatIsReplacedMeanwhileGetsNoName(t *testing.T) {
	r := resumable(t)
	err := r.Write(func(part *os.File) error {
		check(t, r.Dir.WriteFile("other", []byte("short"), 0o600))
		return r.Dir.Rename("other", filepath.Base(part.Name()))
	})
	if _, absent := r.Dir.Lstat(r.Name); err == nil || absent == nil {
		t.Errorf("another file got the name: %v", err)
	}
}

func TestAPartIsNotWrittenThroughAHardLink(t *testing.T) {
	r := resumable(t)
	check(t, r.Dir.Link(interrupt(t, r, "wh"), "snapshot"))
	_, err := finish(r, "whole")
	if got, _ := r.Dir.ReadFile("snapshot"); err != nil || string(got) != "wh" {
		t.Errorf("the other name holds %q: %v", got, err)
	}
}

func TestAPipeIsNotOpenedAsARegularFile(t *testing.T) {
	ostest.NeedUnix(t, "pipes in folders")
	pipe := filepath.Join(t.TempDir(), "pipe")
	check(t, ostest.MakePipe(pipe))
	if _, _, err := OpenRegular(os.OpenFile, pipe); !errors.Is(err, ErrNotRegular) {
		t.Errorf("got %v", err)
	}
}

func TestAFileThatLosesItsNameToAnotherSpellingLeavesNoPart(t *testing.T) {
	r := resumable(t)
	err := r.Write(func(*os.File) error { return r.Dir.WriteFile("FILM", nil, 0o600) })
	if !errors.Is(err, fs.ErrExist) { // which only a disk that ignores case gives
		check(t, err)
	}
	if parts, _ := fs.Glob(r.Dir.FS(), "*.part"); len(parts) > 0 {
		t.Errorf("%v are left: %v", parts, err)
	}
}
