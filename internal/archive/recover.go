package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/layout"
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
	// SetAside reports that the folder had signed rivals to the mesh's changes.
	// They are now in catalog/rivals, and what they did must be done again.
	SetAside bool `json:"set_aside"`
	// Unsalvaged reports that DamagedDir has changes that could not be used, and that the mesh lacks.
	Unsalvaged bool `json:"unsalvaged"`
	// DamagedManifest is where a manifest with damaged lines has been kept. Their names are lost, unless the mesh has them.
	DamagedManifest string `json:"damaged_manifest,omitempty"`
	// Confirmed reports that a quorum of auditors has no further change.
	Confirmed bool `json:"confirmed"`
	// Manifests counts those in the mesh whose names the folder now has.
	Manifests int    `json:"manifests"`
	Files     uint64 `json:"files"`
}

// Adopt opens a folder, which may be new or damaged, as the archive of a mesh, or of
// the one that was founded anew in its place. It may have no Version until Recover has run.
// servers are as in Recovery.
func Adopt(ctx context.Context, dir, keyPath string, g *mesh.Genesis, servers ...string) (*Archive, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	a, err := open(dir, keyPath)
	if err == nil {
		err = a.checkVersion()
	}
	if errors.Is(err, catalog.ErrDamaged) {
		err = a.setDamagedAside()
	}
	switch {
	case err != nil:
		return nil, err
	case a.Genesis != nil && a.Genesis.ID() != g.ID():
		if err := a.checkSuccessor(ctx, g, servers); err != nil {
			return nil, err
		}
	}
	return a, a.setGenesis(g)
}

