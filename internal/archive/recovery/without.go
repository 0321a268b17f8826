package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// CatchUpWithout is CatchUp for a mesh in which some working keys are void. Of their changes it takes only those that
// a verdict has adopted, and sets aside any others that the folder has. It returns the newest change that is adopted.
func CatchUpWithout(ctx context.Context, a *archive.Archive, servers []string, void []keys.SignKey) (adopted mesh.CatalogRef, err error) {
	defer func() { err = errors.Join(err, a.Reload(), a.Close()) }()
	if err := a.Exclude(); err != nil {
		return adopted, err
	}
	if err := a.Resume(); err != nil && !errors.Is(err, catalog.ErrStranded) { // the mesh may have what is missing
		return adopted, err
	}
	pool := remote.New(a.Genesis, remote.Options{Servers: servers, HTTP: deliver.AuditorClient, RosterHTTP: deliver.AuditorClient, Now: a.Now})
	pool.SetRoster(slices.Concat(a.Genesis.Charter.Roster, a.Version.Charter().Roster))
	found, err := pool.Latest(ctx, pool.Origin())
	if err != nil {
		return adopted, fmt.Errorf("no verdict says which changes are adopted: %w", err)
	}
	adopted = found.Head.After.Catalog
	pool.SetRoster(found.Charter().Roster)
	if err := pool.CatalogTo(ctx, a.Store, catalog.Goal{Ref: adopted, Keep: adopted.Seq, Displace: true}, nil); err != nil {
		return adopted, err
	}
	if err := setAsideVoid(a.Store, adopted.Seq, void); err != nil {
		return adopted, err
	}
	_, err = fetchPending(ctx, a, pool, adopted, void...)
	return adopted, err
}

// setAsideVoid sets aside the first change after the adopted one that a void key has signed, and all that follow.
func setAsideVoid(store *catalog.Store, adopted uint64, void []keys.SignKey) error {
	for seq := adopted + 1; seq <= store.Head().Seq; seq++ {
		h, err := store.Header(seq)
		if err != nil {
			return err
		}
		if slices.Contains(void, h.Signer) {
			return store.GoBack(seq - 1)
		}
	}
	return nil
}

// withoutKeys returns a charter under which some working keys may not sign.
func withoutKeys(charter *mesh.Charter, void []keys.SignKey) *mesh.Charter {
	authority, divided := charter.Authority()
	if !divided || len(void) == 0 {
		return charter
	}
	authority.Working = slices.DeleteFunc(authority.Working, func(w mesh.WorkingKey) bool { return slices.Contains(void, w.Key) })
	rest := *charter
	rest.SetAuthority(authority)
	return &rest
}
