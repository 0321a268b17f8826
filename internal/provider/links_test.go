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
