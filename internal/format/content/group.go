package content

import (
	_ "unsafe" // for go:linkname

	"lukechampine.com/blake3/guts"
)

// groupChunks is the hashes of the chunks of one whole group.
type groupChunks = [GroupSize / ChunkSize]cv

// compressChunks hashes n chunks side by side. The library exports only the root above
// them, and getting a proof's four siblings that way takes four passes, or a fifth of
// the daemon's time. Check this signature when go.mod changes the library's version.
//
//go:linkname compressChunks lukechampine.com/blake3/guts.compressChunks
//go:noescape
func compressChunks(hashes *groupChunks, group *[GroupSize]byte, n int, key *cv, counter uint64, flags uint32)

// withinGroup returns the hash of a node that is smaller than a group.
func (s *stored) withinGroup(node span) (cv, error) {
	data, err := s.leaf(node)
	if err != nil {
		return cv{}, err
	} else if s.loaded.len() < GroupSize {
		return hashLeaf(data, node.start, 0), nil
	}
	if s.hashed != s.loaded {
		s.hashed = s.loaded
		compressChunks(&s.chunks, &s.group, len(s.chunks), &guts.IV, s.loaded.start/ChunkSize, 0)
	}
	return merge(s.chunks[(node.start-s.loaded.start)/ChunkSize:][:node.len()/ChunkSize], 0), nil
}
