package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// Recovery says where Recover looks.
type Recovery struct {
	// Servers are auditors or mirrors to ask before those that the genesis lists.
	Servers []string
	// Fetcher reaches the providers.
	Fetcher *fetch.Fetcher
}

// Recovered says what Recover found.
type Recovered struct {
	Catalog mesh.CatalogRef `json:"catalog"`
	// SetAside reports that the mesh lacks some of what was signed in this folder; see Lost.
	SetAside bool `json:"set_aside"`
	// Unsalvaged reports that DamagedDir has changes that could not be used, and that the mesh lacks.
	Unsalvaged bool `json:"unsalvaged"`
	// DamagedManifest is where a manifest with damaged lines has been kept. Their names are lost, unless the mesh has them.
	DamagedManifest string `json:"damaged_manifest,omitempty"`
	// Confirmed reports that a quorum of auditors has no further change.
	Confirmed bool `json:"confirmed"`
	// Manifests is 0 if the mesh has no names. Otherwise it is 1, or the number of heads that an earlier release has stored.
	Manifests int    `json:"manifests"`
	Files     uint64 `json:"files"`
}

// Adopt opens a folder, which may be new or damaged, as the archive of a mesh, or of
// the one that was founded anew in its place. It may have no Version until Recover has run.
// servers are as in Recovery.
func Adopt(ctx context.Context, dir, keyPath string, g *mesh.Genesis, servers ...string) (*archive.Archive, error) {
	if err := cmp.Or(os.MkdirAll(dir, 0o700), archive.SetDamagedGenesisAside(dir)); err != nil {
		return nil, err
	}
	a, err := archive.OpenEmpty(dir, keyPath)
	if err == nil {
		err = a.CheckVersion()
	}
	if errors.Is(err, catalog.ErrDamaged) {
		err = a.SetDamagedAside()
	}
	switch {
	case err != nil:
		return nil, err
	case a.Genesis != nil && a.Genesis.ID() != g.ID():
		if err := checkSuccessor(ctx, a, g, servers); err != nil {
			return nil, err
		}
		if err := makeRoomFor(a, g); err != nil {
			return nil, err
		}
	}
	return a, a.SetGenesis(g)
}

func hasRivalOf(a *archive.Archive, g *mesh.Genesis) bool {
	return errors.Is(a.Store.Expect(g.Catalog), catalog.ErrConflict)
}

// makeRoomFor sets aside the folder's rival of the change at which a mesh was founded, and those after it.
func makeRoomFor(a *archive.Archive, g *mesh.Genesis) error {
	if !hasRivalOf(a, g) {
		return nil
	}
	defer a.Close()
	if err := a.Exclude(); err != nil {
		return err
	}
	return errors.Join(a.Store.GoBack(g.Catalog.Seq-1), a.Reload())
}

// checkSuccessor fails unless g was founded anew in place of the folder's mesh. If its key
// is newer than the folder, or the folder has a rival of its change, the headers of its chain must lead back to the folder's genesis.
func checkSuccessor(ctx context.Context, a *archive.Archive, g *mesh.Genesis, servers []string) error {
	other := fmt.Errorf("%s belongs to another mesh, %q (%s)", a.Dir, a.Genesis.Name, a.Genesis.ID().Short())
	if !succeeds(g, a.Genesis) {
		return other
	}
	if hadKey(a, g.Charter.Root()) && !hasRivalOf(a, g) {
		return nil
	}
	urls := slices.Clone(servers)
	for _, auditor := range g.Charter.Roster {
		urls = append(urls, auditor.URL)
	}
	ref := g.Catalog
	for _, url := range urls { // each goes on from where the one before failed
		for c := deliver.NewCourier(a, url); ref.Seq > a.Genesis.Catalog.Seq; {
			h, _ := c.Header(ctx, ref.Seq)
			if h == nil || h.Ref() != ref {
				break
			}
			ref = mesh.CatalogRef{Seq: ref.Seq - 1, Root: h.Prev}
		}
	}
	if ref.Seq > a.Genesis.Catalog.Seq {
		return cmp.Or(ctx.Err(), fmt.Errorf("%w, and no auditor serves change %d to show that the new one continues it", other, ref.Seq))
	}
	if ref != a.Genesis.Catalog {
		return other
	}
	return nil
}

