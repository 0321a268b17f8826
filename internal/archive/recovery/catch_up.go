package recovery

import (
	"context"
	"errors"
	"os"
	"slices"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
)

// setAsideFile notes that CatchUp has set changes aside, until a person has been told.
const setAsideFile = "set-aside.json"

// ReportSetAside fails once after CatchUp has set changes aside. Whoever signed one would otherwise take it for delivered.
func ReportSetAside(a *archive.Archive) error {
	if _, err := os.Stat(a.Path(setAsideFile)); err != nil {
		return archive.IgnoreAbsent(err)
	}
	news := errors.New("another folder signed first, so the service has moved this folder's unsent changes to catalog/rivals; repeat each command whose change was unsent, and submit again")
	return errors.Join(news, a.RemoveNote(setAsideFile))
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
	pool := remote.New(a.Genesis, remote.Options{Servers: servers, HTTP: deliver.AuditorClient, RosterHTTP: deliver.AuditorClient, Now: a.Now})
	pool.SetRoster(slices.Concat(a.Genesis.Charter.Roster, a.Version.Charter().Roster))
	adopted, err := fetchAdopted(ctx, a, pool)
	if err == nil {
		_, err = fetchPending(ctx, a, adopted)
	}
	if setAside = a.Store.Expect(before) != nil; setAside { // also if the fetching failed halfway
		err = errors.Join(err, a.WriteNote(setAsideFile, before))
	}
	if err = errors.Join(err, a.Reload(), a.Close()); err != nil {
		return false, err
	}
	return setAside, errors.Join(deliver.RecallChosen(a), deliver.RecallRaise(a, adopted.Seq))
}
