package tally

// slabPlanes is how many planes are allocated together. One by one, those of 57,000 runs would each be rounded
// up to 8 KiB. That wastes an eighth, and puts the same tile of all of them in one set of the cache.
const slabPlanes = 16

// A slab is the memory from which planes of one size are cut.
type slab struct {
	tiles int
	rest  []uint64
}

// A stock gives one testimony its planes, and keeps them for the next.
type stock struct {
	*slab
	planes []plane
	used   int
}

// take returns a plane of zeros.
func (s *stock) take() plane {
	if s.used++; s.used <= len(s.planes) {
		clear(s.planes[s.used-1])
		return s.planes[s.used-1]
	}
	if len(s.rest) == 0 {
		s.rest = make([]uint64, slabPlanes*s.tiles)
	}
	s.planes, s.rest = append(s.planes, s.rest[:s.tiles:s.tiles]), s.rest[s.tiles:]
	return s.planes[s.used-1]
}

// emptied returns a stock with s's planes, which nothing may use any more.
func (s *stock) emptied() *stock { return &stock{slab: s.slab, planes: s.planes} }
