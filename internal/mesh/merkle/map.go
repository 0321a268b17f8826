package merkle

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"sort"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Map is an immutable sorted map, held in its stored form: the encoded rows,
// the offset of each page, and the tree above the pages. A nil *Map is empty.
type Map struct {
	stored []byte
	starts []uint32 // offset of every row, and of the end of the last
	root   mesh.Hash
}

// Builder collects the rows of a Map. The zero value is ready to use.
type Builder struct {
	rows     []byte
	starts   []uint32
	unsorted bool
}

// Grow makes room for about so many more rows and bytes.
func (b *Builder) Grow(rows, size int) {
	b.rows = slices.Grow(b.rows, size+indexSize(rows))
	b.starts = slices.Grow(b.starts, rows+1)
}

// Add copies a row into the builder. Any order will do, and ascending order
// saves a sort. Keys must be distinct and rows within the limits: maps are
// built from our own results, so anything else is a bug and panics.
func (b *Builder) Add(key, value []byte) {
	if len(key) > MaxKey || len(value) > MaxValue || len(b.starts) == MaxRows || len(b.rows) > MaxBytes-2*MaxValue {
		panic(fmt.Sprintf("merkle: row %d (key of %d bytes, value of %d) is over the limits", len(b.starts), len(key), len(value)))
	}
	if n := len(b.starts); n > 0 && bytes.Compare(keyAt(b.rows, b.starts[n-1]), key) >= 0 {
		b.unsorted = true
	}
	b.starts = append(b.starts, uint32(len(b.rows)))
	b.rows = appendRow(b.rows, Row{key, value})
}

// Map hashes the rows and resets the builder. It costs two SHA-256 calls a row.
func (b *Builder) Map() *Map { return b.MapLike(nil) }

// MapLike is Map, but does not hash the pages that another map has at the same place.
// It returns that map itself if it has the same rows. The other map may be nil.
func (b *Builder) MapLike(like *Map) *Map {
	if b.unsorted {
		b.sort()
	}
	rows, m := b.rows, &Map{starts: append(b.starts, uint32(len(b.rows)))}
	*b = Builder{}
	if like != nil && bytes.Equal(rows, like.stored[:like.starts[like.Len()]]) {
		return like
	}
	m.stored, m.root = appendIndex(rows, rows, m.starts, like)
	return m
}

// rootOfPage returns the root of a full page, if m has that page with just these encoded rows.
func (m *Map) rootOfPage(page int, rows []byte) (root mesh.Hash, same bool) {
	if (page+1)*pageRows > m.Len() || !bytes.Equal(rows, m.stored[m.starts[page*pageRows]:m.starts[(page+1)*pageRows]]) {
		return root, false
	}
	roots := int(m.starts[m.Len()]) + 4*(width(m.Len(), pageLevel)+1)
	return mesh.Hash(m.stored[roots+hashSize*page:]), true
}

func (b *Builder) sort() {
	rows := make([]Row, len(b.starts))
	for i, start := range b.starts {
		rows[i] = rowAt(b.rows, start)
	}
	slices.SortFunc(rows, func(x, y Row) int { return bytes.Compare(x.Key, y.Key) })
	*b = Builder{rows: make([]byte, 0, len(b.rows)), starts: b.starts[:0]}
	for _, r := range rows {
		if b.Add(r.Key, r.Value); b.unsorted {
			panic(fmt.Sprintf("merkle: key %x added twice", r.Key))
		}
	}
}

// appendIndex hashes encoded rows, and appends their page offsets and tree.
func appendIndex(dst, rows []byte, starts []uint32, like *Map) ([]byte, mesh.Hash) {
	count := len(starts) - 1
	pages := width(count, pageLevel)
	index := indexer{offsets: make([]byte, 0, 4*pages), pages: make([]mesh.Hash, 0, pages)}
	for page := range pages {
		first, end := page*pageRows, min((page+1)*pageRows, count)
		if root, same := like.rootOfPage(page, rows[starts[first]:starts[end]]); same {
			index.addPage(starts[end]-starts[first], root)
			continue
		}
		for i := first; i < end; i++ {
			index.add(rows[starts[i]:starts[i+1]])
		}
	}
	return index.appendTo(dst)
}

// An indexer hashes a map's rows one by one.
type indexer struct {
	rows    int
	size    uint32
	offsets []byte      // of the pages, as stored
	pages   []mesh.Hash // the roots of the full ones
	leaves  [pageRows]mesh.Hash
	hasher  leafHasher
}

func (x *indexer) add(encodedRow []byte) {
	if x.rows%pageRows == 0 {
		x.offsets = binary.BigEndian.AppendUint32(x.offsets, x.size)
	}
	x.leaves[x.rows%pageRows] = x.hasher.sum(encodedRow)
	x.rows, x.size = x.rows+1, x.size+uint32(len(encodedRow))
	if x.rows%pageRows == 0 {
		x.pages = append(x.pages, fold(x.leaves[:]))
	}
}

