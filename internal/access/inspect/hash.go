package inspect

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// checkedBlocks is how many blocks of a keyed hash are compared with the bytes.
const checkedBlocks = 8

// Hash has a daemon hash up to 256 MiB of a copy under a new key, and commit to the digests before a deadline.
// It then checks some. That needs no other holder, and bounds what a borrower can fetch in the time.
func (t *Tester) Hash(ctx context.Context, c Copy) Result {
	r := Result{Asked: checkedBlocks}
	if c.Size == 0 || c.At.Stock {
		return r.as(inspection.Void, "only a daemon's copy with some bytes can be hashed")
	}
	longest := inspection.HashBlocks.Longest
	offset := draw(c.Size) / longest * longest
	length := min(longest, c.Size-offset)
	order := newOrder(inspection.Hash, c, offset, length, inspection.TimeFor(length, inspection.LeastHashRate, t.Answer))
	order.Sign(t.Secret, t.Mesh, c.At.Key)
	client := t.client()
	defer client.close()
	root, err := client.await(ctx, c.At, order, order.Lasts)
	r.Took = time.Since(order.Issued)
	refused, _ := errors.AsType[refusal](err)
	switch {
	case ctx.Err() != nil || ownTrouble(err):
		return r.as(inspection.Void, "%v", errors.Join(ctx.Err(), err))
	case errors.Is(err, errWorking) || refused.status == http.StatusGatewayTimeout:
		return t.explain(ctx, c, r.as(inspection.Slow, "it did not hash %d bytes in %v", length, order.Lasts.Round(time.Millisecond)))
	case refused.status == http.StatusGone:
		return t.explain(ctx, c, r.as(inspection.Missing, "%v", err))
	case err != nil:
		return t.explain(ctx, c, r.as(inspection.Refused, "%v", err))
	case len(root) != len(mesh.ItemID{}):
		return t.explain(ctx, c, r.as(inspection.Refused, "its answer is no hash: %.50q", root))
	}
	return t.checkList(ctx, c, order, mesh.ItemID(root), r)
}

// checkList compares random blocks with their digests. The daemon serves the list of those as it does an item.
func (t *Tester) checkList(ctx context.Context, c Copy, order *inspection.Order, root mesh.ItemID, r Result) Result {
	blocks, key := inspection.HashBlocks, order.Digest(t.Mesh, c.At.Key)
	list := Copy{At: c.At, Item: root, Size: blocks.Count(order.Length) * blocks.Digest}
	for ; r.Served < checkedBlocks; r.Served++ {
		i := draw(blocks.Count(order.Length))
		want, err := t.digestOf(ctx, c, blocks, key, order, i)
		var got []byte
		if err == nil {
			got, err = t.insist(ctx, list, content.Range{Offset: i * blocks.Digest, Length: blocks.Digest})
		}
		switch {
		case t.voids(c, err):
			return r.as(inspection.Void, "%v", err)
		case saysMissing(err):
			return t.explain(ctx, c, r.as(inspection.Missing, "block %d: %v", i, err))
		case err != nil:
			return t.explain(ctx, c, r.as(inspection.Refused, "block %d: %v", i, err))
		}
		if r.Awake = true; !bytes.Equal(got, want) {
			return r.as(inspection.Wrong, "its hash of the block at byte %d is wrong", order.Offset+i*blocks.Size)
		}
	}
	return r.as(inspection.Passed, "it hashed %d bytes in %v", order.Length, r.Took.Round(time.Millisecond))
}

// digestOf reads one block of an order's range, and hashes it.
func (t *Tester) digestOf(ctx context.Context, c Copy, blocks inspection.Blocks, key mesh.Hash, order *inspection.Order, i uint64) ([]byte, error) {
	data, err := t.insist(ctx, c, content.Range{Offset: order.Offset + i*blocks.Size, Length: min(blocks.Size, order.Length-i*blocks.Size)})
	list := blocks.Under(key)
	_, _ = list.Write(data) // it never fails
	return list.Digests(), err
}

// insist reads what a provider has already committed to, so haste gains nothing.
func (t *Tester) insist(ctx context.Context, c Copy, r content.Range) (data []byte, err error) {
	for range 2 {
		if data, err = read(ctx, t.Fetcher.Within(2*t.Answer), c, r); err == nil {
			break
		}
	}
	return data, err
}
