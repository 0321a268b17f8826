package member

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"path/filepath"
	"sync"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// seenFolder, in the client's state, has a file for each pointer. It has no name and no key.
const seenFolder = "private-indexes"

// A seenIndex is the newest index of a folder that this machine has opened, with the first verdict by which it did.
type seenIndex struct {
	Item   client.ItemID `json:"item"`
	Number uint64        `json:"number"`
	Epoch  client.Epoch  `json:"epoch"`
}

// seenIndexes keeps those. Without a file, a reader is as one on a new machine.
type seenIndexes struct {
	dir string
	mu  sync.Mutex
}

func newSeenIndexes(stateDir string) *seenIndexes {
	return &seenIndexes{dir: filepath.Join(stateDir, seenFolder)}
}

func (s *seenIndexes) path(pointer catalog.RecordID) string {
	return filepath.Join(s.dir, hex.EncodeToString(pointer[:]))
}

func (s *seenIndexes) get(pointer catalog.RecordID) (seen seenIndex) {
	if data, err := os.ReadFile(s.path(pointer)); err != nil || json.Unmarshal(data, &seen) != nil {
		return seenIndex{}
	}
	return seen
}

func (s *seenIndexes) note(pointer catalog.RecordID, now seenIndex) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if before := s.get(pointer); now.Item != before.Item && now.Number >= before.Number {
		data, _ := json.Marshal(now)                 // it never fails for these
		_ = durable.WriteFile(s.path(pointer), data) // a state that cannot be written must not stop a read
	}
}
