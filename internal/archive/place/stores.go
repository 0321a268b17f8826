package place

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/storeid"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Every store has a random ID, which daemons and web servers both serve. Holders with one ID count as one copy.
// Nothing proves an ID. A provider that gives another's only makes the two count once, so the archive adds a copy.

const (
	// storesFile has the last answers, for the commands that ask nothing and for the stores that are out of reach.
	storesFile = "stores.json"
	// A store is asked for its ID again after storeAnswerLasts, or after storeSilenceLasts if it gave no answer.
	storeAnswerLasts  = 24 * time.Hour
	storeSilenceLasts = 10 * time.Minute
	// maxStoreID is the length of the longest ID that is believed. It bounds the size of storesFile.
	maxStoreID = 64
)

// notedStores is the content of storesFile, by archive.AddressOf.
type notedStores map[string]notedStore

// A notedStore is what came of asking one address for the ID of its store.
type notedStore struct {
	// ID is the last one that the address gave, or empty.
	ID     string    `json:"id,omitempty"`
	Asked  time.Time `json:"asked"`
	Silent bool      `json:"silent,omitempty"`
	// Held says whether copies were due there. A new store gets its ID with the first one.
	Held bool `json:"held,omitempty"`
}

// due reports whether the address is to be asked again.
func (s notedStore) due(now time.Time, holds bool) bool {
	age := now.Sub(s.Asked).Abs()
	return age > storeAnswerLasts || s.Silent && age > storeSilenceLasts || holds && !s.Held
}

func readStores(a *archive.Archive) notedStores {
	return storesNote.read(a, storesFile) // the next answers mend a damaged note
}

// sharedAddresses finds the providers that serve one store: those that have given one ID, and those that
// are listed at one address, as when a volunteer has joined again with a new key.
func sharedAddresses(v *catalog.Version, noted notedStores, known aliases) health.SharedAddresses {
	type store struct{ id, address string }
	idAt := map[string]string{} // for an address that gives no ID, while one of its aliases does
	for name, literal := range known {
		idAt[literal] = max(idAt[literal], noted[name].ID)
	}
	addresses := lastListed.of(v.Providers())
	at, shared := make(map[store][]mesh.ProviderID, len(addresses)), health.SharedAddresses{}
	for i, p := range v.Providers() {
		if p.Retired {
			continue
		}
		address := addresses[i]
		key := store{address: cmp.Or(known[address], address)}
		if id := cmp.Or(noted[address].ID, noted[key.address].ID, idAt[key.address]); id != "" {
			key = store{id: id}
		}
		at[key] = append(at[key], p.ID)
	}
	for _, providers := range at {
		for _, p := range providers {
			if len(providers) > 1 {
				shared[p] = providers
			}
		}
	}
	return shared
}

// identifyStores asks for the IDs that are due, and for those of the providers in afresh. It passes
// over any other provider that the verdict has failed, since each would cost a timeout.
func (c *copier) identifyStores(ctx context.Context, afresh map[mesh.ProviderID]bool) error {
	if c.DryRun {
		return nil
	}
	h, now, before := c.health.Load(), c.archive.Now(), readStores(c.archive)
	noted, urls, holds := notedStores{}, map[string]string{}, map[string]bool{}
	addresses := lastListed.of(c.known)
	for i, p := range c.known {
		if p.Retired {
			continue
		}
		held, err := c.archive.Version.Holdings(p.ID, h.Epoch)
		if err != nil {
			return err
		}
		address := addresses[i]
		noted[address], holds[address] = before[address], holds[address] || held.Placements > 0
		if afresh[p.ID] || before[address].due(now, held.Placements > 0) && (h.Usable(p.ID) || h.Untested(p.ID)) {
			urls[address] = p.URL
		}
	}
	if len(urls) == 0 {
		return nil
	}
	for address, answer := range c.askStores(ctx, urls) {
		if answer.ID == "" {
			answer.ID = before[address].ID
		}
		answer.Asked, answer.Held = now, holds[address]
		noted[address] = answer
	}
	if err := c.archive.WriteNote(storesFile, noted); err != nil {
		return err
	}
	c.takeUpSharing()
	return nil
}

// takeUpSharing makes the copier go by the newest notes on which providers serve one store.
func (c *copier) takeUpSharing() {
	h := WithOwnKnowledge(c.archive, c.health.Load())
	c.health.Store(h)
	c.members.addresses = h.SharedAddresses
}

// askStores asks the URL of each address. It leaves out the addresses for which no time was left.
func (c *copier) askStores(ctx context.Context, urls map[string]string) notedStores {
	ctx, cancel := context.WithTimeout(ctx, allLookupsTime)
	defer cancel()
	client := c.Fetcher.HTTPClient()
	defer client.CloseIdleConnections()
	var mu sync.Mutex
	var asking errgroup.Group
	asking.SetLimit(lookupsAtOnce)
	answers := notedStores{}
	for address, url := range urls {
		asking.Go(func() error {
			brief, cancel := context.WithTimeout(ctx, min(lookupTime, c.stall()))
			defer cancel()
			id, err := askStoreID(brief, client, url)
			mu.Lock()
			defer mu.Unlock()
			if err == nil || ctx.Err() == nil {
				answers[address] = notedStore{ID: id, Silent: err != nil}
			}
			return nil
		})
	}
	_ = asking.Wait()
	return answers
}

// askStoreID returns the ID of the store at a provider's URL, or "" if the server answers that it has none.
func askStoreID(ctx context.Context, client *http.Client, url string) (string, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(url, "/")+storeid.Path, nil)
	if err != nil {
		return "", err
	}
	req.Header.Set("Cache-Control", "no-cache")
	resp, err := client.Do(req)
	if err != nil {
		return "", err
	}
	defer resp.Body.Close()
	if resp.StatusCode >= http.StatusInternalServerError || resp.StatusCode == http.StatusTooManyRequests {
		return "", errors.New(resp.Status)
	}
	data, err := io.ReadAll(io.LimitReader(resp.Body, storeid.MaxBytes))
	found, malformed := storeid.Decode(url, data)
	if resp.StatusCode != http.StatusOK || malformed != nil || len(found.ID) > maxStoreID {
		return "", err
	}
	return found.ID, nil
}
