package jobfiles

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// Limits on job modules and parts. Past the first two, the least recently used go.
// They also never take more of the disk than they leave free.
const (
	maxModuleBytes = 4 << 30
	maxModules     = 1 << 14
	// maxInvited bounds the modules that records have named but nobody has sent.
	maxInvited = 4096
)

// Modules keeps job modules, manifests and parts by hash, so that a cheat cannot escape a re-run by
// withholding one.
type Modules struct {
	Dir string

	mu      sync.Mutex
	invited map[mesh.Hash]struct{}
	needed  map[string]bool // by file name
	// The room that was left when the folder was last read, less what has been put since.
	bytesLeft, filesLeft int64
}

// Need names the modules that go last, in place of those that it named before.
func (m *Modules) Need(hashes []mesh.Hash) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.needed = map[string]bool{}
	for _, hash := range hashes {
		m.needed[hash.String()] = true
	}
}

// Path returns the path of a module's file.
func (m *Modules) Path(hash mesh.Hash) string { return filepath.Join(m.Dir, hash.String()) }

// Invite notes that an authorized client's record names a module. From then on
// anyone may upload it, since the hash leaves them no choice of bytes.
func (m *Modules) Invite(hash mesh.Hash) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.invited == nil || len(m.invited) >= maxInvited {
		m.invited = map[mesh.Hash]struct{}{}
	}
	m.invited[hash] = struct{}{}
}

// IsInvited reports whether a module may be uploaded. See Invite.
func (m *Modules) IsInvited(hash mesh.Hash) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	_, ok := m.invited[hash]
	return ok
}

// Has reports whether a module is held. It does not mark it, or strangers could choose what stays.
func (m *Modules) Has(hash mesh.Hash) bool {
	_, err := os.Stat(m.Path(hash))
	return err == nil
}

// Touch marks a module as used, and reports whether it is held.
func (m *Modules) Touch(hash mesh.Hash) bool {
	now := time.Now()
	return os.Chtimes(m.Path(hash), now, now) == nil
}

// Errors that callers act on.
var (
	ErrWrongModule = errors.New("the module does not match its hash")
	ErrNoRoom      = errors.New("this auditor has no room for the module")
)

// Get returns a module. It deletes a file that does not match its hash.
func (m *Modules) Get(hash mesh.Hash) ([]byte, error) {
	data, err := os.ReadFile(m.Path(hash))
	if err != nil {
		return nil, err
	}
	if job.ModuleHash(data) != hash {
		return nil, errors.Join(ErrWrongModule, os.Remove(m.Path(hash)))
	}
	m.Touch(hash)
	return data, nil
}

// Put checks and stores a module, and deletes the least recently used if there are too many.
func (m *Modules) Put(hash mesh.Hash, data []byte) error {
	if job.ModuleHash(data) != hash {
		return ErrWrongModule
	}
	if err := durable.WriteFile(m.Path(hash), data); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.invited, hash)
	// Reading the folder for each of a job's parts would take too long.
	if m.bytesLeft, m.filesLeft = m.bytesLeft-int64(len(data)), m.filesLeft-1; m.bytesLeft > 0 && m.filesLeft > 0 {
		return nil
	}
	if err := m.trim(); err != nil || m.Has(hash) {
		return err
	}
	return ErrNoRoom
}

// betweenTrims bounds the bytes that are put between two looks at the folder and the disk's room.
const betweenTrims = 64 << 20

func (m *Modules) trim() error {
	entries, err := os.ReadDir(m.Dir)
	if err != nil {
		return err
	}
	var files []os.FileInfo
	var held int64
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			files, held = append(files, info), held+info.Size()
		}
	}
	slices.SortFunc(files, func(a, b os.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	var needed, others []os.FileInfo
	for _, file := range files {
		if m.needed[file.Name()] {
			needed = append(needed, file)
		} else {
			others = append(others, file)
		}
	}
	limit := int64(maxModuleBytes)
	if free, err := durable.FreeBytes(m.Dir); err == nil {
		limit = min(limit, (held+int64(min(free, 2*maxModuleBytes)))/2)
	}
	var total int64
	for i, file := range slices.Concat(needed, others) {
		if total += file.Size(); total > limit || i >= maxModules {
			err = errors.Join(err, os.Remove(filepath.Join(m.Dir, file.Name())))
		}
	}
	m.bytesLeft, m.filesLeft = min(limit-total, betweenTrims), int64(maxModules-len(files))
	return err
}
