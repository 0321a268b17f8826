package delta

import (
	"bytes"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func file(data []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))
}

func write(table []byte, base *io.SectionReader) []byte {
	var out bytes.Buffer
	must(0, Write(&out, file(table), base))
	return out.Bytes()
}

// changing returns tables whose rows and sections come, change and go.
func changing(seed uint64, count int) (tables [][]byte) {
	source := rand.NewChaCha8([32]byte{byte(seed)})
	r, rows := rand.New(source), map[verdict.SectionName]map[int][]byte{"a": {}, "b": {}, "c": {}}
	for range count {
		sections := map[verdict.SectionName]*merkle.Map{}
		for i, name := range slices.Sorted(maps.Keys(rows)) {
			if r.IntN(6) == 0 {
				clear(rows[name])
			}
			for range r.IntN(3) * r.IntN([]int{1000, 50, 3}[i]) {
				key, value := r.IntN(2000), make([]byte, r.IntN([]int{200, 9000, 300_000}[i]))
				must(source.Read(value[:len(value)/2]))
				copy(value, rows[name][key])
				if rows[name][key] = value; r.IntN(5) == 0 {
					delete(rows[name], key)
				}
			}
			var b merkle.Builder
			for key, value := range rows[name] {
				b.Add(verdict.ProviderKey(mesh.ProviderID(key)), value)
			}
			sections[name] = b.Map()
		}
		tables = append(tables, verdict.NewTable(verdict.Header{}, sections).Encode())
	}
	return tables
}

func TestAChainOfDeltasGivesEveryRangeOfEachTable(t *testing.T) {
	for seed := range uint64(10) {
		tables, r := changing(seed, 7), rand.New(rand.NewPCG(seed, 1))
		opened := file(tables[0])
		for i, want := range tables {
			opened = must(Open(file(write(want, opened)), opened))
			if !bytes.Equal(must(io.ReadAll(opened)), want) {
				t.Fatalf("seed %d: table %d comes back otherwise", seed, i)
			}
			if err := must(verdict.OpenFile(opened, opened.Size())).Check(); err != nil {
				t.Fatalf("seed %d, table %d: %v", seed, i, err)
			}
			for range 20 {
				at := r.IntN(len(want))
				part := span{int64(at), int64(r.IntN(min(len(want)-at, 3*blockBytes) + 1))}
				if !bytes.Equal(must(part.read(opened)), want[at:part.end()]) {
					t.Fatalf("seed %d, table %d: the range %v differs", seed, i, part)
				}
			}
		}
	}
}

func TestAnUnchangedTableTakesAlmostNoRoom(t *testing.T) {
	table := changing(1, 5)[4]
	if size := len(write(table, file(table))); size > len(table)/100 {
		t.Errorf("%d bytes for a table of %d", size, len(table))
	}
}

// A damaged delta may fail to open or to read. What it gives must otherwise fail the table's check, or be right.
func FuzzDamage(f *testing.F) {
	tables := changing(3, 3)
	want, base := tables[1], file(tables[2])
	intact, root := write(want, base), must(verdict.DecodeTable(want)).Root()
	for i := range 60 {
		f.Add(uint(len(intact)-1-i), byte(1<<(i%8)))
		f.Add(uint(i*len(intact)/60), byte(1))
	}
	f.Fuzz(func(t *testing.T, at uint, flip byte) {
		damaged := bytes.Clone(intact)
		damaged[at%uint(len(damaged))] ^= flip
		opened, err := Open(file(damaged), base)
		if err != nil {
			return
		}
		table, err := verdict.OpenFile(opened, opened.Size())
		if err == nil && table.Root() == root && table.Check() == nil && !bytes.Equal(must(io.ReadAll(opened)), want) {
			t.Fatal("other bytes pass the check")
		}
	})
}

func FuzzAnyDeltaGivesItsWholeSizeOrAnError(f *testing.F) {
	tables := changing(3, 3)
	base := file(tables[2])
	f.Add(write(tables[1], base))
	f.Add(write(tables[2], base))
	f.Fuzz(func(t *testing.T, data []byte) {
		opened, err := Open(file(data), base)
		if err != nil {
			return
		}
		if n, err := io.Copy(io.Discard, opened); err == nil && n != opened.Size() {
			t.Errorf("it gave %d of %d bytes", n, opened.Size())
		}
	})
}
