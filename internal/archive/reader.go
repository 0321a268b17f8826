package archive

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/line"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A reader fetches items from the holders that the archive's own catalog lists, so
// it needs no auditor. It is safe for concurrent use.
type reader struct {
	line    *line.Line      // shared by its reads, and by the uploads of what it reads
	fetcher download.Reader // reads over line
	version *catalog.Version
	health  *Health  // nil if there is no verdict to go by
	poor    sync.Map // a set of the names of providers that have failed it, or been slow
}

// newReader returns a reader of the newest version, which other commands may prune meanwhile.
func (a *Archive) newReader(fetcher *fetch.Fetcher, health *Health) (*reader, error) {
	shared := line.New()
	shared.Mute = func(ctx context.Context, name string) bool {
		client := fetcher.HTTPClient()
		defer client.CloseIdleConnections()
		return silence(ctx, client, strings.TrimPrefix(name, uploadsTo)) != nil
	}
	return &reader{line: shared, fetcher: download.Over(shared, fetcher), version: a.Version, health: health}, a.Version.KeepItems()
}

// read calls run with an item's holders, and learns from how they do. The doubtful
// ones are asked last, as are those that the verdict does not pass.
func (r *reader) read(id mesh.ItemID, doubtful []mesh.ProviderID, run func(download.Item) ([]download.Share, error)) error {
	it, err := listedIn(r.version, id)
	if err != nil {
		return err
	}
	from := download.Item{ID: id, Size: it.Size}
	for _, i := range rand.Perm(len(it.Holders)) {
		p, tier := &r.version.Providers()[it.Holders[i].Provider], download.Preferred
		if h := r.health; slices.Contains(doubtful, p.ID) || h != nil && (!h.serves(Placed{id, p.ID}) || h.Lost[Placed{id, p.ID}] || !h.finished(it.Holders[i])) {
			tier = download.LastResort
		} else if _, poor := r.poor.Load(p.Name); poor {
			tier = download.Backup
		}
		from.Holders = append(from.Holders, download.Holder{Source: fetch.Source{URL: p.URL, Stock: p.Kind == catalog.Stock}, Name: p.Name, Tier: tier})
	}
	shares, err := run(from)
	for _, s := range shares {
		if s.Err != nil || s.Slow {
			r.poor.Store(from.Holders[s.Holder].Name, true)
		}
	}
	return err
}

// whole returns an item that fits in memory.
func (r *reader) whole(ctx context.Context, id mesh.ItemID) ([]byte, error) {
	var data bytes.Buffer
	err := r.read(id, nil, func(it download.Item) ([]download.Share, error) {
		return download.Range(ctx, r.fetcher, it, 0, it.Size, &data)
	})
	return data.Bytes(), err
}
