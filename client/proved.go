package client

import (
	"context"

	lru "github.com/hashicorp/golang-lru/v2"
)

// maxProvedItems bounds provedItems to some megabytes.
const maxProvedItems = 4096

// provedItems remembers what verdicts have proved of the items that were read last.
// So many reads of one item, as in ranges, ask the auditors only once a verdict.
type provedItems struct{ cache *lru.Cache[provedKey, *Item] }

type provedKey struct {
	verdict Hash
	id      ItemID
}

func newProvedItems() provedItems {
	cache, _ := lru.New[provedKey, *Item](maxProvedItems) // it fails only for a size under 1
	return provedItems{cache}
}

// item is v.Item. Callers share the result, and must not change it.
func (p provedItems) item(ctx context.Context, v *Verdict, id ItemID) (*Item, error) {
	key := provedKey{v.Root, id}
	if item, known := p.cache.Get(key); known {
		return item, nil
	}
	item, err := v.Item(ctx, id)
	if err == nil {
		p.cache.Add(key, item)
	}
	return item, err
}
