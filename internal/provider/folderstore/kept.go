package folderstore

import (
	"math/rand/v2"
	"sync"
)

// Challenges fall on items at random, so nothing is likelier to be needed than
// anything else. Once memory is full, only one miss in replaceOneIn replaces something.
const replaceOneIn = 32

// kept holds values that are never stale, within a limit on their memory. It is
// safe for concurrent use.
type kept[K comparable, V any] struct {
	limit uint64
	size  func(*V) uint64

	mu     sync.RWMutex
	values map[K]*V
	memory uint64
}

func newKept[K comparable, V any](limit uint64, size func(*V) uint64) *kept[K, V] {
	return &kept[K, V]{limit: limit, size: size, values: map[K]*V{}}
}

// get returns nil for a value that is not kept.
func (k *kept[K, V]) get(key K) *V {
	k.mu.RLock()
	defer k.mu.RUnlock()
	return k.values[key]
}

// wants reports whether a missing value of that size is worth fetching to keep.
func (k *kept[K, V]) wants(size uint64) bool {
	k.mu.RLock()
	defer k.mu.RUnlock()
	return k.memory+size <= k.limit || rand.N(replaceOneIn) == 0
}

func (k *kept[K, V]) keep(key K, value *V) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.values[key] != nil {
		return
	}
	k.memory += k.size(value)
	for other := range k.values { // in random order
		if k.memory <= k.limit {
			break
		}
		k.remove(other)
	}
	k.values[key] = value
}

func (k *kept[K, V]) drop(key K) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.remove(key)
}

func (k *kept[K, V]) remove(key K) {
	if old := k.values[key]; old != nil {
		k.memory -= k.size(old)
		delete(k.values, key)
	}
}
