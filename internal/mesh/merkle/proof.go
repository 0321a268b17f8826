package merkle

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Limits on one proof. Larger answers come from the whole map.
const (
	MaxProofRows  = 1 << 14
	MaxProofBytes = 4 << 20 // of keys and values
)

var (
	// ErrWrongRoot reports rows that do not hash to the commitment.
	ErrWrongRoot = errors.New("the rows do not match the Merkle root")
	// ErrNotProved reports a query that a valid proof leaves open.
	ErrNotProved = errors.New("the proof does not settle the question")

	errBadProof = errors.New("malformed Merkle proof")
)

// Proof is some rows of a map, each with its position, and the hashes that
// lead from them to the root.
type Proof struct {
	rows   []provenRow // by ascending index
	hashes []mesh.Hash
}

type provenRow struct {
	index int
	Row
}

// Encode returns the proof's bytes.
func (p *Proof) Encode() []byte { return p.append(nil) }

func (p *Proof) append(out []byte) []byte {
	size := 8 + hashSize*len(p.hashes)
	for _, r := range p.rows {
		size += 8 + len(r.Key) + len(r.Value)
	}
	out = binary.AppendUvarint(slices.Grow(out, size), uint64(len(p.rows)))
	next := 0
	for _, r := range p.rows {
		out = appendRow(binary.AppendUvarint(out, uint64(r.index-next)), r.Row)
		next = r.index + 1
	}
	for i := range p.hashes {
		out = append(out, p.hashes[i][:]...)
	}
	return out
}

// Position returns the index in the map that the proof gives for key.
func (p *Proof) Position(key []byte) (index int, found bool) {
	if i := slices.IndexFunc(p.rows, func(r provenRow) bool { return bytes.Equal(r.Key, key) }); i >= 0 {
		return p.rows[i].index, true
	}
	return 0, false
}

// Verify checks an encoded proof against a commitment, and returns what it
// shows. The excerpt keeps proof.
func Verify(proof []byte, want Commitment) (*Excerpt, error) {
	p, err := decodeProof(proof)
	if err != nil {
		return nil, err
	}
	return p.verify(want)
}

func decodeProof(b []byte) (*Proof, error) {
	count, b, err := cutCount(b, MaxProofRows)
	if err != nil {
		return nil, err
	}
	p, next := new(Proof), 0
	for range count {
		var r provenRow
		if r.index, b, err = cutCount(b, MaxRows-next); err != nil {
			return nil, err
		}
		if r.Row, b, err = cutRow(b); err != nil {
			return nil, errBadProof
		}
		r.index += next
		p.rows, next = append(p.rows, r), r.index+1
	}
	if len(b)%hashSize != 0 {
		return nil, errBadProof
	}
	for h := range slices.Chunk(b, hashSize) {
		p.hashes = append(p.hashes, mesh.Hash(h))
	}
	return p, nil
}

func cutCount(b []byte, limit int) (int, []byte, error) {
	v, rest, ok := cutUvarint(b)
	if !ok || limit < 0 || v > uint64(limit) {
		return 0, nil, errBadProof
	}
	return int(v), rest, nil
}

func (p *Proof) verify(want Commitment) (*Excerpt, error) {
	hashes := p.hashes
	if len(p.rows) > 0 {
		if p.rows[len(p.rows)-1].index >= want.Count {
			return nil, fmt.Errorf("%w: a row lies beyond the last", ErrWrongRoot)
		}
		var hasher leafHasher
		var encoded []byte
		known := make([]node, len(p.rows))
		for i, r := range p.rows {
			encoded = appendRow(encoded[:0], r.Row)
			known[i] = node{r.index, hasher.sum(encoded)}
		}
		root, err := ascend(want.Count, known, func(int, int) (h mesh.Hash, err error) {
			if len(hashes) == 0 {
				return h, fmt.Errorf("%w: too few hashes", ErrWrongRoot)
			}
			h, hashes = hashes[0], hashes[1:]
			return h, nil
		}, true)
		if err != nil {
			return nil, err
		}
		if root != want.Root {
			return nil, ErrWrongRoot
		}
	}
	if len(hashes) != 0 {
		return nil, fmt.Errorf("%w: too many hashes", ErrWrongRoot)
	}
	return &Excerpt{want.Count, p.rows}, nil
}

// Excerpt is the part of a map that a verified proof shows.
type Excerpt struct {
	count int
	rows  []provenRow
}

// Find returns every row of the whole map that matches q; none means proved
// absent. If the excerpt has a gap where a match could hide, the error is
// ErrNotProved.
func (e *Excerpt) Find(q Query) ([]Row, error) {
	i, exact := slices.BinarySearchFunc(e.rows, q.Key, func(r provenRow, key []byte) int { return bytes.Compare(r.Key, key) })
	if exact && !q.Prefix {
		return []Row{e.rows[i].Row}, nil
	}
	next := 0
	if i > 0 {
		next = e.rows[i-1].index + 1
	}
	var found []Row
	for ; next < e.count; i, next = i+1, next+1 {
		if i == len(e.rows) || e.rows[i].index != next {
			return nil, ErrNotProved
		}
		if !q.matches(e.rows[i].Key) {
			break
		}
		found = append(found, e.rows[i].Row)
	}
	return found, nil
}

// Find returns every row that matches q. It never fails; the error lets code
// read a Map and an Excerpt alike.
func (m *Map) Find(q Query) ([]Row, error) {
	var found []Row
	if len(q.Key) == 0 && q.Prefix { // It asks for every row.
		found = slices.Grow(found, m.Len())
	}
	for key, value := range m.Scan(q.Key) {
		if !q.matches(key) {
			break
		}
		found = append(found, Row{key, value})
	}
	return found, nil
}
