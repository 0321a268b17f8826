package auditor

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// Limits on job modules. Past the first two, the least recently used go.
const (
	maxModuleBytes = 1 << 30
	maxModules     = 4096
	// maxInvited bounds the modules that records have named but nobody has sent.
	maxInvited = 4096
)

// modulePace has short turns, since re-runs wait for a module one at a time. Turns grow
// until the module fits into one.
var modulePace = remote.Pace{Hedge: 200 * time.Millisecond, Width: 8, Turn: time.Second}

// modules keeps job modules by hash, so that a cheat cannot escape a re-run by
// withholding one.
type modules struct {
	dir string

	mu      sync.Mutex
	invited map[mesh.Hash]struct{}
}

func modulePath(hash mesh.Hash) string { return "v1/modules/" + hash.String() }

func (m *modules) path(hash mesh.Hash) string { return filepath.Join(m.dir, hash.String()) }

// invite notes that an authorized client's record names a module. From then on
// anyone may upload it, since the hash leaves them no choice of bytes.
func (m *modules) invite(hash mesh.Hash) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.invited == nil || len(m.invited) >= maxInvited {
		m.invited = map[mesh.Hash]struct{}{}
	}
	m.invited[hash] = struct{}{}
}

func (m *modules) isInvited(hash mesh.Hash) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	_, ok := m.invited[hash]
	return ok
}

// touch marks a module as used, and reports whether it is held.
func (m *modules) touch(hash mesh.Hash) bool {
	now := time.Now()
	return os.Chtimes(m.path(hash), now, now) == nil
}

var errWrongModule = errors.New("the module does not match its hash")

func (m *modules) get(hash mesh.Hash) ([]byte, error) {
	data, err := os.ReadFile(m.path(hash))
	if err != nil {
		return nil, err
	}
	if job.ModuleHash(data) != hash {
		return nil, errors.Join(errWrongModule, os.Remove(m.path(hash)))
	}
	m.touch(hash)
	return data, nil
}

func (m *modules) put(hash mesh.Hash, data []byte) error {
	if job.ModuleHash(data) != hash {
		return errWrongModule
	}
	if err := durable.WriteFile(m.path(hash), data); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.invited, hash)
	return m.trim()
}

func (m *modules) trim() error {
	entries, err := os.ReadDir(m.dir)
	if err != nil {
		return err
	}
	var files []os.FileInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			files = append(files, info)
		}
	}
	slices.SortFunc(files, func(a, b os.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	var total int64
	for i, file := range files {
		if total += file.Size(); total > maxModuleBytes || i >= maxModules {
			err = errors.Join(err, os.Remove(filepath.Join(m.dir, file.Name())))
		}
	}
	return err
}

// module returns a module from this auditor's disk or from any other's. The limit is its job's, which may have been lowered since.
func (n *node) module(ctx context.Context, hash mesh.Hash, limit uint64) ([]byte, error) {
	if data, err := n.modules.get(hash); err == nil {
		return data, nil
	}
	data, err := remote.Seek(ctx, n.pool, modulePace, func(ctx context.Context, s remote.Server) ([]byte, error) {
		data, err := s.Get(ctx, modulePath(hash), int64(limit))
		if err == nil && job.ModuleHash(data) != hash {
			return nil, errWrongModule
		}
		return data, err
	})
	if err != nil {
		return nil, fmt.Errorf("module %s: %w", hash.Short(), err)
	}
	if err := n.modules.put(hash, data); err != nil {
		n.log.Warn("cannot keep a module", "module", hash.Short(), "error", err)
	}
	return data, nil
}

func (h *held) largestModule() int64 {
	return int64(max(h.next.Params.JobModuleBytes, h.after.Params.JobModuleBytes))
}
