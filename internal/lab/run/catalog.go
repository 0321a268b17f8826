package run

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/lab/world"
)

// catalogs are a world's catalog at genesis and with every change, kept between
// runs since a large one takes a minute to build.
type catalogs struct{ founding, complete string }

func prepare(w *world.World, work string) (catalogs, error) {
	dir := filepath.Join(work, "catalog-"+w.CatalogKey())
	c := catalogs{filepath.Join(dir, "founding"), filepath.Join(dir, "complete")}
	done := filepath.Join(dir, "done")
	if _, err := os.Stat(done); err == nil {
		return c, nil
	}
	draft, err := w.Founding()
	if err := errors.Join(err, os.RemoveAll(dir)); err != nil {
		return c, err
	}
	if err := commit(c.founding, draft); err != nil {
		return c, err
	}
	if err := linkTree(c.founding, c.complete); err != nil {
		return c, err
	}
	if len(w.ActsOf(scenario.Join, scenario.Leave)) > 0 {
		if err := commit(c.complete, w.Joining(draft.Charter)); err != nil {
			return c, err
		}
	}
	return c, os.WriteFile(done, nil, 0o644)
}

func commit(dir string, draft catalog.Draft) error {
	store, err := catalog.Open(dir)
	if err == nil {
		_, err = store.Commit(world.ArchiveKey(), draft)
	}
	return err
}

// linkTree hard-links a folder of immutable files, so that hundreds of
// processes share one copy on disk and in memory.
func linkTree(from, to string) error {
	return fs.WalkDir(os.DirFS(from), ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(filepath.Join(to, path), 0o755)
		}
		return os.Link(filepath.Join(from, path), filepath.Join(to, path))
	})
}
