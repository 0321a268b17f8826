package recovery

import (
	"context"
	"errors"
	"slices"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
)

// CatchUp is the part of Recover that a sound folder needs after another has signed: it fetches
// the changes that the folder lacks. It needs no key, and its work depends only on those changes.
// It reports whether the folder had signed rivals, which are now in catalog/rivals.
func CatchUp(ctx context.Context, a *archive.Archive, servers []string) (setAside bool, err error) {
	if err := a.Exclude(); err != nil {
		return false, errors.Join(err, a.Close())
	}
	if err := a.Resume(); err != nil && !errors.Is(err, catalog.ErrStranded) { // the mesh may have what is missing
		return false, errors.Join(err, a.Close())
	}
	before := a.Store.Head()
	pool := remote.New(a.Genesis, remote.Options{Servers: servers, HTTP: deliver.AuditorClient, RosterHTTP: deliver.AuditorClient, Now: a.Now})
	pool.SetRoster(slices.Concat(a.Genesis.Charter.Roster, a.Version.Charter().Roster))
	adopted, err := fetchAdopted(ctx, a, pool)
	if err == nil {
		_, err = fetchPending(ctx, a, adopted)
	}
	if err = errors.Join(err, a.Reload(), a.Close()); err != nil {
		return false, err
	}
	return a.Store.Expect(before) != nil, errors.Join(deliver.RecallChosen(a), deliver.RecallRaise(a, adopted.Seq))
}
