package takedown

import (
	"cmp"
	"context"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/statement"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// askedAtOnce is how many providers are asked at a time. Each gets one request at a time.
const askedAtOnce = 128

// AskHolders fills in Stock, Deaf and Unasked. It asks every provider on which the chain has ever placed one of the items, or a shard with their bytes.
//
// A daemon that follows the mesh's verdicts refuses those by itself, and so will one that is down; see followers.
// Any other provider that does not answer counts as serving until it is retired.
func (p *Plan) AskHolders(ctx context.Context, a *archive.Archive, fetcher *fetch.Fetcher) error {
	if err := p.stripes().read(ctx, a); err != nil {
		return err
	}
	held, err := pastCopies(ctx, a, slices.AppendSeq(slices.Clone(p.Items), maps.Keys(p.past.shards)))
	if err != nil {
		return err
	}
	following, err := loadFollowers(a)
	if err != nil {
		return err
	}
	client := fetcher.HTTPClient()
	defer client.CloseIdleConnections()
	var mu sync.Mutex
	var asking errgroup.Group
	asking.SetLimit(askedAtOnce)
	p.Stock, p.Deaf, p.Unasked = nil, nil, nil
	for id, items := range held {
		h := holder{a.Version.Providers()[id], client}
		asking.Go(func() error {
			var served []Copy
			list, deaf, answered := &p.Stock, false, true
			if h.Kind == catalog.Daemon && a.Genesis != nil {
				list = &p.Deaf
				deaf, answered = h.isDeaf(ctx, a.Genesis)
			}
			if h.Kind != catalog.Daemon || deaf {
				served = h.stillServed(ctx, items)
			}
			mu.Lock()
			defer mu.Unlock()
			*list = append(*list, served...)
			if answered && list == &p.Deaf {
				following.Answers[id] = !deaf
			} else if !answered && !h.Retired && !following.has(id) {
				p.Unasked = append(p.Unasked, h.Name)
			}
			return nil
		})
	}
	_ = asking.Wait() // they give no errors
	slices.Sort(p.Unasked)
	for _, list := range [][]Copy{p.Stock, p.Deaf} {
		slices.SortFunc(list, func(x, y Copy) int {
			return cmp.Or(cmp.Compare(x.Provider, y.Provider), catalog.CompareIDs(x.Item, y.Item))
		})
	}
	if ctx.Err() != nil || !p.carried {
		return ctx.Err()
	}
	return following.save(a)
}

// pastCopies returns, by provider, those of some items that any change has placed there.
// An item that no change has is from before the archive started again, and any stock server may have it.
func pastCopies(ctx context.Context, a *archive.Archive, ids []mesh.ItemID) (map[mesh.ProviderID]map[mesh.ItemID]bool, error) {
	seen, held := map[mesh.ItemID]bool{}, map[mesh.ProviderID]map[mesh.ItemID]bool{}
	for _, id := range ids {
		seen[id] = false
	}
	add := func(p mesh.ProviderID, id mesh.ItemID) {
		if held[p] == nil {
			held[p] = map[mesh.ItemID]bool{}
		}
		held[p][id] = true
	}
	for seq := range a.Version.Ref().Seq {
		err := a.Store.ItemsEditedBy(seq+1, func(it catalog.Item, _ bool) {
			if _, sought := seen[it.ID]; sought {
				seen[it.ID] = true
				for _, h := range it.Holders {
					add(h.Provider, it.ID)
				}
			}
		})
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
	}
	maps.DeleteFunc(seen, func(_ mesh.ItemID, is bool) bool { return is })
	for _, p := range a.Version.Providers() {
		for id := range seen {
			if p.Kind == catalog.Stock {
				add(p.ID, id)
			}
		}
	}
	return held, nil
}

type holder struct {
	catalog.Provider
	client *http.Client
}

// stillServed returns those of some items that the holder may go on serving after a takedown.
func (h holder) stillServed(ctx context.Context, items map[mesh.ItemID]bool) (served []Copy) {
	answers := true
	for id := range items {
		status := 0
		if answers {
			path := content.ItemPath(id)
			if h.Kind == catalog.Daemon {
				path = string(content.AppendRead(nil, id, content.Range{Length: 1}))
			}
			status, _ = h.get(ctx, path)
			answers = status != 0
		}
		switch status {
		case http.StatusNotFound, http.StatusGone, http.StatusForbidden, http.StatusUnavailableForLegalReasons:
		default:
			if status/100 == 2 || !h.Retired {
				served = append(served, Copy{id, h.Name})
			}
		}
	}
	return served
}

// isDeaf reports whether a daemon answers, and does not show that it follows a mesh. One that does signs a statement for it.
func (h holder) isDeaf(ctx context.Context, g *mesh.Genesis) (deaf, answered bool) {
	q := statement.Ask(0)
	status, answer := h.get(ctx, statement.Path+"?"+q.Query())
	if status != http.StatusOK {
		return status == http.StatusNotFound, status == http.StatusNotFound
	}
	_, err := statement.Open(answer, h.ID, h.Key, g.ID(), q)
	return err != nil, true
}

// get returns the status of an answer, or 0 if there is none, and the start of its body.
func (h holder) get(ctx context.Context, path string) (status int, body []byte) {
	ctx, cancel := context.WithTimeout(ctx, transfer.AskTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(h.URL, "/")+"/"+strings.TrimPrefix(path, "/"), nil)
	if err != nil {
		return 0, nil
	}
	if h.Kind == catalog.Stock {
		req.Header.Set("Range", "bytes=0-0")
	}
	resp, err := h.client.Do(req)
	if err != nil {
		return 0, nil
	}
	defer resp.Body.Close()
	if body, err = io.ReadAll(io.LimitReader(resp.Body, statement.MaxBytes)); err != nil {
		return 0, nil
	}
	return resp.StatusCode, body
}
