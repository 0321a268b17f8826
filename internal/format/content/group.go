package content

// GroupChunks is the hashes of the chunks of one whole group.
type GroupChunks = [GroupSize / ChunkSize]cv

// HashChunks, if it is set, hashes all chunks of a group in one pass. A proof takes four
// passes without it. Only package simd sets it.
var HashChunks func(hashes *GroupChunks, group *[GroupSize]byte, firstChunk uint64)

// withinGroup returns the hash of a node that is smaller than a group.
func (s *stored) withinGroup(node span) (cv, error) {
	data, err := s.leaf(node)
	if err != nil {
		return cv{}, err
	} else if s.loaded.len() < GroupSize || HashChunks == nil {
		return hashLeaf(data, node.start, 0), nil
	}
	if s.hashed != s.loaded {
		s.hashed = s.loaded
		HashChunks(&s.chunks, &s.group, s.loaded.start/ChunkSize)
	}
	return merge(s.chunks[(node.start-s.loaded.start)/ChunkSize:][:node.len()/ChunkSize], 0), nil
}
