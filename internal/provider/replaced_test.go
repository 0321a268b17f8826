package provider

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/hashing"
	"github.com/auditmesh/auditmesh/internal/system/ostest"
)

// hashBeside hashes data and one other file in a new folder, and returns the path of data.
func (d *daemon) hashBeside(data []byte) string {
	dir, size := d.t.TempDir(), uint64(len(data))+100
	writeFiles(d.t, dir, map[string][]byte{"file": data, "other": randomBytes(99, 100)})
	d.hash(dir, hashing.Totals{Files: 2, Items: 2, Bytes: size, BytesHashed: size})
	return filepath.Join(dir, "file")
}

// sharesBytes reports whether sent has any of private's pieces of 32 bytes.
func sharesBytes(sent, private []byte) bool {
	for at := 0; at+32 <= len(private); at += content.ChunkSize {
		if bytes.Contains(sent, private[at:at+32]) {
			return true
		}
	}
	return false
}

func TestBytesThatWereNeverHashedAreNeverSent(t *testing.T) {
	ostest.NeedLinks(t)
	for _, size := range []int{100, 5000, 200_000} {
		data, private := randomBytes(1, size), randomBytes(2, size)
		for name, replace := range map[string]func(path string) error{
			"edited": func(path string) error { return os.WriteFile(path, private, 0o644) },
			"a link": func(path string) error {
				return errors.Join(os.WriteFile(path+".private", private, 0o600), os.Remove(path), os.Symlink(path+".private", path))
			},
		} {
			d, id := start(t, nil), content.ID(data)
			path := d.hashBeside(data)
			d.expect("before", data, mesh.Pass, "intact", true)
			check(t, replace(path))
			for _, r := range []content.Range{{Length: 1}, {Length: uint64(size)}, {Length: uint64(size), Grouped: true}, {Offset: uint64(size) - 1}} {
				answer, err := http.Get(d.source.URL + string(content.AppendRead(nil, id, r))) //nolint:noctx // the server is the test's
				check(t, err)
				sent, _ := io.ReadAll(answer.Body) // it is cut off
				_ = answer.Body.Close()
				if sharesBytes(sent, private) {
					t.Errorf("%s, %d bytes: a read of %+v has the new bytes", name, size, r)
				}
			}
			if d.serves(data) != mesh.BadData || d.lost(data) != "lost" {
				t.Errorf("%s, %d bytes: the copy is %s", name, size, d.lost(data))
			}
		}
	}
}

func TestWhatIsNoFileIsALostCopyAndHangsNothing(t *testing.T) {
	ostest.NeedUnix(t, "pipes in folders, and no table of mounts")
	data := randomBytes(1, 50_000)
	for name, put := range map[string]func(path string) error{
		"a named pipe":     ostest.MakePipe,
		"a folder":         func(path string) error { return os.Mkdir(path, 0o755) },
		"a link to itself": func(path string) error { return os.Symlink(path, path) },
	} {
		for _, tree := range []bool{false, true} {
			d := start(t, nil)
			path := d.hashBeside(data)
			if tree {
				path = d.inStore(content.TreePath(content.ID(data)))
			}
			check(t, errors.Join(os.Remove(path), put(path)))
			if lost := d.lost(data) == "lost"; lost == tree || (d.serves(data) == mesh.BadData) != lost {
				t.Fatalf("with %s at %s the copy is %s", name, path, d.lost(data))
			}
		}
	}
}
