package recovery

import (
	"context"
	"errors"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// CatchUp is the part of Recover that a sound folder needs after another has signed: it fetches
// the changes that the folder lacks. It needs no key, and its work depends only on those changes.
// It reports whether the folder had rivals of those, which are now in catalog/rivals.
func CatchUp(ctx context.Context, a *archive.Archive, servers []string) (setAside bool, err error) {
	if err := a.Exclude(); err != nil {
		return false, errors.Join(err, a.Close())
	}
	setAside, err = CatchUpHolding(ctx, a, servers)
	return setAside, errors.Join(err, a.Close())
}

// CatchUpHolding is CatchUp for a caller that holds the folder.
func CatchUpHolding(ctx context.Context, a *archive.Archive, servers []string) (setAside bool, err error) {
	if err := a.Resume(); err != nil && !errors.Is(err, catalog.ErrStranded) { // the mesh may have what is missing
		return false, err
	}
	return fetchChanges(ctx, a, servers)
}

// fetchChanges is CatchUpHolding for a folder with no unfinished change.
func fetchChanges(ctx context.Context, a *archive.Archive, servers []string) (setAside bool, err error) {
	pool := poolOf(a, servers)
	before := a.Store.Head()
	adopted, err := fetchAdopted(ctx, a, pool)
	if err == nil {
		_, err = fetchPending(ctx, a, pool, adopted)
	}
	return before.Seq > 0 && a.Store.Expect(before) != nil, errors.Join(err, a.Reload())
}

// maxCatchUps is how often a folder catches up before one change, while others keep signing.
const maxCatchUps = 5

// Following returns an Archive.Guard that catches up with other folders, where deliver.Vet would refuse.
// It suits commands that work out each change from the newest catalog, and never change the roster.
func Following(ctx context.Context, a *archive.Archive) func(mesh.Roster) error {
	return func(roster mesh.Roster) error {
		err := deliver.Vet(ctx, a, roster)
		for tries := 0; errors.Is(err, deliver.ErrStale) && tries < maxCatchUps; tries++ {
			if _, err := fetchChanges(ctx, a, nil); err != nil {
				return err
			}
			err = deliver.Vet(ctx, a, a.Version.Charter().Roster)
		}
		return err
	}
}
