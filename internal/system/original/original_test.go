package original

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// born returns the time of birth of the file at path.
func born(t *testing.T, path string) uint64 {
	f, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	return birth(f)
}

func TestReadTellsWhatBecameOfTheFile(t *testing.T) {
	for name, c := range map[string]struct {
		do   func(path string) error
		want State
	}{
		"written again": {func(path string) error { return Write(path, []byte("data")) }, Same},
		"chown, chmod and rename": {func(path string) error {
			return errors.Join(os.Chown(path, os.Getuid(), os.Getgid()), os.Chmod(path, 0o600), os.Rename(path, path+"2"), os.Rename(path+"2", path))
		}, Same},
		"copied back": {func(path string) error {
			data, err := os.ReadFile(path)
			// Times of birth advance only every few milliseconds.
			for first := born(t, path); err == nil && born(t, path) == first; {
				err = errors.Join(os.Remove(path), os.WriteFile(path, data, 0o644))
			}
			return err
		}, Copy},
		"replaced, and copied back in place": {func(path string) error {
			data, err := os.ReadFile(path)
			for first := born(t, path); err == nil && born(t, path) == first; {
				err = Write(path, []byte("later"))
			}
			return errors.Join(err, os.WriteFile(path, data, 0o644))
		}, Copy},
		"replaced, and linked back": {func(path string) error {
			return errors.Join(os.Link(path, path+"2"), Write(path, []byte("later")), os.Rename(path+"2", path))
		}, Damaged},
		"cut short": {func(path string) error { return os.Truncate(path, headerSize+1) }, Damaged},
		"removed":   {os.Remove, Absent},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "file")
			if err := Write(path, []byte("data")); err != nil {
				t.Fatal(err)
			}
			if _, state, _ := Read(path); state == Undated {
				t.Skip("this file system keeps no times of birth")
			}
			if err := c.do(path); err != nil {
				t.Fatal(err)
			}
			if data, state, err := Read(path); err != nil || state != c.want || (string(data) == "data") != (state >= Copy) {
				t.Errorf("got %q, state %d and error %v; want state %d", data, state, err, c.want)
			}
		})
	}
}
