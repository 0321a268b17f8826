package merkle

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// sample returns n rows in key order. Keys are (group, odd number), so that
// there are prefixes to scan and gaps between all neighbours.
func sample(n int) []Row {
	rows := make([]Row, n)
	for i := range rows {
		rows[i] = Row{[]byte{byte(i / 5 >> 8), byte(i / 5), byte(i%5*2 + 1)}, fmt.Appendf(nil, "value %d", i)}
	}
	return rows
}

func build(rows []Row) *Map {
	var b Builder
	for _, r := range rows {
		b.Add(r.Key, r.Value)
	}
	return b.Map()
}

// slowRoot is the recursive definition of RFC 6962, section 2.1.
func slowRoot(rows []Row) mesh.Hash {
	switch len(rows) {
	case 0:
		return sha256.Sum256(nil)
	case 1:
		return sha256.Sum256(appendRow([]byte{0}, rows[0]))
	}
	split := 1 << (bits.Len(uint(len(rows)-1)) - 1)
	left, right := slowRoot(rows[:split]), slowRoot(rows[split:])
	return sha256.Sum256(slices.Concat([]byte{1}, left[:], right[:]))
}

func slowFind(rows []Row, q Query) (found []Row) {
	for _, r := range rows {
		if bytes.Equal(r.Key, q.Key) || q.Prefix && bytes.HasPrefix(r.Key, q.Key) {
			found = append(found, r)
		}
	}
	return found
}

func allQueries(n int) []Query {
	queries := []Query{{}, {Prefix: true}, {Key: []byte{255}}, {Key: []byte{255}, Prefix: true}}
	for group := range n/5 + 2 {
		prefix := []byte{byte(group >> 8), byte(group)}
		queries = append(queries, Query{Key: prefix, Prefix: true}, Query{Key: prefix})
		for last := range byte(11) {
			key := append(slices.Clone(prefix), last)
			queries = append(queries, Query{Key: key}, Query{Key: key, Prefix: true})
		}
	}
	return queries
}

func proved(t *testing.T, m *Map, queries ...Query) *Excerpt {
	t.Helper()
	p, err := m.Prove(queries...)
	if err != nil {
		t.Fatal(err)
	}
	e, err := Verify(p.Encode(), m.Commitment())
	if err != nil {
		t.Fatalf("%d rows, queries %v: %v", m.Len(), queries, err)
	}
	return e
}

func TestRootMatchesTheRecursiveDefinitionInAnyOrder(t *testing.T) {
	for n := range 150 {
		rows := sample(n)
		want := Commitment{n, slowRoot(rows)}
		rand.Shuffle(n, func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
		m := build(rows)
		if m.Commitment() != want {
			t.Fatalf("%d rows: got %v, want %v", n, m.Commitment(), want)
		}
		if _, err := Decode(m.Bytes(), want); err != nil {
			t.Fatalf("%d rows: %v", n, err)
		}
	}
}

func TestProofsAnswerLikeASearchOfEveryRow(t *testing.T) {
	for _, n := range []int{0, 1, 2, 3, 15, 16, 17, 32, 33, 100, 257} {
		rows := sample(n)
		m, queries := build(rows), allQueries(n)
		for _, q := range queries {
			want := slowFind(rows, q)
			e := proved(t, m, queries[rand.IntN(len(queries))], q)
			if got, err := e.Find(q); err != nil || !reflect.DeepEqual(got, want) {
				t.Fatalf("%d rows, %v: excerpt gave %v, %v; want %v", n, q, got, err, want)
			}
			if got, _ := m.Find(q); !reflect.DeepEqual(got, want) {
				t.Fatalf("%d rows, %v: map gave %v; want %v", n, q, got, want)
			}
		}
	}
}

// A server may send a valid proof of something else. Whatever it sends, an
// excerpt must give the true answer or none.
func TestAProofOfOtherRowsNeverGivesAWrongAnswer(t *testing.T) {
	rows := sample(37)
	m, queries := build(rows), allQueries(37)
	open := 0
	for range 300 {
		e := proved(t, m, queries[rand.IntN(len(queries))], queries[rand.IntN(len(queries))], queries[rand.IntN(len(queries))])
		for _, q := range queries {
			got, err := e.Find(q)
			if errors.Is(err, ErrNotProved) {
				open++
			} else if want := slowFind(rows, q); !reflect.DeepEqual(got, want) {
				t.Fatalf("%v: got %v, want %v", q, got, want)
			}
		}
	}
	if open == 0 {
		t.Fatal("no query was left open")
	}
}

func TestEveryDamagedBitIsCaught(t *testing.T) {
	m := build(sample(70))
	p, err := m.Prove(Query{Key: []byte{0, 3}, Prefix: true}, Query{Key: []byte{0, 12, 2}})
	if err != nil {
		t.Fatal(err)
	}
	checks := map[string]struct {
		good  []byte
		check func([]byte) error
	}{
		"map": {m.Bytes(), func(b []byte) error {
			_, err := Decode(b, m.Commitment())
			return err
		}},
		"proof": {p.Encode(), func(b []byte) error {
			_, err := Verify(b, m.Commitment())
			return err
		}},
	}
	for name, c := range checks {
		for bit := range 8 * len(c.good) {
			bad := slices.Clone(c.good)
			bad[bit/8] ^= 1 << (bit % 8)
			if c.check(bad) == nil || c.check(c.good[:bit/8]) == nil {
				t.Fatalf("%s: damage at bit %d went unnoticed", name, bit)
			}
		}
	}
}

func TestAnAnswerOverTheLimitIsRefused(t *testing.T) {
	if _, err := build(sample(MaxProofRows + 1)).Prove(Query{Prefix: true}); !errors.Is(err, ErrTooLarge) {
		t.Fatalf("got %v", err)
	}
}

func TestARepeatedKeyPanics(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Fatal("no panic")
		}
	}()
	build(append(sample(3), sample(1)...))
}

