package provider

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/hashing"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
	"github.com/auditmesh/auditmesh/internal/system/symlink"
)

func writeFiles(t *testing.T, dir string, files map[string][]byte) {
	for name, data := range files {
		path := filepath.Join(dir, name)
		check(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, data, 0o644)))
	}
}

func (d *daemon) hashConfig(under string) hashing.Config {
	return hashing.Config{
		Store: d.folder, Under: under, ProgressFile: filepath.Join(under, "progress"),
		Item:     func(mesh.ItemID, uint64) error { return nil },
		Failed:   func(name string, err error) { d.t.Errorf("%s: %v", name, err) },
		Progress: func(hashing.Totals) {},
	}
}

func (d *daemon) hash(under string, want hashing.Totals) {
	d.t.Helper()
	config := d.hashConfig(under)
	config.Workers = 3
	if got, err := hashing.Run(d.t.Context(), config); err != nil || got != want {
		d.t.Fatalf("got %+v, %v; want %+v", got, err, want)
	}
}

func TestExistingFilesAreServedWhereTheyLie(t *testing.T) {
	d, dir, big := start(t, nil), t.TempDir(), randomBytes(1, 100_000)
	odd := "-odd \n\"näme\","
	if osfile.CheckName(odd) != nil {
		odd = "-odd 'näme',"
	}
	files := map[string][]byte{"empty": {}, "a/b/big": big, "copy": big, odd: []byte("12345")}
	writeFiles(t, dir, files)
	check(t, errors.Join(os.Symlink(dir, filepath.Join(dir, "loop")), os.Symlink("absent", filepath.Join(dir, "dangling"))))
	d.hash(dir, hashing.Totals{Files: 4, Items: 3, Bytes: 100_005, BytesHashed: 200_005})
	for name, data := range files {
		if d.serves(data) != mesh.Pass {
			t.Errorf("%q is not served", name)
		}
	}
	d.hash(dir, hashing.Totals{Files: 4, Items: 3, Bytes: 100_005})

	// Change whichever duplicate the link leads to, and lose a tree.
	linked, err := symlink.Read(d.inStore(content.ItemPath(content.ID(big))))
	check(t, errors.Join(err, os.WriteFile(linked, []byte("new"), 0o644), os.Remove(d.inStore(content.TreePath(content.ID(big))))))
	d.hash(dir, hashing.Totals{Files: 4, Items: 4, Bytes: 100_008, BytesHashed: 100_003})
	if d.serves(big) != mesh.Pass || d.serves([]byte("new")) != mesh.Pass {
		t.Error("the changes were not followed")
	}
}

func TestHashingResumes(t *testing.T) {
	d, dir := start(t, nil), t.TempDir()
	writeFiles(t, dir, map[string][]byte{"a": randomBytes(1, 50_000), "b": randomBytes(2, 70_000)})
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	config := d.hashConfig(dir)
	config.Progress = func(hashing.Totals) { interrupt() }
	_, err := hashing.Run(ctx, config)
	wantError(t, err, "interrupted")
	d.hash(dir, hashing.Totals{Files: 2, Items: 2, Bytes: 120_000, BytesHashed: 70_000})
}

func TestHashingAndUploadsNeverHarmEachOthersFiles(t *testing.T) {
	d, uploaded, existing := start(t, nil), randomBytes(1, 50_000), randomBytes(2, 50_000)
	d.add(uploaded)
	dir := d.folder.String() // the store lies inside the folder that is hashed
	writeFiles(t, dir, map[string][]byte{"same": uploaded, "mine": existing})
	d.hash(dir, hashing.Totals{Files: 2, Items: 2, Bytes: 100_000, BytesHashed: 100_000})
	if check(t, os.Remove(filepath.Join(dir, "same"))); d.serves(uploaded) != mesh.Pass {
		t.Error("a stored copy was replaced by a link")
	}
	writeFiles(t, dir, map[string][]byte{"mine": []byte("edited")})
	d.add(existing)
	if got, _ := os.ReadFile(filepath.Join(dir, "mine")); !bytes.Equal(got, []byte("edited")) {
		t.Error("an upload wrote through a link")
	}
}

func TestHashingNoticesWhatItsNotesCannotShow(t *testing.T) {
	d, dir := start(t, nil), t.TempDir()
	old, replaced := randomBytes(1, 3<<20), randomBytes(2, 3<<20)
	path, read := filepath.Join(dir, "film"), hashing.Totals{Files: 1, Items: 1, Bytes: 3 << 20, BytesHashed: 3 << 20}
	var ids []mesh.ItemID
	for _, data := range [][]byte{old, replaced} {
		writeFiles(t, dir, map[string][]byte{"film": data})
		check(t, os.Chtimes(path, time.Time{}, time.Unix(1e9, 0)))
		if d.hash(dir, read); d.serves(data) != mesh.Pass {
			t.Fatal("a file that was replaced with the same size and time is not served")
		}
		ids = append(ids, content.ID(data))
	}
	for _, at := range []int64{0, 9, 20, 3000, int64(content.TreeSize(3<<20)) - 1, int64(content.TreeSize(3 << 20))} {
		d.overwrite(content.TreePath(ids[1]), at)
		if d.hash(dir, read); d.serves(replaced) != mesh.Pass {
			t.Errorf("damage at byte %d of the tree file was not mended", at)
		}
	}
}

func TestADamagedProgressFileCostsOnlyTime(t *testing.T) {
	d, dir := start(t, nil), t.TempDir()
	files := map[string][]byte{}
	for i := range byte(5) {
		files[string('a'+i)] = randomBytes(i, 100)
	}
	writeFiles(t, dir, files)
	d.hash(dir, hashing.Totals{Files: 5, Items: 5, Bytes: 500, BytesHashed: 500})
	config := d.hashConfig(dir)
	intact, err := os.ReadFile(config.ProgressFile)
	check(t, err)
	for at := 0; at < len(intact); at += 11 {
		flipped := slices.Clone(intact)
		flipped[at] ^= 0x10
		for _, damaged := range [][]byte{flipped, intact[:at]} {
			check(t, os.WriteFile(config.ProgressFile, damaged, 0o600))
			config.Item = func(id mesh.ItemID, _ uint64) error {
				if !slices.ContainsFunc(slices.Collect(maps.Values(files)), func(data []byte) bool { return content.ID(data) == id }) {
					t.Errorf("damage at byte %d gave the false ID %v", at, id)
				}
				return nil
			}
			if got, err := hashing.Run(t.Context(), config); err != nil || got.Items != 5 {
				t.Fatalf("damage at byte %d: %+v, %v", at, got, err)
			}
		}
	}
	d.hash(dir, hashing.Totals{Files: 5, Items: 5, Bytes: 500})
}
