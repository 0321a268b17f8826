package symlink

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func TestALinkLeadsToItsTargetAndACopyOfItsBytesDoesNot(t *testing.T) {
	dir := t.TempDir()
	file, link, upload := filepath.Join(dir, "file"), filepath.Join(dir, "link"), filepath.Join(dir, "upload")
	err := errors.Join(os.WriteFile(file, []byte("data"), 0o644), Make(upload, link), Replace(file, link))
	raw, unread := os.ReadFile(link)
	if err := errors.Join(err, unread, os.WriteFile(upload, raw, 0o644)); err != nil {
		t.Fatal(err)
	}
	if err := Make(upload, link); !errors.Is(err, fs.ErrExist) {
		t.Errorf("making it again gave %v", err)
	}
	for path, want := range map[string]string{file: "", link: file, upload: ""} {
		target, _ := Read(path)
		if _, plain := Plain(path); target != want || plain != (want == "") {
			t.Errorf("%s leads to %q, and plain is %v", path, target, plain)
		}
	}
	if info, err := Stat(link); err != nil || info.Size() != 4 {
		t.Errorf("got %v, %v", info, err)
	}
}