// addPage takes a full page whose root is known, after other full ones.
func (x *indexer) addPage(size uint32, root mesh.Hash) {
	x.offsets, x.pages = binary.BigEndian.AppendUint32(x.offsets, x.size), append(x.pages, root)
	x.rows, x.size = x.rows+pageRows, x.size+size
}

// appendTo appends the page offsets and the tree, and returns the root too. It may be called once.
func (x *indexer) appendTo(dst []byte) ([]byte, mesh.Hash) {
	if x.rows == 0 {
		return dst, emptyRoot
	}
	level := x.pages
	if rest := x.rows % pageRows; rest > 0 {
		level = append(level, fold(x.leaves[:rest]))
	}
	dst = binary.BigEndian.AppendUint32(append(slices.Grow(dst, indexSize(x.rows)), x.offsets...), x.size)
	for {
		for i := range level {
			dst = append(dst, level[i][:]...)
		}
		if len(level) == 1 {
			return dst, level[0]
		}
		level = climb(level)
	}
}

// indexSize returns the bytes that follow the rows in a stored map.
func indexSize(count int) int {
	if count == 0 {
		return 0
	}
	return 4*(width(count, pageLevel)+1) + hashSize*storedNodes(count, 64)
}

// Decode checks every byte of a stored map against its commitment. The Map
// keeps stored, which must not change afterwards.
func Decode(stored []byte, want Commitment) (*Map, error) {
	size, err := rowBytes(int64(len(stored)), want.Count)
	if err != nil {
		return nil, err
	}
	m := &Map{stored: stored, starts: make([]uint32, 0, want.Count+1)}
	rest := stored[:size]
	var previous, r Row
	for i := range want.Count {
		m.starts = append(m.starts, uint32(size-len(rest)))
		if r, rest, err = cutRow(rest); err != nil {
			return nil, fmt.Errorf("row %d: %w", i, err)
		}
		if i > 0 && bytes.Compare(previous.Key, r.Key) >= 0 {
			return nil, fmt.Errorf("row %d is out of order", i)
		}
		previous = r
	}
	if len(rest) != 0 {
		return nil, fmt.Errorf("%d stray bytes after the last row", len(rest))
	}
	m.starts = append(m.starts, uint32(size))
	var index []byte
	if index, m.root = appendIndex(nil, stored, m.starts, nil); m.root != want.Root {
		return nil, ErrWrongRoot
	}
	if !bytes.Equal(index, stored[size:]) {
		return nil, errWrongIndex
	}
	return m, nil
}

// rowBytes returns how much of a stored map is rows. Each takes two bytes or more.
func rowBytes(stored int64, count int) (int, error) {
	if count >= 0 && count <= MaxRows {
		if size := stored - int64(indexSize(count)); size >= 2*int64(count) && size <= MaxBytes {
			return int(size), nil
		}
	}
	return 0, fmt.Errorf("%d bytes cannot be a map of %d rows", stored, count)
}

// Len returns the number of rows.
func (m *Map) Len() int {
	if m == nil {
		return 0
	}
	return len(m.starts) - 1
}

// Commitment returns the count and root that pin the map.
func (m *Map) Commitment() Commitment {
	if m == nil {
		return Commitment{Root: emptyRoot}
	}
	return Commitment{m.Len(), m.root}
}

// Bytes returns the stored form, which the caller must not change.
func (m *Map) Bytes() []byte {
	if m == nil {
		return nil
	}
	return m.stored
}

// At returns row i in key order.
func (m *Map) At(i int) Row { return rowAt(m.stored, m.starts[i]) }

// Get returns the value under key.
func (m *Map) Get(key []byte) (value []byte, found bool) {
	if i := m.seek(key); i < m.Len() {
		if r := m.At(i); bytes.Equal(r.Key, key) {
			return r.Value, true
		}
	}
	return nil, false
}

// All yields every key and value in key order.
func (m *Map) All() iter.Seq2[[]byte, []byte] { return m.Scan(nil) }

// Scan yields the rows whose keys start with prefix, in key order.
func (m *Map) Scan(prefix []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for i := m.seek(prefix); i < m.Len(); i++ {
			if r := m.At(i); !bytes.HasPrefix(r.Key, prefix) || !yield(r.Key, r.Value) {
				return
			}
		}
	}
}

// Prove returns one proof that answers all the queries.
func (m *Map) Prove(queries ...Query) (*Proof, error) {
	f, err := Open(bytes.NewReader(m.Bytes()), int64(len(m.Bytes())), m.Len())
	if err != nil {
		return nil, err
	}
	return f.Prove(queries...)
}

// seek returns the index of the first row whose key is not below key.
func (m *Map) seek(key []byte) int {
	return sort.Search(m.Len(), func(i int) bool { return bytes.Compare(keyAt(m.stored, m.starts[i]), key) >= 0 })
}

// rowAt and keyAt read rows that we encoded or have checked, so they cannot fail.
func rowAt(rows []byte, start uint32) Row {
	r, _, _ := cutRow(rows[start:])
	return r
}

func keyAt(rows []byte, start uint32) []byte {
	key, _, _ := cutField(rows[start:], MaxKey)
	return key
}
