package synth

import (
	"sync"

	"lukechampine.com/blake3/guts"

	"github.com/auditmesh/auditmesh/internal/format/stripe"
)

// A shard's tail stands for the zeros after its last cell. With these numbers of rows
// and lengths of tails, shards have about as many different sizes as those of real full stripes.
const (
	rowChoices     = 341
	trailerChoices = 48
)

// WithShards returns the collection in which the items from number first on are shards, so many to a stripe.
// They have the sizes and the proofs of shards, but they are no code words, so nothing can be decoded from them.
func (c *Content) WithShards(first, inStripe int) *Content {
	with := *c
	with.firstShard, with.shards = first, inStripe
	with.filler = sync.OnceValue(func() *filler { return newFiller(shardChunks(stripe.MaxRows) >> groupHeight) })
	return &with
}

// StripeShape returns the number of rows in a stripe, and of bytes after each shard's last cell.
func (c *Content) StripeShape(number int) (rows, trailer int) {
	shape := int(Uniform(c.seed, streamShape, uint64(number)) * rowChoices * trailerChoices)
	return stripe.MaxRows - shape/trailerChoices, tailSize - shape%trailerChoices
}

func shardChunks(rows int) int { return (stripe.HeaderSize + rows*stripe.CellSize) / guts.ChunkSize }
