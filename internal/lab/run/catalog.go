package run

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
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
	if err := os.RemoveAll(dir); err != nil {
		return c, err
	}
	defer debug.FreeOSMemory()
	defer debug.SetGCPercent(debug.SetGCPercent(20)) // most of the heap has no pointers, so collecting is cheap
	store, err := catalog.Open(c.founding)
	if err != nil {
		return c, err
	}
	founding, err := w.Found(store)
	if err != nil {
		return c, err
	}
	if err := world.LinkTree(c.founding, c.complete); err != nil {
		return c, err
	}
	if len(w.ActsOf(scenario.Join, scenario.Leave)) > 0 {
		if err := commit(c.complete, w.Joining(founding.Charter())); err != nil {
			return c, err
		}
	}
	for _, draft := range w.Drafts {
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
	root, err := s.catalogRoot(world.New(sc, s.Plan.Hosts, s.Plan.Start))
	if err != nil {
		return nil, err
	}
	if s.Plan.Start.IsZero() {
		s.Plan.Start = time.Now().Add(sc.Warmup).Truncate(time.Millisecond)
	}
	if sc.SkipFirstEpoch {
		s.Plan.Start = s.Plan.Start.Add(-sc.Epoch)
	}
	return world.New(sc, s.Plan.Hosts, s.Plan.Start).Genesis(root)
}

// catalogRoot returns the root of the founding catalog. It builds the catalogs, unless this machine can do without them.
func (s *supervisor) catalogRoot(w *world.World) (root mesh.Hash, err error) {
	readers := slices.Concat(w.Hosts.Auditors, []string{"", w.CrowdHost(0), w.ArchiveHost()})
	if s.CatalogRoot != "" && !s.Plan.Watch && !slices.Contains(readers, s.Plan.Self) {
		err = root.UnmarshalText([]byte(s.CatalogRoot))
		return root, err
	}
	fmt.Fprintf(s.Progress, "preparing a catalog of %d items and %d stripes on %d providers\n", w.Items, w.Stripes, w.Providers)
	if s.catalogs, err = prepare(w, s.Plan.Work); err != nil {
		return root, err
	}
	store, err := catalog.Open(s.catalogs.founding)
	if err != nil {
		return root, err
	}
	root = store.Head().Root
	fmt.Fprintf(s.Progress, "catalog root %x\n", root[:])
	return root, nil
}
