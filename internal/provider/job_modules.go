package provider

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
)

const (
	// Bounds on the modules that are kept. The newest stays whatever its size.
	keptModules     = 256
	keptModuleBytes = 32 << 20
	// moduleWait is how long a module that was asked for has to begin arriving.
	moduleWait = 2 * time.Second
)

var errNoModule = fault.Refuse(job.StatusNoModule, "send the request again, with the module as its body")

// moduleKey keeps clients apart, so that none can delay another's jobs by sending a module slowly.
type moduleKey struct {
	client job.ClientTag
	hash   mesh.Hash
}

type keptModule struct {
	key   moduleKey
	bytes []byte
}

// An awaitedModule is one that was asked for, or is arriving.
type awaitedModule struct {
	ended  chan struct{}
	expiry *time.Timer
}

// jobModules keeps the modules of recent jobs in memory, so that later requests need not bring them.
// The zero value is ready. It is safe for concurrent use.
type jobModules struct {
	mu      sync.Mutex
	kept    []keptModule // the most recently used last
	bytes   int
	awaited map[moduleKey]*awaitedModule
}

// find returns a module, or nil if the caller is to ask for it. While one request is
// asked for a module, others wait for it, so that jobs which begin together send it once.
func (m *jobModules) find(ctx context.Context, key moduleKey) []byte {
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

// arriving makes find wait for a module until it is added, or until end is called.
func (m *jobModules) arriving(key moduleKey) (end func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	awaited := m.await(key)
	awaited.expiry.Stop()
	return func() { m.giveUp(key, awaited) }
}

// add keeps a module whose hash the caller has checked.
func (m *jobModules) add(key moduleKey, module []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.use(key) == nil && len(module) > 0 {
		m.kept = append(m.kept, keptModule{key, module})
		m.bytes += len(module)
	}
	for len(m.kept) > keptModules || len(m.kept) > 1 && m.bytes > keptModuleBytes {
		m.bytes -= len(m.kept[0].bytes)
		m.kept = slices.Delete(m.kept, 0, 1)
	}
	m.endWait(key)
}

func (m *jobModules) giveUp(key moduleKey, awaited *awaitedModule) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.awaited[key] == awaited {
		m.endWait(key)
	}
}

// The methods below need the lock.

func (m *jobModules) use(key moduleKey) []byte {
	i := slices.IndexFunc(m.kept, func(k keptModule) bool { return k.key == key })
	if i < 0 {
		return nil
	}
	used := m.kept[i]
	m.kept = append(slices.Delete(m.kept, i, i+1), used)
	return used.bytes
}

func (m *jobModules) await(key moduleKey) *awaitedModule {
	if m.awaited == nil {
		m.awaited = map[moduleKey]*awaitedModule{}
	}
	if m.awaited[key] == nil {
		awaited := &awaitedModule{ended: make(chan struct{})}
		awaited.expiry = time.AfterFunc(moduleWait, func() { m.giveUp(key, awaited) })
		m.awaited[key] = awaited
	}
	return m.awaited[key]
}

func (m *jobModules) endWait(key moduleKey) {
	if awaited := m.awaited[key]; awaited != nil {
		awaited.expiry.Stop()
		close(awaited.ended)
		delete(m.awaited, key)
	}
}
