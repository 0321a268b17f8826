// Package jobkeep keeps on a daemon's disk what it needs to be paid for its jobs: their
// countersigned records until a verdict counts them, and their modules while auditors may ask.
package jobkeep

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// RerunEpochs is how long after its own epoch a job may be re-run, unless it is held: until its
// record has counted, a claim is made, and that is decided.
const RerunEpochs = job.CountedWithin + 2*docket.Lifetime

// maxModuleBytes bounds all modules and parts together. One counts as at least leastModuleBytes, which bounds their number too.
const (
	maxModuleBytes   = 4 << 30
	leastModuleBytes = 16 << 10
)

// ErrNoRoom means that nothing more can be kept until something expires.
var ErrNoRoom = errors.New("this provider has no room to keep more for the re-runs of jobs")

// ErrWrongSize means that a manifest misstates the size of a part.
var ErrWrongSize = errors.New("the job's manifest is wrong")

// Modules has a file for each module, manifest and part, named by its hash and the epoch of its last job.
// None is deleted to make room, since a provider that lacks one can lose its pay. It is safe for concurrent use.
type Modules struct {
	Dir     string
	MinFree uint64 // the disk space that it must leave

	mu   sync.Mutex
	kept map[mesh.Hash]keptModule // nil until the folder is read
}

type keptModule struct {
	used mesh.Epoch
	size uint64
}

func (m *Modules) path(hash mesh.Hash, used mesh.Epoch) string {
	return filepath.Join(m.Dir, fmt.Sprintf("%s-%d", hash, used))
}

// load reads the folder, unless that has succeeded before.
func (m *Modules) load() error {
	if m.kept != nil {
		return nil
	}
	entries, err := listFolder(m.Dir)
	if err != nil {
		return err
	}
	kept := map[mesh.Hash]keptModule{}
	for _, entry := range entries {
		var hash mesh.Hash
		hashText, epochText, _ := strings.Cut(entry.Name(), "-")
		used, notOurs := strconv.ParseUint(epochText, 10, 64)
		if notOurs != nil || hash.UnmarshalText([]byte(hashText)) != nil {
			continue
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		kept[hash] = keptModule{mesh.Epoch(used), uint64(info.Size())}
	}
	m.kept = kept
	return nil
}

// listFolder returns the entries of a folder, which has none if it does not exist.
func listFolder(dir string) ([]os.DirEntry, error) {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return entries, err
}

// Keep returns once the module of a job is on disk. The caller has checked it against the job's hash.
func (m *Modules) Keep(j job.Job, module []byte) error { return m.KeepPart(j.Epoch, j.Module, module) }

// KeepPart is Keep for any bytes that a job of an epoch needs.
func (m *Modules) KeepPart(epoch mesh.Epoch, hash mesh.Hash, data []byte) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := keptModule{max(m.kept[hash].used, epoch), uint64(len(data))}
	if lacking, err := m.renew(epoch, []job.Part{{Hash: hash, Size: now.size}}); err != nil || len(lacking) == 0 {
		return err
	}
	if err := m.checkRoom(now.size); err != nil {
		return err
	}
	if err := durable.WriteFile(m.path(hash, now.used), data); err != nil {
		return err
	}
	m.kept[hash] = now
	return nil
}

// Renew notes on disk that a job of an epoch uses parts. It returns those that are not kept, or ErrNoRoom if they would not fit.
func (m *Modules) Renew(epoch mesh.Epoch, parts []job.Part) (lacking []job.Part, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if lacking, err = m.renew(epoch, parts); err != nil || len(lacking) == 0 {
		return nil, err
	}
	var size uint64
	for _, part := range lacking {
		size += part.Size
	}
	return lacking, m.checkRoom(size)
}

func (m *Modules) renew(epoch mesh.Epoch, parts []job.Part) (lacking []job.Part, err error) {
	if err := m.load(); err != nil {
		return nil, err
	}
	renamed := false
	for _, part := range parts {
		old, known := m.kept[part.Hash]
		switch {
		case !known:
			err = fs.ErrNotExist
		case old.size != part.Size: // The file is cut short, or the manifest lies. Auditors could then not fetch the part.
			if _, err = m.get(part.Hash); err == nil {
				return nil, fmt.Errorf("%w: part %s has %d bytes, not %d", ErrWrongSize, part.Hash.Short(), old.size, part.Size)
			}
		case old.used >= epoch:
			_, err = os.Stat(m.path(part.Hash, old.used))
		default:
			err, renamed = osfile.Rename(m.path(part.Hash, old.used), m.path(part.Hash, epoch)), true
		}
		switch {
		case err == nil:
			m.kept[part.Hash] = keptModule{max(old.used, epoch), old.size}
		case errors.Is(err, fs.ErrNotExist):
			delete(m.kept, part.Hash)
			lacking = append(lacking, part)
		default:
			return nil, err
		}
	}
	if renamed {
		return lacking, fault.IgnoreMissing(durable.SyncDir(m.Dir))
	}
	return lacking, nil
}

func (m *Modules) checkRoom(size uint64) error {
	if err := durable.MkdirAll(m.Dir); err != nil {
		return err
	}
	free, err := durable.FreeBytes(m.Dir)
	if err != nil {
		return err
	}
	total := size
	for _, kept := range m.kept {
		total += max(kept.size, leastModuleBytes)
	}
	if total > maxModuleBytes || free < size+m.MinFree {
		return ErrNoRoom
	}
	return nil
}

// Get returns a module. Its error wraps fs.ErrNotExist only if the module is known to be absent. A damaged file is deleted.
func (m *Modules) Get(hash mesh.Hash) ([]byte, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.load(); err != nil {
		return nil, err
	}
	return m.get(hash)
}

func (m *Modules) get(hash mesh.Hash) ([]byte, error) {
	kept, known := m.kept[hash]
	if !known {
		return nil, fs.ErrNotExist
	}
	module, err := osfile.ReadFile(m.path(hash, kept.used))
	if err == nil && job.ModuleHash(module) != hash {
		return nil, cmp.Or(osfile.Remove(m.path(hash, kept.used)), fs.ErrNotExist)
	}
	return module, err
}

// Expire deletes the modules whose jobs were too old for a claim by a verdict's epoch. Before it deletes any it
// asks held whether that verdict holds the provider's job pay, since a held job is re-run however old it is.
func (m *Modules) Expire(final mesh.Epoch, held func() (bool, error)) error {
	expired := func(kept keptModule) bool { return kept.used+RerunEpochs < final }
	m.mu.Lock()
	err := m.load()
	some := false
	for _, kept := range m.kept {
		some = some || expired(kept)
	}
	m.mu.Unlock()
	if err != nil || !some {
		return err
	}
	if waits, err := held(); waits || err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for hash, kept := range m.kept {
		if !expired(kept) {
			continue
		}
		if err := osfile.Remove(m.path(hash, kept.used)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		delete(m.kept, hash)
	}
	return nil
}
