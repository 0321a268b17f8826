package merkle

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Query asks for the row under Key or, with Prefix, for every row whose key
// starts with Key.
type Query struct {
	Key    []byte
	Prefix bool
	// Numbered is a hint that Key is its row's index in four big-endian bytes,
	// which spares a search. A wrong hint changes no proof.
	Numbered bool
}

func (q Query) matches(key []byte) bool {
	return bytes.HasPrefix(key, q.Key) && (q.Prefix || len(key) == len(q.Key))
}

// ErrTooLarge reports queries that match more than a proof may carry.
var ErrTooLarge = fmt.Errorf("the answer is over a proof's limit of %d rows or %d bytes", MaxProofRows, MaxProofBytes)

// File builds proofs from a stored map without loading it: a lookup reads a
// few bytes from O(log n) places. The same code serves a mapped file and Range
// requests to a static mirror. A File checks no hashes, so a damaged one yields
// errors or proofs that do not verify. It is safe for concurrent use.
type File struct {
	r        io.ReaderAt
	count    int
	rowBytes int64
	// firstPage numbers the pages of all Files in one sequence.
	firstPage uint64
	// levels holds the offset of each level of the tree that is stored.
	levels [32]int64
}

// Open returns the map of count rows stored in the first size bytes of r.
func Open(r io.ReaderAt, size int64, count int) (*File, error) {
	n, err := rowBytes(size, count)
	if err != nil {
		return nil, err
	}
	pages := width(count, pageLevel)
	f := &File{r: r, count: count, rowBytes: int64(n), firstPage: pagesOpened.Add(uint64(pages)) - uint64(pages)}
	for level := pageLevel; width(count, level) > 1; level++ {
		f.levels[level] = f.rowBytes + int64(4*(pages+1)+hashSize*storedNodes(count, level))
	}
	return f, nil
}

// Prove returns one proof that answers all the queries.
func (f *File) Prove(queries ...Query) (*Proof, error) {
	p := &prover{File: f}
	if err := p.prove(queries); err != nil {
		return nil, err
	}
	return &p.proof, nil
}

// provers keeps their buffers. Garbage would be a third of the cost of a proof.
var provers = sync.Pool{New: func() any { return new(prover) }}

// AppendProof appends the encoding of what Prove returns.
func (f *File) AppendProof(dst []byte, queries ...Query) ([]byte, error) {
	p := provers.Get().(*prover)
	p.File, p.size, p.read, p.proof = f, 0, p.read[:0], Proof{p.proof.rows[:0], p.proof.hashes[:0]}
	if err := p.prove(queries); err != nil {
		return nil, err
	}
	dst = p.proof.append(dst)
	if p.File = nil; cap(p.read) <= 64<<10 {
		provers.Put(p)
	}
	return dst, nil
}

func (p *prover) prove(queries []Query) error {
	for _, q := range queries {
		if err := p.answer(q); err != nil {
			return err
		}
	}
	if len(p.proof.rows) == 0 {
		return nil
	}
	slices.SortFunc(p.proof.rows, func(a, b provenRow) int { return a.index - b.index })
	p.proof.rows = slices.CompactFunc(p.proof.rows, func(a, b provenRow) bool { return a.index == b.index })
	known := make([]node, 0, 8)
	for _, r := range p.proof.rows {
		known = append(known, node{index: r.index})
	}
	_, err := ascend(p.count, known, p.addSibling, false)
	return err
}

// Find returns every row that matches q, unverified.
func (f *File) Find(q Query) (found []Row, err error) {
	p := prover{File: f}
	if err := p.answer(q); err != nil {
		return nil, err
	}
	for _, r := range p.proof.rows {
		if q.matches(r.Key) {
			found = append(found, r.Row)
		}
	}
	return found, nil
}

// prover is the state of one call to Prove.
type prover struct {
	*File
	proof   Proof
	read    []byte // holds the rows
	size    int    // of the rows taken so far
	scratch [2 + MaxKey]byte
}

