package packer

import (
	"context"
	"sync"
	"time"

	uploading "github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
)

// askBackEvery is well within the hour for which a daemon lends a shard.
const askBackEvery = 20 * time.Minute

// askBack has the holders of some unlisted stripes serve them, although a takedown may have closed them.
func (w *writer) askBack(ctx context.Context, way []part) {
	for _, p := range way {
		p.asking.Lock()
		if time.Since(p.askedBack) > askBackEvery {
			w.askHolders(ctx, p.note)
			p.askedBack = time.Now()
		}
		p.asking.Unlock()
	}
}

func (w *writer) askHolders(ctx context.Context, n *note) {
	ctx, cancel := context.WithTimeout(ctx, transfer.AskTimeout)
	defer cancel()
	u := uploading.Uploader{HTTP: w.how.Fetcher.HTTPClient(), Secret: w.sender.Secret()}
	defer u.HTTP.CloseIdleConnections()
	var asking sync.WaitGroup
	for _, h := range n.readable(w.sender.Reader().Version, 0).Holders {
		asking.Go(func() { u.AskBack(ctx, h.URL, h.Key, n.Stripe.Shards[h.Shard]) })
	}
	asking.Wait()
}
