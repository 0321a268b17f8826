package packer

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Whoever has a depositor's key and a file's bytes can store the file first, in a stripe that gives it today and will not
// last: one with a weak code, with few holders, or with wrong parity. Whoever then places the file may delete it.

// comparedAtOnce is how much of each shard is held at a time, for each stripe that is being checked.
const comparedAtOnce = 4 * stripe.CellSize

// A truster decides whether the stripes that other folders have listed are as good for some items as this folder's own would be.
type truster struct {
	reader  *transfer.Reader
	stripes *health.Stripes
	// wanted has the code that each item would get, which is zero if it would get so many whole copies.
	wanted map[mesh.ItemID]stripe.Code
	copies int
	stolen map[stripe.ID]bool
}

func (p *Packer) newTruster(ids []mesh.ItemID) (*truster, error) {
	a, h := p.archive, place.Newest(p.archive, p.how)
	paths := map[mesh.ItemID][]string{}
	errNames := names.FilesOf(a, ids, func(f names.File) error { paths[f.ID] = append(paths[f.ID], f.Path); return nil })
	reader, errReader := transfer.NewReader(a, p.how.Fetcher, h)
	stripes, errStripes := place.Stripes(a, h)
	copies, errCopies := place.UsualCopies(a)
	if err := cmp.Or(errNames, errReader, errStripes, errCopies); err != nil {
		return nil, err
	}
	t, homes := &truster{reader, stripes, map[mesh.ItemID]stripe.Code{}, copies, StolenStripes(a)}, stripes.Homes.InService(a.Version)
	for _, id := range ids {
		t.wanted[id] = p.Codes.For(homes, paths[id]...)
	}
	return t, nil
}

// hasGoodCode reports whether each stripe of a layout has a code that will do for an item.
func (t *truster) hasGoodCode(id mesh.ItemID, layout stripe.Layout) bool {
	return !slices.ContainsFunc(layout, func(e stripe.Extent) bool {
		s, listed, _ := stripe.Get(t.reader.Version, e.Stripe) // at worst the item gets a stripe too many
		if wanted := t.wanted[id]; wanted != (stripe.Code{}) {
			return !listed || s.Code.CompareSafety(wanted) < 0
		}
		return !listed || CheckReplaces(s.Code, t.copies) != nil
	})
}

// keepSound takes out the layouts that have a stripe which a stolen key has listed, or with too few holders, or whose shards disagree there.
func (t *truster) keepSound(ctx context.Context, layouts map[mesh.ItemID]stripe.Layout) {
	byStripe := map[stripe.ID][]stripe.Extent{}
	for _, layout := range layouts {
		for _, e := range layout {
			byStripe[e.Stripe] = append(byStripe[e.Stripe], e)
		}
	}
	var poor sync.Map
	var checks errgroup.Group
	checks.SetLimit(stripesAtOnce)
	for id, extents := range byStripe {
		checks.Go(func() error {
			if st, _ := t.stripes.Get(id); st == nil || t.stolen[id] || st.Present() < st.Code.RebuildAt() || !t.shardsAgree(ctx, st, spansOf(st.Code, extents)) {
				poor.Store(id, true)
			}
			return nil
		})
	}
	_ = checks.Wait() // they give no errors
	maps.DeleteFunc(layouts, func(_ mesh.ItemID, l stripe.Layout) bool {
		return slices.ContainsFunc(l, func(e stripe.Extent) bool { _, is := poor.Load(e.Stripe); return is })
	})
}

// A span is a range of every shard.
type span struct{ from, to uint64 }

// spansOf returns the ranges from which some extents would be decoded. Those that lie close are joined.
func spansOf(code stripe.Code, extents []stripe.Extent) (joined []span) {
	var spans []span
	for _, e := range extents {
		at, length := code.Rows(e.Offset, e.Length)
		if inCell := e.Offset % stripe.CellSize; inCell+e.Length <= stripe.CellSize {
			at, length = at+inCell, e.Length
		}
		spans = append(spans, span{at, at + length})
	}
	slices.SortFunc(spans, func(x, y span) int { return cmp.Compare(x.from, y.from) })
	for _, s := range spans {
		if last := len(joined) - 1; last >= 0 && s.from <= joined[last].to+stripe.CellSize {
			joined[last].to = max(joined[last].to, s.to)
		} else {
			joined = append(joined, s)
		}
	}
	return joined
}

// shardsAgree reads some spans from every shard. It reports whether more than halfway from K to the threshold
// answer, and all of those agree. Any K of them then give the same items.
func (t *truster) shardsAgree(ctx context.Context, st *health.Stripe, spans []span) bool {
	coder, err := stripe.NewCoder(st.Code)
	if err != nil {
		return false
	}
	blocks, answering := make([][]byte, st.Code.N), make([]int, st.Code.N)
	for i := range answering {
		answering[i] = i
	}
	for _, s := range spans {
		for at := s.from; at < s.to; at += comparedAtOnce {
			for i := range blocks {
				blocks[i] = blocks[i][:0]
			}
			var reads sync.WaitGroup
			for _, i := range answering {
				reads.Go(func() { blocks[i] = t.read(ctx, st, i, at, min(comparedAtOnce, s.to-at), blocks[i]) })
			}
			reads.Wait()
			answering = slices.DeleteFunc(answering, func(i int) bool { return len(blocks[i]) == 0 })
			if len(answering) <= st.Halfway() || coder.Verify(blocks) != nil {
				return false
			}
		}
	}
	return true
}

// read appends a range of a shard to an empty buffer, or nothing if no holder that counts sends it.
func (t *truster) read(ctx context.Context, st *health.Stripe, shard int, at, length uint64, empty []byte) []byte {
	for _, c := range st.Shards[shard] {
		if c.State <= plan.Unverified {
			got, p := bytes.NewBuffer(empty), &t.reader.Version.Providers()[c.Provider]
			if _, err := t.reader.ReadFrom(ctx, p, download.Item{ID: st.Record.Shards[shard], Size: st.ID.ShardSize()}, at, length, got); err == nil {
				return got.Bytes()
			}
		}
	}
	return empty
}
