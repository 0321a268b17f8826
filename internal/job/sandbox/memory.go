package sandbox

import "github.com/tetratelabs/wazero/experimental"

// keptMemory is the largest memory that a process keeps for its next job.
const keptMemory = 32 << 20

// linearMemory is the memory of one job after another. Clearing it costs much less than
// getting new pages, and copying them each time that the module grows it.
type linearMemory struct {
	bytes []byte // zeros from its length to its capacity
	limit uint64
}

func (m *linearMemory) Allocate(_, limit uint64) experimental.LinearMemory {
	clear(m.bytes)
	m.bytes, m.limit = m.bytes[:0], limit
	return m
}

// Reallocate never refuses, since the module would see that. If the machine has no memory left, the process ends.
func (m *linearMemory) Reallocate(size uint64) []byte {
	if size > uint64(cap(m.bytes)) {
		// A large memory gets its whole limit at once, and is never copied again.
		// The system backs only the pages that are used.
		room := m.limit
		if size <= keptMemory {
			room = min(room, keptMemory)
		}
		m.bytes = append(make([]byte, 0, room), m.bytes...)
	}
	m.bytes = m.bytes[:size]
	return m.bytes[:size:size]
}

func (m *linearMemory) Free() {
	if cap(m.bytes) > keptMemory {
		m.bytes = nil
	}
}
