package gateway

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/auditmesh/auditmesh/client"
)

const (
	blockSize = 64 << 10
	// entryBytes is about what the cache needs for a block, besides its bytes.
	entryBytes = 256
)

type blockKey struct {
	id    client.ItemID
	index int64
}

// A cache keeps verified blocks of items. An ID is a hash, so no block is ever out of date.
//
// It takes a block only when that is fetched again soon after the first time. So a pass
// over a large data set does not push out the blocks that are read often.
type cache struct {
	limit int64

	mu     sync.Mutex
	used   int64
	blocks *simplelru.LRU[blockKey, []byte]
	seen   *simplelru.LRU[blockKey, struct{}] // the blocks that were fetched last
}

func newCache(limit int64) *cache {
	c := &cache{limit: limit}
	// NewLRU fails only for a size under 1.
	c.blocks, _ = simplelru.NewLRU[blockKey, []byte](math.MaxInt, nil)
	c.seen, _ = simplelru.NewLRU[blockKey, struct{}](int(limit/blockSize)+1, nil)
	return c
}

// read copies an item's bytes from an offset into p, for as far as the cache has them.
func (c *cache) read(p []byte, id client.ItemID, offset int64) (n int) {
	for n < len(p) {
		at := offset + int64(n)
		c.mu.Lock()
		block, _ := c.blocks.Get(blockKey{id, at / blockSize})
		c.mu.Unlock()
		if at%blockSize >= int64(len(block)) {
			break
		}
		n += copy(p[n:], block[at%blockSize:])
	}
	return n
}

// wants notes that a block is being fetched, and reports whether to put it.
func (c *cache) wants(key blockKey) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	again := c.seen.Contains(key)
	c.seen.Add(key, struct{}{})
	return again && !c.blocks.Contains(key)
}

func (c *cache) put(key blockKey, block []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.blocks.Contains(key) {
		return
	}
	c.blocks.Add(key, block)
	c.used += int64(len(block)) + entryBytes
	for c.used > c.limit {
		_, oldest, _ := c.blocks.RemoveOldest()
		c.used -= int64(len(oldest)) + entryBytes
	}
}

func (c *cache) bytes() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.used
}

// A filler cuts a download into blocks, and gives the cache those that it wants.
type filler struct {
	cache *cache
	id    client.ItemID
	size  int64  // of the item
	block []byte // so far, or nil if it is not wanted
}

// add takes the next bytes, which are at an offset of the item.
func (f *filler) add(offset int64, p []byte) {
	for len(p) > 0 {
		key := blockKey{f.id, offset / blockSize}
		left := min(blockSize-offset%blockSize, f.size-offset)
		if offset%blockSize == 0 && f.cache.wants(key) {
			f.block = make([]byte, 0, left)
		}
		n := min(left, int64(len(p)))
		if f.block != nil {
			f.block = append(f.block, p[:n]...)
		}
		if f.block != nil && n == left {
			f.cache.put(key, f.block)
			f.block = nil
		}
		offset, p = offset+n, p[n:]
	}
}
