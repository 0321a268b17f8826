package provider

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

func TestHashingMendsADamagedUploadOfTheSameBytes(t *testing.T) {
	data := randomBytes(1, 3000)
	for _, damaged := range [][]byte{data[:5], make([]byte, len(data))} {
		d, dir := start(t, nil), t.TempDir()
		writeFiles(t, dir, map[string][]byte{"own": data})
		check(t, os.WriteFile(d.folder.path(content.ItemPath(d.add(data).ID)), damaged, 0))
		_, err := Hash(t.Context(), d.hashConfig(dir))
		if check(t, err); d.serves(data) != mesh.Pass {
			t.Errorf("with an upload of %d wrong bytes, a read gives %v", len(damaged), d.serves(data))
		}
	}
}

func TestHashingEndsOnlyOnceItsLinksAreSynced(t *testing.T) {
	d, dir, data, durableLinks := start(t, nil), t.TempDir(), []byte("own"), map[string]bool{}
	writeFiles(t, dir, map[string][]byte{"own": data})
	syncDir = func(dir string) error {
		names, err := someNames(dir, -1)
		for _, name := range names {
			durableLinks[name] = true
		}
		return err
	}
	t.Cleanup(func() { syncDir = durable.SyncDir })
	_, err := Hash(t.Context(), d.hashConfig(dir))
	if check(t, err); !durableLinks[content.ID(data).String()] {
		t.Error("a power cut could take the link")
	}
}

func TestDotDotAfterALinkLeadsWhereTheSystemSays(t *testing.T) {
	top := t.TempDir()
	check(t, errors.Join(os.MkdirAll(top+"/releases/5", 0o700), os.Mkdir(top+"/releases/films", 0o700),
		os.Mkdir(top+"/films", 0o700), os.Symlink("releases/5", top+"/current")))
	t.Chdir(top + "/current")
	want, err := filepath.EvalSymlinks(top + "/releases/films")
	check(t, err)
	for _, path := range []string{"../films", top + "/current/../films"} {
		if got, err := realPath(path); got != want {
			t.Errorf("%s is taken for %s: %v", path, got, err)
		}
	}
}

func TestPruneMakesNoLinkToAnOriginalThatIsGone(t *testing.T) {
	d, dir, data := start(t, nil), t.TempDir(), randomBytes(1, 3000)
	d.add(data)
	writeFiles(t, dir, map[string][]byte{"own": data})
	_, err := Hash(t.Context(), d.hashConfig(dir))
	check(t, errors.Join(err, os.RemoveAll(dir)))
	d.prune(data, func() bool { return true })
	if _, err := os.Lstat(d.folder.path(content.ItemPath(content.ID(data)))); !isMissing(err) {
		t.Errorf("the store links to nothing: %v", err)
	}
}

func TestAStoreOfAnEarlierReleaseNeedsNoTreesForSmallItems(t *testing.T) {
	dir, small, large := t.TempDir(), randomBytes(1, 100), randomBytes(2, 50_000)
	d := serveAt(t, dir, t.TempDir())
	d.add(small)
	id := d.add(large).ID
	d.asEarlierRelease()
	check(t, errors.Join(os.Remove(d.folder.path(content.ItemPath(id))), os.Remove(d.folder.path(content.TreePath(id)))))
	upgraded := serveAt(t, dir, t.TempDir())
	for range 2 { // before and after it gains its identity
		check(t, upgraded.identify(t.Context()))
	}
}

func TestAnEditedFileThatAnEarlierReleaseHashedAloneInItsFolderIsLost(t *testing.T) {
	d, disk, data := start(t, nil), t.TempDir(), randomBytes(1, 3000)
	writeFiles(t, disk, map[string][]byte{"a/film": data, "b/film": randomBytes(2, 3000)})
	_, err := Hash(t.Context(), d.hashConfig(disk))
	check(t, errors.Join(err, os.RemoveAll(d.folder.path(sourcesDir))))
	writeFiles(t, disk, map[string][]byte{"a/film": randomBytes(3, 3000)})
	check(t, d.folder.proveSource(t.Context(), content.ID(data)))
}

func TestAnEditedFileAloneInAFolderWithNoStampIsLost(t *testing.T) {
	d, disk, data, other := start(t, nil), t.TempDir(), randomBytes(1, 3000), randomBytes(2, 3000)
	writeFiles(t, disk, map[string][]byte{"a/film": data, "b/film": other})
	_, err := Hash(t.Context(), d.hashConfig(disk))
	for _, hashed := range [][]byte{data, other} {
		check(t, errors.Join(err, os.WriteFile(d.folder.sourcePath(content.ID(hashed)), []byte(noStamp+" "+noStamp), 0o644)))
	}
	writeFiles(t, disk, map[string][]byte{"a/film": randomBytes(3, 3000)})
	check(t, d.folder.proveSource(t.Context(), content.ID(data)))
}
