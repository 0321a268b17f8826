package archive_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// spoil makes every use of a path fail, until the returned function is called.
func spoil(t *testing.T, path string) (mend func()) {
	check(t, errors.Join(os.Rename(path, path+".kept"), os.Symlink(filepath.Base(path), path)))
	return func() { check(t, errors.Join(os.Remove(path), os.Rename(path+".kept", path))) }
}

func TestAFailedReadLeavesTheArchiveAsItWas(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFounded(t)
	check(t, errors.Join(f.Close(), f.Reload()))
	other := must(archive.Open(f.Dir, ""))
	for i, name := range []string{"catalog/index", "catalog/trees", "catalog/changes", archive.GenesisFile} {
		store, version, genesis := f.Store, f.Version, f.Genesis
		check(t, archivetest.Touch(other, uint64(100+i)))
		mend := spoil(t, f.Path(name))
		if f.Reload() == nil || f.HoldNewest() == nil {
			t.Errorf("without %s, reading the folder succeeded", name)
		}
		if f.Store != store || f.Version != version || f.Genesis != genesis {
			t.Errorf("without %s, the archive has changed", name)
		}
		mend()
		if check(t, f.HoldNewest()); f.Version.Ref() != other.Version.Ref() {
			t.Errorf("with %s back, the archive lacks the newest change", name)
		}
	}
}

func TestAFailedReadOfTheKeyLeavesTheOneThatWasLoaded(t *testing.T) {
	t.Parallel()
	f, retired := archivetest.NewFixture(t, 0), meshtest.Key("retired")
	f.Secret = retired
	spoil(t, f.KeyPath)
	if err := f.LoadKey(); err == nil || f.Secret != retired {
		t.Errorf("the error is %v, and the key is kept: %v", err, f.Secret == retired)
	}
}
