package nametree

import "errors"

// A Mender finds in a second log the nodes that are damaged in the first. Since a parent
// authenticates its children, the second log can be any: wrong bytes are never taken.
type Mender struct {
	// Read and Other are Tree.Read for the two logs. They are alike before the offset From.
	Read, Other func(into []byte, offset uint64) error
	From        uint64
	// Found is given the sound bytes of each damaged node.
	Found func(stored []byte, offset uint64)

	seen map[uint64]bool
}

// Mend goes through the tree under a root, less the nodes that an earlier call has met.
func (m *Mender) Mend(root Ref) error {
	if root.End() <= m.From || m.seen[root.Offset] {
		return nil
	}
	if m.seen == nil {
		m.seen = map[uint64]bool{}
	}
	m.seen[root.Offset] = true
	entries, err := readNode(m.Read, root)
	if errors.Is(err, ErrDamaged) {
		var stored []byte
		entries, err = readNode(func(into []byte, offset uint64) error {
			err := m.Other(into, offset)
			stored = append(stored, into...)
			return err
		}, root)
		if err == nil {
			m.Found(stored, root.Offset)
		} else if errors.Is(err, ErrDamaged) {
			return nil
		}
	}
	for _, e := range entries {
		if e.level > 0 && err == nil {
			err = m.Mend(e.child)
		}
	}
	return err
}

func readNode(read func(into []byte, offset uint64) error, ref Ref) ([]entry, error) {
	stored := make([]byte, ref.Length)
	if err := read(stored, ref.Offset); err != nil {
		return nil, err
	}
	return openNode(ref, stored)
}
