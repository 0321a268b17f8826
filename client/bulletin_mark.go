package client

import (
	"encoding/json"
	"path/filepath"
	"sync"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

const bulletinMarkFile = "bulletin.json"

// A bulletinMark is the serial of the newest bulletin that any client of a state folder has used.
type bulletinMark struct {
	checkDir func() error
	dir      string
	mesh     Hash
	spare    *bulletinMark // of Options.SpareStateDir, or nil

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

func (m *bulletinMark) path() string { return filepath.Join(m.dir, bulletinMarkFile) }

// get returns the mark. A damaged file counts as none, since refusing every bulletin
// would do more harm than going back to one that is at most five minutes old.
func (m *bulletinMark) get() bulletin.Serial {
	var stored bulletinRecord
	if data, err := osfile.ReadFile(m.path()); err != nil || json.Unmarshal(data, &stored) != nil || stored != m.record(stored.Serial) {
		stored = bulletinRecord{}
	}
	if m.spare != nil {
		m.remember(m.spare.get())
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

// raise moves the mark up to s, and returns it. After an error it has not moved.
func (m *bulletinMark) raise(s bulletin.Serial) (bulletin.Serial, error) {
	if known := m.remember(bulletin.Serial{}); known.Compare(s) >= 0 {
		return known, nil
	}
	err := m.write(s)
	if m.spare != nil && m.spare.write(s) == nil {
		err = nil
	}
	if err != nil {
		return bulletin.Serial{}, err
	}
	return m.remember(s), nil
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
	return writeRecord(m.path(), data)
}

// A liar can show a bulletin that no other server has. So the list is kept beside the mark, when it was fetched whole.

func (m *bulletinMark) listPath() string { return filepath.Join(m.dir, "bulletin") }

func (m *bulletinMark) listSum(encoded []byte) Hash {
	return mesh.Sum("client's whole bulletin", m.mesh[:], encoded)
}

// keepList stores a verified bulletin, unless the mark is newer. After a failure, later clients ask the servers for it.
func (m *bulletinMark) keepList(b *bulletin.Bulletin) {
	unlock, err := lock(m.dir, "bulletin.lock", m.checkDir)
	if err != nil {
		return
	}
	defer unlock()
	if b.Head.Compare(m.get()) >= 0 {
		encoded := b.Encode()
		sum := m.listSum(encoded)
		_ = replaceFile(m.listPath(), sum[:], encoded)
	}
}

// list returns the stored bulletin, or nil unless that is intact and no older than floor.
func (m *bulletinMark) list(floor bulletin.Serial) *bulletin.Bulletin {
	data, _ := osfile.ReadFile(m.listPath()) // then it is too short
	const sumBytes = len(Hash{})
	if len(data) < sumBytes || Hash(data) != m.listSum(data[sumBytes:]) {
		return nil
	}
	if b, err := bulletin.Decode(data[sumBytes:]); err == nil && b.Head.Compare(floor) >= 0 {
		return b
	}
	return nil
}
