package run

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/mesh"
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
	if err := world.LinkTree(c.founding, c.complete); err != nil {
		return c, err
	}
	if len(w.ActsOf(scenario.Join, scenario.Leave)) > 0 {
		if err := commit(c.complete, w.Joining(draft.Charter)); err != nil {
			return c, err
		}
	}
	for draft := range w.Ingested() {
		if err := commit(c.complete, draft); err != nil {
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

// foundSimulated builds the catalogs, and returns the genesis.
func (s *supervisor) foundSimulated(sc *scenario.Scenario) (g *mesh.Genesis, err error) {
	if s.Plan.Self != "" && (s.Plan.Start.IsZero() && !s.PrepareOnly || len(s.Plan.Hosts.Clients) == 0) {
		return nil, errors.New("separate machines need a common start time, and hosts for clients")
	}
	fmt.Fprintf(s.Progress, "preparing a catalog of %d items on %d providers\n", sc.Items, sc.Providers)
	if s.catalogs, err = prepare(world.New(sc, s.Plan.Hosts, s.Plan.Start), s.Plan.Work); err != nil {
		return nil, err
	}
	store, err := catalog.Open(s.catalogs.founding)
	if err != nil {
		return nil, err
	}
	founding, err := store.Latest()
	if err != nil {
		return nil, err
	}
	if s.Plan.Start.IsZero() {
		s.Plan.Start = time.Now().Add(sc.Warmup).Truncate(time.Millisecond)
	}
	if sc.SkipFirstEpoch {
		s.Plan.Start = s.Plan.Start.Add(-sc.Epoch)
	}
	return world.New(sc, s.Plan.Hosts, s.Plan.Start).Genesis(founding), nil
}
