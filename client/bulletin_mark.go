package client

import (
	"encoding/json"
	"path/filepath"
	"sync"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// A bulletinMark is the serial of the newest bulletin that any client of a state folder has used.
type bulletinMark struct {
	checkDir func() error
	dir      string
	mesh     Hash

	mu     sync.Mutex
	newest bulletin.Serial // outlives a file that is deleted or restored
}

type bulletinRecord struct {
	Version int  `json:"version"`
	Mesh    Hash `json:"mesh"`
	bulletin.Serial
	Sum Hash `json:"sum"`
}

func (m *bulletinMark) record(s bulletin.Serial) bulletinRecord {
	r := bulletinRecord{Version: stateVersion, Mesh: m.mesh, Serial: s}
	unsummed, _ := json.Marshal(r) // it is plain data
	r.Sum = mesh.Sum("client's bulletin", unsummed)
	return r
}

func (m *bulletinMark) path() string { return filepath.Join(m.dir, "bulletin.json") }

// get returns the mark. A damaged file counts as none, since refusing every bulletin
// would do more harm than going back to one that is at most five minutes old.
func (m *bulletinMark) get() bulletin.Serial {
	var stored bulletinRecord
	if data, err := osfile.ReadFile(m.path()); err != nil || json.Unmarshal(data, &stored) != nil || stored != m.record(stored.Serial) {
		stored = bulletinRecord{}
	}
	return m.remember(stored.Serial)
}

func (m *bulletinMark) remember(s bulletin.Serial) bulletin.Serial {
	m.mu.Lock()
	defer m.mu.Unlock()
	if s.Compare(m.newest) > 0 {
		m.newest = s
	}
	return m.newest
}

// raise moves the mark up to s, and returns it. After an error it has moved only in memory.
func (m *bulletinMark) raise(s bulletin.Serial) (bulletin.Serial, error) {
	if known := m.remember(bulletin.Serial{}); known.Compare(s) >= 0 {
		return known, nil
	}
	err := m.write(s)
	return m.remember(s), err
}

func (m *bulletinMark) write(s bulletin.Serial) error {
	unlock, err := lock(m.dir, "bulletin.lock", m.checkDir)
	if err != nil {
		return err
	}
	defer unlock()
	if m.get().Compare(s) >= 0 {
		return nil
	}
	data, _ := json.Marshal(m.record(s)) // it is plain data
	return durable.WriteFile(m.path(), data)
}
