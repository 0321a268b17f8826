package recovery

import (
	"context"
	"errors"
	"slices"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// setAsideFile has the folder's newest change from before CatchUp, until that is known to be on the mesh's chain
// or a person has been told that it is not. It is written first, so no crash can set a change aside in silence.
const setAsideFile = "set-aside.json"

// ReportSetAside fails once after CatchUp has set changes aside. Whoever signed one would otherwise take it for delivered.
func ReportSetAside(a *archive.Archive) error {
	setAside, err := takeSetAside(a)
	if !setAside {
		return err
	}
	return errors.Join(errors.New("another folder signed first, so the service has moved this folder's unsent changes to catalog/rivals; repeat each command whose change was unsent, and submit again"), err)
}

// takeSetAside is notedSetAside for a caller that tells a person.
func takeSetAside(a *archive.Archive) (bool, error) {
	if setAside, err := notedSetAside(a); !setAside {
		return false, err
	}
	return true, a.RemoveNote(setAsideFile)
}

// notedSetAside reports whether the change in setAsideFile has left the folder's chain, as that is now.
func notedSetAside(a *archive.Archive) (bool, error) {
	var newest mesh.CatalogRef
	if found, err := a.ReadNote(setAsideFile, &newest); !found {
		return false, err
	}
	store, err := catalog.Open(a.Path(archive.CatalogDir))
	return err == nil && store.Expect(newest) != nil, err
}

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
	untold, err := notedSetAside(a)
	if err == nil && !untold {
		err = a.WriteNote(setAsideFile, before)
	}
	if err != nil {
		return false, errors.Join(err, a.Close())
	}
	pool := remote.New(a.Genesis, remote.Options{Servers: servers, HTTP: deliver.AuditorClient, RosterHTTP: deliver.AuditorClient, Now: a.Now})
	pool.SetRoster(slices.Concat(a.Genesis.Charter.Roster, a.Version.Charter().Roster))
	adopted, err := fetchAdopted(ctx, a, pool)
	if err == nil {
		_, err = fetchPending(ctx, a, adopted)
	}
	if setAside = a.Store.Expect(before) != nil; !setAside && !untold {
		err = errors.Join(err, a.RemoveNote(setAsideFile))
	}
	if err = errors.Join(err, a.Reload(), a.Close()); err != nil {
		return false, err
	}
	return setAside, nil
}