// checkSuccessor fails unless g was founded anew in place of the folder's mesh. If its key
// is newer than the folder, the headers of its chain must lead back to the folder's genesis.
func (a *Archive) checkSuccessor(ctx context.Context, g *mesh.Genesis, servers []string) error {
	other := fmt.Errorf("%s belongs to another mesh, %q (%s)", a.dir, a.Genesis.Name, a.Genesis.ID().Short())
	if !succeeds(g, a.Genesis) {
		return other
	}
	if a.hadKey(g.Charter.Archive) {
		return nil
	}
	urls := slices.Clone(servers)
	for _, auditor := range g.Charter.Roster {
		urls = append(urls, auditor.URL)
	}
	ref := g.Catalog
	for _, url := range urls { // each goes on from where the one before failed
		for c := a.courier(url); ref.Seq > a.Genesis.Catalog.Seq; {
			h, _ := c.header(ctx, ref.Seq)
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
func (a *Archive) hadKey(key keys.SignKey) bool {
	return key == a.Genesis.Charter.Archive || a.Version != nil && key == a.Version.Charter().Archive
}

// succeeds reports whether g could have been founded anew in place of old.
func succeeds(g, old *mesh.Genesis) bool {
	return g.Name == old.Name && g.Schedule.First > old.Schedule.First && g.Catalog.Seq >= old.Catalog.Seq
}

// Recover brings the folder up to date from the mesh: the chain of changes from
// auditors, and the names from providers. It signs nothing, and removes only
// names that were dropped.
// If only the names fail, it returns what it did together with the error.
func (a *Archive) Recover(ctx context.Context, how Recovery) (*Recovered, error) {
	lock, err := a.lockManifest()
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	if err := a.exclude(); err != nil {
		return nil, err
	}
	if _, err := a.salvage(ctx); err != nil { // first, since no auditor may answer
		return nil, errors.Join(err, a.Close())
	}
	before, got := a.Store.Head(), new(Recovered)
	pool := remote.New(a.Genesis, remote.Options{Servers: how.Servers, HTTP: auditorClient, RosterHTTP: auditorClient, Now: a.Now})
	if a.Version != nil {
		pool.SetRoster(slices.Concat(a.Genesis.Charter.Roster, a.Version.Charter().Roster))
	}
	unmended := a.checkChanges(ctx, pool.Servers()) // it may be a rival, which is about to go
	pool.SetRoster(a.Genesis.Charter.Roster)
	adopted, err := a.fetchAdopted(ctx, pool)
	if err == nil {
		got.Confirmed, err = a.fetchPending(ctx, adopted)
	}
	if err == nil {
		got.Unsalvaged, err = a.salvage(ctx)
	}
	if err == nil && unmended != nil {
		err = a.checkChanges(ctx, pool.Servers())
	}
	if err := errors.Join(err, a.load(), a.Close()); err != nil {
		return nil, err
	}
	if err := errors.Join(a.recallChosen(), a.recallRaise(adopted.Seq)); err != nil {
		return nil, err
	}
	got.Catalog, got.SetAside = a.Store.Head(), before.Seq > 0 && a.Store.Expect(before) != nil
	if got.DamagedManifest, err = a.mendManifest(); err != nil {
		return got, err
	}
	return got, a.recoverNames(ctx, how.Fetcher, got)
}

// fetchAdopted fetches the changes that the latest verdict adopted, and returns the last.
func (a *Archive) fetchAdopted(ctx context.Context, pool *remote.Pool) (mesh.CatalogRef, error) {
	adopted := a.Genesis.Catalog
	if found, err := pool.Latest(ctx, pool.Origin()); err == nil { // there may be no verdict yet
		adopted = found.Head.After.Catalog
		pool.SetRoster(found.Charter().Roster)
	} else if err := a.checkNotReplaced(ctx, pool.Servers()); err != nil {
		return adopted, err
	}
	var received uint64
	progress := onWrite(func(n int) { received += uint64(n); a.Progress(a.Store.Head().Seq, received) })
	return adopted, pool.CatalogTo(ctx, a.Store, catalog.Goal{Ref: adopted, Keep: adopted.Seq, Displace: true}, progress)
}

// fetchPending fetches the changes after the adopted one. It reports whether a quorum of auditors said that those are all.
func (a *Archive) fetchPending(ctx context.Context, adopted mesh.CatalogRef) (confirmed bool, err error) {
	for last := adopted; ; {
		charter, _, err := a.Store.Charter(last.Seq)
		if err != nil {
			return false, err
		}
		next, holders, quorum := a.pollNext(ctx, last, charter)
		if len(holders) == 0 || !quorum && errors.Is(a.Store.Expect(next), catalog.ErrConflict) {
			return quorum, ctx.Err()
		}
		for _, url := range holders {
			open := changesOf(remote.NewServer(url, auditorClient))
			if err = a.Store.Fetch(ctx, catalog.Goal{Ref: next, Displace: true}, open); err == nil {
				break
			}
		}
		if last = next; err != nil {
			return false, err
		}
	}
}

// checkNotReplaced fails if more servers have a mesh that succeeds the folder's than have its own.
func (a *Archive) checkNotReplaced(ctx context.Context, servers []remote.Server) error {
	var own, later atomic.Int32
	var asking sync.WaitGroup
	for _, s := range servers {
		asking.Go(func() {
			data, _ := s.Get(ctx, layout.Genesis, mesh.MaxGenesisBytes) // no answer is no genesis
			if g, err := mesh.ParseGenesis(data); err == nil && g.ID() == a.Genesis.ID() {
				own.Add(1)
			} else if err == nil && succeeds(g, a.Genesis) {
				later.Add(1)
			}
		})
	}
	if asking.Wait(); later.Load() > own.Load() {
		return errors.New("the auditors say that the mesh has been founded anew since this genesis; give the new one with --genesis")
	}
	return nil
}

// pollNext asks the auditors for the change after last, whose charter is given. It
// returns the one that most hold, their addresses, and whether a quorum answered.
func (a *Archive) pollNext(ctx context.Context, last mesh.CatalogRef, charter *mesh.Charter) (next mesh.CatalogRef, holders []string, quorum bool) {
	var mu sync.Mutex
	var asking sync.WaitGroup
	held, answers := map[mesh.CatalogRef][]string{}, 0
	for _, auditor := range charter.Roster {
		asking.Go(func() {
			c := a.courier(auditor.URL)
			h, err := c.header(ctx, last.Seq+1)
			if h == nil && err == nil {
				if ours, _ := c.has(ctx, last.Seq); !ours {
					err = c.identify(ctx)
				}
			}
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				answers++
			}
			if h != nil && follows(h, last, charter) {
				held[h.Ref()] = append(held[h.Ref()], auditor.URL)
			}
		})
	}
	asking.Wait()
	if len(held) > 0 {
		next = slices.MaxFunc(slices.Collect(maps.Keys(held)), func(x, y mesh.CatalogRef) int { return len(held[x]) - len(held[y]) })
	}
	return next, held[next], answers >= charter.Roster.Quorum()
}

// recoverNames merges the manifests in the mesh, and counts what the folder then has.
func (a *Archive) recoverNames(ctx context.Context, fetcher *fetch.Fetcher, got *Recovered) error {
	if err := a.loadAnyKey(); err != nil {
		return err
	}
	found, _, err := a.mergeNames(ctx, fetcher)
	if err != nil {
		return err
	}
	got.Manifests = len(found.merged)
	if err := cmp.Or(a.Files(func(File) error { got.Files++; return nil }), unreadError(found.unread...)); err != nil {
		return err
	}
	if got.Manifests > 0 || len(found.heads) == 0 {
		return nil
	}
	current := a.Version.Charter().Archive
	why := fmt.Sprintf("the archive's current key has the public half %x", current)
	if a.secret.Public().Sign == current {
		why = "another archive stored them, and this one has not run 'archive place' with a manifest since"
	}
	return fmt.Errorf("%s does not open the names that the mesh holds; %s", a.keyPath, why)
}
