package sandbox

import (
	"context"
	"fmt"
	"slices"
	"sync"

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

// moduleCache keeps compiled modules, the most recently used last.
type moduleCache struct {
	runtime   wazero.Runtime
	compiling chan struct{} // one at a time: a compilation takes much memory

	mu      sync.Mutex
	entries []cached
}

type cacheKey struct {
	module mesh.Hash
	pages  uint64
}

func keyOf(p job.Program) cacheKey { return cacheKey{p.Module, p.MemoryBytes / pageSize} }

type cached struct {
	key      cacheKey
	size     int
	compiled wazero.CompiledModule
}

func newModuleCache(runtime wazero.Runtime) *moduleCache {
	return &moduleCache{runtime: runtime, compiling: make(chan struct{}, 1)}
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
	c.add(ctx, cached{key, len(module), compiled})
	return nil
}

// fromCache holds the lock until it has an instance, which outlives eviction.
func (c *moduleCache) fromCache(ctx context.Context, key cacheKey, config wazero.ModuleConfig) (instance api.Module, found bool, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	i := slices.IndexFunc(c.entries, func(e cached) bool { return e.key == key })
	if i < 0 {
		return nil, false, nil
	}
	entry := c.entries[i]
	c.entries = append(slices.Delete(c.entries, i, i+1), entry)
	if instance, err = c.runtime.InstantiateModule(ctx, entry.compiled, config); err != nil {
		return nil, true, fmt.Errorf("%w: %w", ErrModule, err)
	}
	return instance, true, nil
}

func (c *moduleCache) add(ctx context.Context, entry cached) {
	c.mu.Lock()
	defer c.mu.Unlock()
	total := entry.size
	for _, e := range c.entries {
		total += e.size
	}
	for len(c.entries) > 0 && (len(c.entries) >= cachedModules || total > cachedBytes) {
		total -= c.entries[0].size
		_ = c.entries[0].compiled.Close(ctx) // documented to be safe, and it cannot fail
		c.entries = slices.Delete(c.entries, 0, 1)
	}
	c.entries = append(c.entries, entry)
}