func FuzzDecodeProof(f *testing.F) {
	rows := sample(40)
	m, q := build(rows), Query{Key: []byte{0, 2}, Prefix: true}
	p, _ := m.Prove(q)
	f.Add(p.Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		p, err := decodeProof(b)
		if err != nil {
			return
		}
		if !bytes.Equal(p.Encode(), b) {
			t.Fatal("two encodings of one proof")
		}
		if e, err := p.verify(m.Commitment()); err == nil {
			if got, err := e.Find(q); err == nil && !reflect.DeepEqual(got, slowFind(rows, q)) {
				t.Fatalf("proved %v", got)
			}
		}
	})
}

func FuzzStoredMap(f *testing.F) {
	m := build(sample(40))
	f.Add(m.Bytes(), 40)
	f.Fuzz(func(t *testing.T, b []byte, count int) {
		if _, err := Decode(b, Commitment{count, m.root}); err == nil && !bytes.Equal(b, m.Bytes()) {
			t.Fatal("two encodings of one map")
		}
		if file, err := Open(bytes.NewReader(b), int64(len(b)), count); err == nil {
			_, _ = file.Prove(Query{Key: []byte{0, 4}, Prefix: true}) // must not panic
		}
	})
}

func fullScale() *Map {
	var b Builder
	var key [4]byte
	var value [64]byte
	for i := range uint32(40_000) {
		binary.BigEndian.PutUint32(key[:], i)
		b.Add(key[:], value[:])
	}
	return b.Map()
}

func BenchmarkBuild40000(b *testing.B) {
	for b.Loop() {
		fullScale()
	}
}

func BenchmarkProve40000(b *testing.B) {
	m := fullScale()
	for b.Loop() {
		if _, err := m.Prove(Query{Key: binary.BigEndian.AppendUint32(nil, rand.Uint32N(40_000))}); err != nil {
			b.Fatal(err)
		}
	}
}

// Keys of every length up to the limit, each a prefix of the next, test the
// search's shortened comparisons.
func TestKeysThatArePrefixesOfEachOtherAreFound(t *testing.T) {
	var rows []Row
	for n := range MaxKey + 1 {
		rows = append(rows, Row{bytes.Repeat([]byte{7}, n), []byte{}})
	}
	m := build(rows)
	for _, r := range append(rows, Row{Key: bytes.Repeat([]byte{7}, 2*MaxKey)}) {
		for _, q := range []Query{{Key: r.Key}, {Key: append(slices.Clone(r.Key), 6)}} {
			if got, err := proved(t, m, q).Find(q); err != nil || !reflect.DeepEqual(got, slowFind(rows, q)) {
				t.Fatalf("a key of %d bytes: %d rows, %v", len(q.Key), len(got), err)
			}
		}
	}
}

func TestAHintChangesNoProof(t *testing.T) {
	for _, step := range []int{1, 3} { // the hint is right, and then wrong
		var b Builder
		for i := range 70 {
			b.Add(binary.BigEndian.AppendUint32(nil, uint32(i*step)), []byte{byte(i)})
		}
		m := b.Map()
		for i := range uint32(250) {
			key := binary.BigEndian.AppendUint32(nil, i)
			if plain, hinted := proved(t, m, Query{Key: key}), proved(t, m, Query{Key: key, Numbered: true}); !reflect.DeepEqual(plain, hinted) {
				t.Fatalf("key %d in steps of %d: got %v, want %v", i, step, hinted, plain)
			}
		}
	}
}

func TestAMapIsTheSameWhateverItIsLike(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		rows, like := sample(r.IntN(100)), sample(r.IntN(100))
		if r.IntN(4) == 0 {
			like = slices.Clone(rows)
		}
		for i := r.IntN(3); i > 0 && len(like) > 0; i-- {
			if at := r.IntN(len(like)); r.IntN(2) == 0 {
				like[at].Value = []byte("value !")
			} else {
				like = slices.Delete(like, at, at+1)
			}
		}
		var b Builder
		for _, row := range rows {
			b.Add(row.Key, row.Value)
		}
		if got, want := b.MapLike(build(like)), build(rows); got.Commitment() != want.Commitment() || !bytes.Equal(got.Bytes(), want.Bytes()) {
			t.Fatalf("a map of %d rows changed by being like one of %d", len(rows), len(like))
		}
	}
}
