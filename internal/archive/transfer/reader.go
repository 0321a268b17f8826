package transfer

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/line"
	"github.com/auditmesh/auditmesh/internal/access/shards"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// keptFor is how long a connection to the holder of a shard is kept for the next request.
const keptFor = 2 * time.Second

// A Reader fetches items from the holders that the archive's own catalog lists, so
// it needs no auditor. It is safe for concurrent use.
type Reader struct {
	Line    *line.Line      // shared by its reads, and by the uploads of what it reads
	Fetcher download.Reader // reads over line
	Shards  *shards.Reader  // reads stripes, and is not on the line
	plain   *fetch.Fetcher  // what Fetcher is made from
	keeping *fetch.Fetcher  // plain, with connections that stay open
	Version *catalog.Version
	archive *archive.Archive // only for its notes
	health  *health.Health   // nil if there is no verdict to go by
	poor    sync.Map         // a set of the names of providers that have failed it, or been slow
	failed  sync.Map         // the IDs of the providers that are in FailedReadNotes
}

// NewReader returns a reader of the newest version, which other commands may prune meanwhile.
func NewReader(a *archive.Archive, fetcher *fetch.Fetcher, health *health.Health) (*Reader, error) {
	shared := line.New()
	shared.Mute = func(ctx context.Context, name string) bool {
		client := fetcher.HTTPClient()
		defer client.CloseIdleConnections()
		return Silence(ctx, client, strings.TrimPrefix(name, UploadsTo)) != nil
	}
	keeping := fetcher
	if fetcher != nil { // a caller that needs no bytes may have none
		keeping = fetcher.Keeping(fetch.NewPool(shards.KeptConnections, keptFor))
	}
	return &Reader{Line: shared, Fetcher: download.Over(shared, fetcher), Shards: shards.NewReader(keeping), plain: fetcher, keeping: keeping, archive: a, Version: a.Version, health: health}, a.Version.KeepItems()
}

// Read calls run with an item's holders and stripes, and learns from how they do. The doubtful
// ones are asked last, as are those that the verdict does not pass. It notes any damage, so that no release relies on that copy.
func (r *Reader) Read(id mesh.ItemID, doubtful []mesh.ProviderID, run func(download.Item) ([]download.Share, error)) error {
	it, err := archive.ListedIn(r.Version, id)
	if err != nil {
		return err
	}
	return r.ReadItem(it, doubtful, run)
}

// ReadItem is Read for an item that need not be listed. Its stripes may still have its bytes.
func (r *Reader) ReadItem(it catalog.Item, doubtful []mesh.ProviderID, run func(download.Item) ([]download.Share, error)) error {
	id := it.ID
	coded, err := shards.ItemIn(r.Version, id, it.Size, r.Tier)
	if err != nil {
		return err
	}
	stripes := r.Shards.Source(coded)
	from := download.Item{ID: id, Size: it.Size, Coded: stripes.Ways()}
	order := rand.Perm(len(it.Holders))
	for _, i := range order {
		p, tier := &r.Version.Providers()[it.Holders[i].Provider], r.Tier(id, it.Holders[i])
		if slices.Contains(doubtful, p.ID) {
			tier = download.LastResort
		}
		from.Holders = append(from.Holders, download.Holder{Source: fetch.Source{URL: p.URL, Stock: p.Kind == catalog.Stock, Key: p.Key}, Name: p.Name, Tier: tier})
	}
	shares, err := run(from)
	for _, s := range shares {
		if s.Err != nil || s.Slow {
			r.poor.Store(from.Holders[s.Holder].Name, true)
		}
		r.noteDamage(id, it.Holders[order[s.Holder]], s.Err, s.FailedAt)
	}
	r.NoteShares(stripes.Shares)
	return err
}

// FreshShards returns a reader of stripes whose bytes come from the holders' stores, and not from a cache in front of them.
func (r *Reader) FreshShards() *shards.Reader {
	return shards.NewReader(r.plain.Fresh().Keeping(fetch.NewPool(shards.KeptConnections, keptFor)))
}

// Tier says when to ask the holder of an item or a shard. It is a shards.Ranking.
func (r *Reader) Tier(id mesh.ItemID, holder catalog.Holder) download.Tier {
	placed := health.Placed{Item: id, Provider: holder.Provider}
	if h := r.health; h != nil && (!h.Serves(placed) || h.Lost[placed] || !h.Finished(holder)) {
		return download.LastResort
	}
	if _, poor := r.poor.Load(r.Version.Providers()[holder.Provider].Name); poor {
		return download.Backup
	}
	return download.Preferred
}

// NoteShares notes the damage that a read of stripes has met.
func (r *Reader) NoteShares(shares []shards.Share) {
	for _, s := range shares {
		if s.Err == nil {
			continue
		}
		shard, _, _ := r.Version.Item(s.ID) // if that fails, it has no holder
		if holder, holds := shard.Holder(s.Provider); holds {
			r.noteDamage(s.ID, holder, s.Err, s.FailedAt)
		}
	}
}

func (r *Reader) noteDamage(id mesh.ItemID, holder catalog.Holder, failure error, at uint64) {
	if fetch.OutcomeOf(failure) == mesh.NoAnswer && r.Tier(id, holder) != download.LastResort {
		if _, noted := r.failed.LoadOrStore(holder.Provider, true); !noted {
			NoteFailedRead(r.archive, holder.Provider)
		}
	}
	if fetch.OutcomeOf(failure) == mesh.BadData && (holder.Due == 0 || r.health != nil && r.health.Finished(holder)) {
		DamageNotes.Write(r.archive, health.Placed{Item: id, Provider: holder.Provider}, at)
	}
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
	return r.ReadFrom(ctx, p, download.Item{ID: id, Size: size}, offset, length, io.Discard)
}

// ReadFrom is Verify that writes the bytes.
func (r *Reader) ReadFrom(ctx context.Context, p *catalog.Provider, it download.Item, offset, length uint64, to io.Writer) (failedAt uint64, err error) {
	it.Holders = []download.Holder{{Source: fetch.Source{URL: p.URL, Stock: p.Kind == catalog.Stock}, Name: p.Name}}
	shares, err := download.Range(ctx, download.Over(r.Line, r.plain.Fresh()), it, offset, length, to)
	if err != nil && len(shares) > 0 && shares[0].Err != nil {
		return shares[0].FailedAt, shares[0].Err
	}
	return offset, err
}
