// Package modulecache keeps the modules of a daemon's recent jobs in memory.
package modulecache

import (
	"context"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// Bounds on the modules that are kept. The newest stays whatever its size.
	keptModules = 256
	MaxBytes    = 32 << 20
	// moduleWait is how long a module that was asked for has to begin arriving.
	moduleWait = 2 * time.Second
)

// Key keeps clients apart, so that none can delay another's jobs by sending a module slowly.
type Key struct {
	Client job.ClientTag
	Hash   mesh.Hash
}

// An awaitedModule is one that was asked for, or is arriving.
type awaitedModule struct {
	ended  chan struct{}
	expiry *time.Timer
}

// Cache keeps the modules of recent jobs in memory, so that later requests need not bring them.
// The zero value is ready. It is safe for concurrent use.
type Cache struct {
	mu      sync.Mutex
	kept    *simplelru.LRU[Key, []byte] // nil until the first use
	bytes   int
	awaited map[Key]*awaitedModule
}

// Find returns a module, or nil if the caller is to ask for it. While one request is
// asked for a module, others wait for it, so that jobs which begin together send it once.
func (m *Cache) Find(ctx context.Context, key Key) []byte {
	m.mu.Lock()
	module, awaited := m.use(key), m.awaited[key]
	if module == nil {
		m.await(key)
	}
	m.mu.Unlock()
	if module != nil || awaited == nil {
		return module
	}
	select {
	case <-awaited.ended:
	case <-ctx.Done():
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.use(key)
}

// Arriving makes find wait for a module until it is added, or until end is called.
func (m *Cache) Arriving(key Key) (end func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	awaited := m.await(key)
	awaited.expiry.Stop()
	return func() { m.giveUp(key, awaited) }
}

// Add keeps a module whose hash the caller has checked.
func (m *Cache) Add(key Key, module []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.use(key) == nil && len(module) > 0 {
		m.kept.Add(key, module)
		m.bytes += len(module)
	}
	for m.bytes > MaxBytes && m.kept.Len() > 1 {
		m.kept.RemoveOldest()
	}
	m.endWait(key)
}

func (m *Cache) giveUp(key Key, awaited *awaitedModule) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.awaited[key] == awaited {
		m.endWait(key)
	}
}

// The methods below need the lock.

func (m *Cache) use(key Key) []byte {
	if m.kept == nil {
		m.kept, _ = simplelru.NewLRU(keptModules, func(_ Key, module []byte) { m.bytes -= len(module) }) // it refuses only a size below 1
	}
	module, _ := m.kept.Get(key)
	return module
}

func (m *Cache) await(key Key) *awaitedModule {
	if m.awaited == nil {
		m.awaited = map[Key]*awaitedModule{}
	}
	if m.awaited[key] == nil {
		awaited := &awaitedModule{ended: make(chan struct{})}
		awaited.expiry = time.AfterFunc(moduleWait, func() { m.giveUp(key, awaited) })
		m.awaited[key] = awaited
	}
	return m.awaited[key]
}

func (m *Cache) endWait(key Key) {
	if awaited := m.awaited[key]; awaited != nil {
		awaited.expiry.Stop()
		close(awaited.ended)
		delete(m.awaited, key)
	}
}
