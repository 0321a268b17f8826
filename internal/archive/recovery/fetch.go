package recovery

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// poolOf returns the given servers, and the auditors of the genesis and of the folder's newest charter.
// It takes the last verdict also from auditors that wait for the word. That may not be the latest, but what it has adopted is final.
func poolOf(a *archive.Archive, servers []string) *remote.Pool {
	client := remote.CatchingUp(deliver.AuditorClient)
	pool := remote.New(a.Genesis, remote.Options{Servers: servers, HTTP: client, RosterHTTP: client, Now: a.Now})
	if a.Version != nil {
		pool.SetRoster(slices.Concat(a.Genesis.Charter.Roster, a.Version.Charter().Roster))
	}
	return pool
}

// fetchAdopted fetches the changes that the latest verdict adopted, and returns the last. With no verdict, that is the last which the folder knows of.
func fetchAdopted(ctx context.Context, a *archive.Archive, pool *remote.Pool) (mesh.CatalogRef, error) {
	adopted := a.Adopted()
	if found, err := pool.Latest(ctx, pool.Origin()); err == nil { // there may be no verdict yet
		adopted = found.Head.After.Catalog
		pool.SetRoster(found.Charter().Roster)
	} else if err := checkNotReplaced(ctx, a, pool.Servers()); err != nil {
		return adopted, err
	}
	var received uint64
	progress := transfer.OnWrite(func(n int) { received += uint64(n); a.Progress(a.Store.Head().Seq, received) })
	err := pool.CatalogTo(ctx, a.Store, catalog.Goal{Ref: adopted, Keep: adopted.Seq, Displace: true}, progress)
	if err == nil {
		a.NoteAdopted(adopted)
	}
	return adopted, err
}

// fetchPending fetches the changes after the adopted one, up to any of a void key. It reports whether a quorum of auditors said that those are all.
// Where the roster of a change's time does not answer, as when it has long left, the pool's servers are asked.
func fetchPending(ctx context.Context, a *archive.Archive, pool *remote.Pool, adopted mesh.CatalogRef, void ...keys.SignKey) (confirmed bool, err error) {
	for last := adopted; ; {
		charter, _, err := a.Store.Charter(last.Seq)
		if err != nil {
			return false, err
		}
		charter = withoutKeys(charter, void)
		next, holders, quorum := PollNext(ctx, a, last, charter)
		if len(holders) == 0 && !quorum {
			next, holders, _ = poll(ctx, a, last, charter, othersThan(charter.Roster, pool))
		}
		if len(holders) == 0 || !quorum && errors.Is(a.Store.Expect(next), catalog.ErrConflict) {
			return quorum, ctx.Err()
		}
		for _, url := range holders {
			open := archive.ChangesOf(remote.NewServer(url, deliver.AuditorClient))
			if err = a.Store.Fetch(ctx, catalog.Goal{Ref: next, Displace: true}, open); err == nil {
				break
			}
		}
		if last = next; err != nil {
			return false, err
		}
	}
}

func othersThan(roster mesh.Roster, pool *remote.Pool) (urls []string) {
	for _, s := range pool.Servers() {
		if !slices.ContainsFunc(roster, func(a mesh.Auditor) bool { return a.URL == s.URL }) {
			urls = append(urls, s.URL)
		}
	}
	return urls
}

// checkNotReplaced fails if more servers have a mesh that succeeds the folder's than have its own.
func checkNotReplaced(ctx context.Context, a *archive.Archive, servers []remote.Server) error {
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

// PollNext asks the auditors for the change after last, whose charter is given. It
// returns the one that most hold, their addresses, and whether a quorum answered.
func PollNext(ctx context.Context, a *archive.Archive, last mesh.CatalogRef, charter *mesh.Charter) (next mesh.CatalogRef, holders []string, quorum bool) {
	var urls []string
	for _, auditor := range charter.Roster {
		urls = append(urls, auditor.URL)
	}
	next, holders, answers := poll(ctx, a, last, charter, urls)
	return next, holders, answers >= charter.Roster.Quorum()
}

// poll is PollNext for any servers. It waits for no more once so many hold one change that no other can have more.
func poll(ctx context.Context, a *archive.Archive, last mesh.CatalogRef, charter *mesh.Charter, urls []string) (next mesh.CatalogRef, holders []string, answers int) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var mu sync.Mutex
	var asking sync.WaitGroup
	held := map[mesh.CatalogRef][]string{}
	for _, url := range urls {
		asking.Go(func() {
			c := deliver.NewCourier(a, url)
			h, err := c.Header(ctx, last.Seq+1)
			if h == nil && err == nil {
				if ours, _ := c.Has(ctx, last.Seq); !ours {
					err = c.Identify(ctx)
				}
			}
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				answers++
			}
			if h != nil && deliver.Follows(h, last, charter) {
				if held[h.Ref()] = append(held[h.Ref()], url); len(held[h.Ref()]) >= charter.Roster.Quorum() {
					stop()
				}
			}
		})
	}
	asking.Wait()
	if len(held) > 0 {
		next = slices.MaxFunc(slices.Collect(maps.Keys(held)), func(x, y mesh.CatalogRef) int { return len(held[x]) - len(held[y]) })
	}
	return next, held[next], answers
}