// answer takes the rows that match q, and the neighbours that show that no
// other does. A row found by its exact key needs none.
func (p *prover) answer(q Query) error {
	first, err := p.seek(q)
	if err != nil {
		return err
	}
	for i := first; i < p.count; i++ {
		r, err := p.take(i)
		if err != nil {
			return err
		}
		if !q.matches(r.Key) {
			break
		}
		if !q.Prefix {
			return nil
		}
	}
	if first > 0 {
		_, err = p.take(first - 1)
	}
	return err
}

func (p *prover) take(index int) (Row, error) {
	r, err := p.row(index)
	if err != nil {
		return Row{}, err
	}
	p.proof.rows = append(p.proof.rows, provenRow{index, r})
	if p.size += len(r.Key) + len(r.Value); p.size > MaxProofBytes || len(p.proof.rows) > MaxProofRows {
		return Row{}, ErrTooLarge
	}
	return r, nil
}

// seek returns the index of the first row whose key is not below q's.
func (p *prover) seek(q Query) (int, error) {
	key := q.Key
	if p.count == 0 {
		return 0, nil
	}
	if q.Numbered && len(key) == 4 {
		i := int(min(binary.BigEndian.Uint32(key), uint32(p.count-1)))
		if r, err := p.row(i); err != nil || bytes.Equal(r.Key, key) {
			return i, err
		}
	}
	low, high := 0, width(p.count, pageLevel)
	for high-low > 1 {
		middle := (low + high) / 2
		first, err := p.firstKey(middle, len(key)+1) // enough to compare
		if err != nil {
			return 0, err
		}
		if bytes.Compare(first, key) <= 0 {
			low = middle
		} else {
			high = middle
		}
	}
	for low, high = low*pageRows, min(high*pageRows, p.count); low < high; {
		middle := (low + high) / 2
		r, err := p.row(middle)
		if err != nil {
			return 0, err
		}
		if bytes.Compare(r.Key, key) < 0 {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low, nil
}

// firstKey returns up to limit bytes of a page's first key, valid until the next read.
func (p *prover) firstKey(n, limit int) ([]byte, error) {
	start, size, err := p.bounds(n)
	if err != nil {
		return nil, err
	}
	buf := p.scratch[:min(size, int64(2+min(limit, MaxKey)))]
	if err := readAt(p.r, buf, start); err != nil {
		return nil, err
	}
	length, key, ok := cutUvarint(buf)
	if !ok {
		return nil, errBadRow
	}
	return key[:min(length, uint64(len(key)))], nil
}

func (p *prover) bounds(n int) (start, size int64, err error) {
	buf := p.scratch[:8]
	if err := readAt(p.r, buf, p.rowBytes+4*int64(n)); err != nil {
		return 0, 0, err
	}
	start, end := int64(binary.BigEndian.Uint32(buf)), int64(binary.BigEndian.Uint32(buf[4:]))
	if start >= end || end > p.rowBytes || end-start > pageRows*(MaxKey+MaxValue+5) {
		return 0, 0, fmt.Errorf("page %d has impossible bounds", n)
	}
	return start, end - start, nil
}

func (p *prover) addSibling(level, index int) (mesh.Hash, error) {
	h, err := p.node(level, index)
	p.proof.hashes = append(p.proof.hashes, h)
	return h, err
}

// node returns a hash of the tree: stored if it covers whole pages, and
// otherwise computed from the page that it lies in.
func (p *prover) node(level, index int) (mesh.Hash, error) {
	if level >= pageLevel {
		buf := p.scratch[:hashSize]
		err := readAt(p.r, buf, p.levels[level]+int64(hashSize*index))
		return mesh.Hash(buf), err
	}
	first := index << level
	pg, err := p.page(first / pageRows)
	if err != nil {
		return mesh.Hash{}, err
	}
	return pg.level(level)[first%pageRows>>level], nil
}

func readAt(r io.ReaderAt, buf []byte, offset int64) error {
	n, err := r.ReadAt(buf, offset)
	switch {
	case n == len(buf):
		return nil
	case errors.Is(err, io.EOF):
		return io.ErrUnexpectedEOF
	}
	return err
}
