package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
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
	// Confirmed reports that a quorum of auditors has no further change.
	Confirmed bool `json:"confirmed"`
	// Manifests counts those in the mesh whose names the folder now has.
	Manifests int    `json:"manifests"`
	Files     uint64 `json:"files"`
}

// Adopt opens a folder, which may be new, as the archive of a mesh. It has no
// Version until Recover has run.
func Adopt(dir, keyPath string, g *mesh.Genesis) (*Archive, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	a, err := open(dir, keyPath)
	switch {
	case err != nil:
		return nil, err
	case a.Genesis != nil && a.Genesis.ID() != g.ID():
		return nil, fmt.Errorf("%s belongs to another mesh, %q (%s)", dir, a.Genesis.Name, a.Genesis.ID().Short())
	}
	if err := a.Store.Bind(g); err != nil {
		return nil, err
	}
	a.Genesis = g
	return a, durable.Ensure(a.Path(GenesisFile), g.Encode())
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
	before := a.Store.Head()
	confirmed, err := a.fetchChain(ctx, how.Servers)
	if err := errors.Join(err, a.load(), a.Close()); err != nil {
		return nil, err
	}
	got := &Recovered{Catalog: a.Store.Head(), Confirmed: confirmed, SetAside: before.Seq > 0 && a.Store.Expect(before) != nil}
	return got, a.recoverNames(ctx, how.Fetcher, got)
}

// fetchChain fetches the changes that the latest verdict adopted, and then any
// later ones. It reports whether a quorum of auditors said that those are all.
func (a *Archive) fetchChain(ctx context.Context, servers []string) (confirmed bool, err error) {
	pool := remote.New(a.Genesis, remote.Options{Servers: servers, HTTP: auditorClient, RosterHTTP: auditorClient, Now: a.Now})
	adopted := a.Genesis.Catalog
	if found, err := pool.Latest(ctx, pool.Origin()); err == nil { // there may be no verdict yet
		adopted = found.Head.After.Catalog
		pool.SetRoster(found.Charter().Roster)
	}
	var received uint64
	progress := onWrite(func(n int) { received += uint64(n); a.Progress(a.Store.Head().Seq, received) })
	if err := pool.CatalogTo(ctx, a.Store, catalog.Goal{Ref: adopted, Keep: adopted.Seq, Displace: true}, progress); err != nil {
		return false, err
	}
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
			server := remote.Server{URL: strings.TrimSuffix(url, "/"), HTTP: auditorClient}
			open := func(ctx context.Context, seq uint64) (io.ReadCloser, error) {
				return server.Stream(ctx, layout.Change(seq))
			}
			if err = a.Store.Fetch(ctx, catalog.Goal{Ref: next, Displace: true}, open); err == nil {
				break
			}
		}
		if last = next; err != nil {
			return false, err
		}
	}
}

// pollNext asks the auditors for the change after last, whose charter is given. It
// returns the one that most hold, their addresses, and whether a quorum answered.
func (a *Archive) pollNext(ctx context.Context, last mesh.CatalogRef, charter *mesh.Charter) (next mesh.CatalogRef, holders []string, quorum bool) {
	var mu sync.Mutex
	var asking sync.WaitGroup
	held, answers := map[mesh.CatalogRef][]string{}, 0
	for _, auditor := range charter.Roster {
		asking.Go(func() {
			h, err := a.courier(auditor.URL).header(ctx, last.Seq+1)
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
