package merkle

import (
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// recentPages spares provers the 30 SHA-256 calls that a page costs. It holds
// under 10 MB however many files are open, with room for 131,000 rows of one
// table. Only the pages that are asked about take any.
var (
	recentPages [8192]atomic.Pointer[page]
	pagesOpened atomic.Uint64
)

// A page is what a file does not store about its rows: where each starts, and
// the tree below the page's root.
type page struct {
	serial uint64 // among the pages of all Files
	start  int64
	ends   [pageRows]uint32 // from start
	nodes  [2*pageRows - 2]mesh.Hash
}

func (pg *page) level(n int) []mesh.Hash { return pg.nodes[2*pageRows-2*pageRows>>n:][:pageRows>>n] }

func (p *prover) page(n int) (*page, error) {
	// A table's pages take consecutive places, so they do not evict each other.
	serial := p.firstPage + uint64(n)
	place := &recentPages[serial%uint64(len(recentPages))]
	if pg := place.Load(); pg != nil && pg.serial == serial {
		return pg, nil
	}
	pg, err := p.readPage(n)
	if err == nil {
		place.Store(pg)
	}
	return pg, err
}

func (p *prover) readPage(n int) (*page, error) {
	start, size, err := p.bounds(n)
	if err != nil {
		return nil, err
	}
	buf := make([]byte, size)
	if err := readAt(p.r, buf, start); err != nil {
		return nil, err
	}
	pg, hasher := &page{serial: p.firstPage + uint64(n), start: start}, leafHasher{p.scratch[:0]}
	var leaves [pageRows]mesh.Hash
	level := leaves[:min(pageRows, p.count-n*pageRows)]
	for i := range level {
		_, rest, err := cutRow(buf)
		if err != nil {
			return nil, fmt.Errorf("page %d: %w", n, err)
		}
		level[i], pg.ends[i] = hasher.sum(buf[:len(buf)-len(rest)]), uint32(int(size)-len(rest))
		buf = rest
	}
	for n := range pageLevel {
		copy(pg.level(n), level)
		level = climb(level)
	}
	return pg, nil
}

// row reads the row at an index of the whole map.
func (p *prover) row(index int) (Row, error) {
	pg, err := p.page(index / pageRows)
	if err != nil {
		return Row{}, err
	}
	var from uint32
	if index%pageRows > 0 {
		from = pg.ends[index%pageRows-1]
	}
	used, size := len(p.read), int(pg.ends[index%pageRows]-from)
	p.read = slices.Grow(p.read, size)[:used+size] // rows in an outgrown buffer stay as they are
	buf := p.read[used:]
	if err := readAt(p.r, buf, pg.start+int64(from)); err != nil {
		return Row{}, err
	}
	r, _, err := cutRow(buf)
	return r, err
}
