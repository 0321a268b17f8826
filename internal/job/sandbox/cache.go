package sandbox

import (
	"context"
	"fmt"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Bounds on the cache, by count and by the modules' sizes. Machine code takes
// several times a module's size. The newest module stays whatever its size.
const (
	cachedModules = 32
	cachedBytes   = 8 << 20
)

// moduleCache keeps the compiled modules that were used most recently.
type moduleCache struct {
	runtime   wazero.Runtime
	compiling chan struct{} // one at a time: a compilation takes much memory

	mu      sync.Mutex
	entries *simplelru.LRU[cacheKey, cached]
	bytes   int
}

type cacheKey struct {
	module mesh.Hash
	pages  uint64
}

func keyOf(p job.Program) cacheKey { return cacheKey{p.Module, p.MemoryBytes / pageSize} }

type cached struct {
	size     int
	compiled wazero.CompiledModule
}

func newModuleCache(runtime wazero.Runtime) *moduleCache {
	c := &moduleCache{runtime: runtime, compiling: make(chan struct{}, 1)}
	c.entries, _ = simplelru.NewLRU(cachedModules, func(_ cacheKey, e cached) { // it refuses only a size below 1
		c.bytes -= e.size
		_ = e.compiled.Close(context.Background()) // documented to be safe, and it cannot fail
	})
	return c
}

// instantiate returns a fresh instance that has run none of its code.
func (c *moduleCache) instantiate(ctx context.Context, p job.Program, module []byte, config wazero.ModuleConfig) (api.Module, error) {
	key := keyOf(p)
	if instance, found, err := c.fromCache(ctx, key, config); found {
		return instance, err
	}
	select {
	case c.compiling <- struct{}{}:
		defer func() { <-c.compiling }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	if instance, found, err := c.fromCache(ctx, key, config); found {
		return instance, err
	}
	if err := c.compile(ctx, key, module); err != nil {
		return nil, err
	}
	instance, _, err := c.fromCache(ctx, key, config)
	return instance, err
}

// compile adds a module. It runs none of its code.
func (c *moduleCache) compile(ctx context.Context, key cacheKey, module []byte) error {
	safe, err := rewrite(module, key.pages)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrModule, err)
	}
	compiled, err := c.runtime.CompileModule(ctx, safe)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrModule, err)
	}
	c.add(key, cached{len(module), compiled})
	return nil
}

// fromCache holds the lock until it has an instance, which outlives eviction.
func (c *moduleCache) fromCache(ctx context.Context, key cacheKey, config wazero.ModuleConfig) (instance api.Module, found bool, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	entry, found := c.entries.Get(key)
	if !found {
		return nil, false, nil
	}
	if instance, err = c.runtime.InstantiateModule(ctx, entry.compiled, config); err != nil {
		return nil, true, fmt.Errorf("%w: %w", ErrModule, err)
	}
	return instance, true, nil
}

// add takes a module that is not in the cache.
func (c *moduleCache) add(key cacheKey, entry cached) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.entries.Add(key, entry)
	c.bytes += entry.size
	for c.bytes > cachedBytes && c.entries.Len() > 1 {
		c.entries.RemoveOldest()
	}
}
