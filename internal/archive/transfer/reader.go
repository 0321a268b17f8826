package transfer

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/line"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A Reader fetches items from the holders that the archive's own catalog lists, so
// it needs no auditor. It is safe for concurrent use.
type Reader struct {
	Line    *line.Line      // shared by its reads, and by the uploads of what it reads
	Fetcher download.Reader // reads over line
	plain   *fetch.Fetcher  // what Fetcher is made from
	Version *catalog.Version
	archive *archive.Archive // only for its notes
	health  *health.Health   // nil if there is no verdict to go by
	poor    sync.Map         // a set of the names of providers that have failed it, or been slow
}

// NewReader returns a reader of the newest version, which other commands may prune meanwhile.
func NewReader(a *archive.Archive, fetcher *fetch.Fetcher, health *health.Health) (*Reader, error) {
	shared := line.New()
	shared.Mute = func(ctx context.Context, name string) bool {
		client := fetcher.HTTPClient()
		defer client.CloseIdleConnections()
		return Silence(ctx, client, strings.TrimPrefix(name, UploadsTo)) != nil
	}
	return &Reader{Line: shared, Fetcher: download.Over(shared, fetcher), plain: fetcher, archive: a, Version: a.Version, health: health}, a.Version.KeepItems()
}

// Read calls run with an item's holders, and learns from how they do. The doubtful
// ones are asked last, as are those that the verdict does not pass. It notes any damage, so that no release relies on that copy.
func (r *Reader) Read(id mesh.ItemID, doubtful []mesh.ProviderID, run func(download.Item) ([]download.Share, error)) error {
	it, err := archive.ListedIn(r.Version, id)
	if err != nil {
		return err
	}
	from := download.Item{ID: id, Size: it.Size}
	order := rand.Perm(len(it.Holders))
	for _, i := range order {
		p, tier := &r.Version.Providers()[it.Holders[i].Provider], download.Preferred
		if h := r.health; slices.Contains(doubtful, p.ID) || h != nil && (!h.Serves(health.Placed{Item: id, Provider: p.ID}) || h.Lost[health.Placed{Item: id, Provider: p.ID}] || !h.Finished(it.Holders[i])) {
			tier = download.LastResort
		} else if _, poor := r.poor.Load(p.Name); poor {
			tier = download.Backup
		}
		from.Holders = append(from.Holders, download.Holder{Source: fetch.Source{URL: p.URL, Stock: p.Kind == catalog.Stock, Key: p.Key}, Name: p.Name, Tier: tier})
	}
	shares, err := run(from)
	for _, s := range shares {
		if s.Err != nil || s.Slow {
			r.poor.Store(from.Holders[s.Holder].Name, true)
		}
		holder := it.Holders[order[s.Holder]]
		if fetch.OutcomeOf(s.Err) == mesh.BadData && (holder.Due == 0 || r.health != nil && r.health.Finished(holder)) {
			DamageNotes.Write(r.archive, health.Placed{Item: id, Provider: holder.Provider}, s.FailedAt)
		}
	}
	return err
}

// Whole returns an item that fits in memory.
func (r *Reader) Whole(ctx context.Context, id mesh.ItemID) ([]byte, error) {
	var data bytes.Buffer
	err := r.Read(id, nil, func(it download.Item) ([]download.Share, error) {
		return download.Range(ctx, r.Fetcher, it, 0, it.Size, &data)
	})
	return data.Bytes(), err
}

// Verify reads a range of one provider's copy, past any cache, and fails unless the bytes are the item's.
// It then returns the offset that failed.
func (r *Reader) Verify(ctx context.Context, p *catalog.Provider, id mesh.ItemID, size, offset, length uint64) (failedAt uint64, err error) {
	only := download.Holder{Source: fetch.Source{URL: p.URL, Stock: p.Kind == catalog.Stock}, Name: p.Name}
	shares, err := download.Range(ctx, download.Over(r.Line, r.plain.Fresh()), download.Item{ID: id, Size: size, Holders: []download.Holder{only}}, offset, length, io.Discard)
	if err != nil && len(shares) > 0 && shares[0].Err != nil {
		return shares[0].FailedAt, shares[0].Err
	}
	return offset, err
}