// hadKey reports whether the folder's mesh was founded under a key, or has it now. Names are not unique.
func hadKey(a *archive.Archive, key keys.SignKey) bool {
	return key == a.Genesis.Charter.Root() || a.Version != nil && key == a.Version.Charter().Root()
}

// succeeds reports whether g could have been founded anew in place of old.
func succeeds(g, old *mesh.Genesis) bool {
	return g.Name == old.Name && g.Schedule.First > old.Schedule.First && g.Catalog.Seq >= old.Catalog.Seq
}

// Recover brings the folder up to date from the mesh: the chain of changes from
// auditors, and the names from providers. It signs nothing.
// If only the names fail, it returns what it did together with the error.
func Recover(ctx context.Context, a *archive.Archive, how Recovery) (*Recovered, error) {
	lock, err := a.LockNames()
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	if err := a.Exclude(); err != nil {
		return nil, err
	}
	if err := a.Resume(); err != nil && !errors.Is(err, catalog.ErrStranded) { // the mesh may have what is missing
		return nil, errors.Join(err, a.Close())
	}
	if _, err := a.Salvage(ctx); err != nil { // first, since no auditor may answer
		return nil, errors.Join(err, a.Close())
	}
	got := new(Recovered)
	pool := poolOf(a, how.Servers)
	unmended := a.CheckChanges(ctx, pool.Servers()) // it may be a rival, which is about to go
	adopted, err := fetchAdopted(ctx, a, pool)
	if err == nil {
		got.Confirmed, err = fetchPending(ctx, a, pool, adopted)
	}
	if err == nil {
		got.Unsalvaged, err = a.Salvage(ctx)
	}
	if err == nil && unmended != nil {
		err = a.CheckChanges(ctx, pool.Servers())
	}
	if err := errors.Join(err, a.Reload(), a.Close()); err != nil {
		return nil, err
	}
	got.Catalog = a.Store.Head()
	if got.DamagedManifest, err = names.MendManifest(a); err == nil {
		err = recoverNames(ctx, a, how.Fetcher, got)
	}
	if err == nil {
		err = setDamagedNotesAside(a)
	}
	lost, errLost := Lost(a)
	got.SetAside = lost.Count() > 0
	return got, errors.Join(err, errLost)
}

// recoverNames fetches the names in the mesh, and counts what the folder then has.
func recoverNames(ctx context.Context, a *archive.Archive, fetcher *fetch.Fetcher, got *Recovered) error {
	if err := names.LoadAnyKey(a); err != nil {
		return errors.Join(err, names.FollowDrops(ctx, a))
	}
	if a.HasCurrentKey() && !a.May(mesh.MayStore) { // an inspector's key is not meant to open them
		return nil
	}
	unread := names.Recover(ctx, a, fetcher)
	if err := cmp.Or(unread, names.Files(a, func(names.File) error { got.Files++; return ctx.Err() })); err != nil {
		return err
	}
	heads, errHeads := archive.FindHeads(a.Version)
	ours, errOurs := names.KeepsNames(a)
	if err := cmp.Or(errHeads, errOurs); err != nil || len(heads) == 0 && !ours {
		return err
	}
	if !ours && !a.HasCurrentKey() {
		return names.WrongKeyError(a)
	} else if !ours {
		a.Warn(fmt.Sprintf("item %s looks like names that this archive did not store: it is a file, or they are from before starting again", heads[0].ID))
		return nil
	}
	got.Manifests = max(len(heads), 1)
	return nil
}
