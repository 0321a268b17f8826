package catalog_test

import (
	"flag"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

var (
	benchItems = flag.Int("items", 300_000, "items in the benchmarks' catalog, with a provider for every 300; full scale is 12000000")
	benchDir   = flag.String("keep", "", "folder in which the benchmarks' catalog is kept between runs")
)

func benchStore(b *testing.B) (s *catalog.Store, dir string) {
	if dir = *benchDir; dir == "" {
		dir = b.TempDir()
	}
	if s = must(catalog.Open(dir)); s.Head().Seq > 0 {
		return s, dir
	}
	providers := *benchItems / 300
	return must(catalogtest.Build(dir, meshtest.New(300), catalogtest.Providers(providers), catalogtest.Uneven(*benchItems, providers, 3))).Store, dir
}

// linkedCopy copies a store the way that a test network shares one.
func linkedCopy(tb testing.TB, from string) string {
	to := tb.TempDir()
	check(tb, filepath.WalkDir(from, func(path string, entry fs.DirEntry, err error) error {
		target := filepath.Join(to, must(filepath.Rel(from, path)))
		if err != nil || entry.IsDir() {
			return os.MkdirAll(target, 0o755)
		}
		return os.Link(path, target)
	}))
	return to
}

func bytesUnder(tb testing.TB, dir string) (total int64) {
	check(tb, filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			total += must(entry.Info()).Size()
		}
		return err
	}))
	return total
}

// randomMoves moves one copy of each of up to count items to a random provider.
func randomMoves(r *rand.Rand, v *catalog.Version, count int) catalog.Draft {
	provider := func() mesh.ProviderID { return mesh.ProviderID(r.IntN(len(v.Providers()))) }
	var items []catalog.Item
	seen := map[mesh.ItemID]bool{}
	for range count {
		from, to := provider(), provider()
		held := must(v.Holdings(from, 1)).Placements
		if held == 0 {
			continue
		}
		it, _, _ := v.Item(must(v.Nth(from, 1, r.Uint64N(held))).Item)
		if _, holds := it.Holder(to); !holds && !seen[it.ID] {
			it.Holders[slices.Index(it.Holders, catalog.Holder{Provider: from})].Provider = to
			items, seen[it.ID] = append(items, it), true
		}
	}
	return catalog.Draft{Items: catalog.Sorted(items...)}
}

func BenchmarkImport(b *testing.B) {
	source, _ := benchStore(b)
	var dir string
	for b.Loop() {
		dir = b.TempDir()
		change := must(os.Open(must(source.ChangeFile(1))))
		must(must(catalog.Open(dir)).Import(change))
		change.Close()
	}
	for _, sub := range []string{"changes", "trees", "index"} {
		b.ReportMetric(float64(bytesUnder(b, filepath.Join(dir, sub)))/1e6, sub+"-MB")
	}
}

func BenchmarkOpen(b *testing.B) {
	_, dir := benchStore(b)
	b.ReportAllocs()
	for b.Loop() {
		must(must(catalog.Open(dir)).Latest())
	}
}

func BenchmarkRead(b *testing.B) {
	s, _ := benchStore(b)
	benchReads(b, must(s.Latest()))
}

func BenchmarkReadAfter4000Changes(b *testing.B) {
	_, dir := benchStore(b)
	s, r := must(catalog.Open(linkedCopy(b, dir))), rand.New(rand.NewPCG(1, 1))
	for range 4000 {
		must(s.Commit(meshtest.Key("archive"), randomMoves(r, must(s.Latest()), 10)))
	}
	benchReads(b, must(s.Latest()))
}

func benchReads(b *testing.B, v *catalog.Version) {
	r := rand.New(rand.NewPCG(2, 2))
	pick := func() (mesh.ProviderID, catalog.Holdings) {
		p := mesh.ProviderID(r.IntN(len(v.Providers())))
		return p, must(v.Holdings(p, 1))
	}
	anyID := func() mesh.ItemID { return mesh.ItemID{byte(r.Int()), byte(r.Int()), byte(r.Int()), byte(r.Int())} }
	proof := must(v.ProveItem(mesh.ItemID{0x55}))
	for _, read := range []struct {
		name string
		once func()
	}{
		{"Holdings", func() { pick() }},
		{"Nth", func() { p, held := pick(); must(v.Nth(p, 1, r.Uint64N(held.Placements))) }},
		{"AtByte", func() { p, held := pick(); _, _, err := v.AtByte(p, 1, r.Uint64N(held.Bytes)); must(0, err) }},
		{"Item", func() { must(v.Holds(0, anyID(), 1)) }},
		{"ProveItem", func() { must(v.ProveItem(anyID())) }},
		{"VerifyItem", func() { _, _, err := catalog.VerifyItem(v.Ref().Root, mesh.ItemID{0x55}, proof); must(0, err) }},
	} {
		b.Run(read.name, func(b *testing.B) {
			for b.Loop() {
				read.once()
			}
			if read.name == "VerifyItem" {
				b.ReportMetric(float64(len(proof)), "proof-B")
			}
		})
	}
}

func BenchmarkChange(b *testing.B) {
	_, base := benchStore(b)
	for _, size := range []struct {
		name  string
		moves int
	}{{"1", 1}, {"100", 100}, {"10000", 10_000}, {"150000", 150_000}, {"300000", 300_000}} {
		b.Run(size.name, func(b *testing.B) {
			dir := linkedCopy(b, base)
			s, r, before := must(catalog.Open(dir)), rand.New(rand.NewPCG(3, 3)), bytesUnder(b, dir)
			for b.Loop() {
				b.StopTimer()
				d := randomMoves(r, must(s.Latest()), size.moves)
				b.StartTimer()
				must(s.Commit(meshtest.Key("archive"), d))
			}
			b.ReportMetric(float64(bytesUnder(b, dir)-before)/float64(b.N)/1e3, "KB/op")
		})
	}
}

type countedFile struct {
	*os.File
	reads, bytes *int
}

func (f countedFile) ReadAt(b []byte, offset int64) (int, error) {
	*f.reads, *f.bytes = *f.reads+1, *f.bytes+len(b)
	return f.File.ReadAt(b, offset)
}

func BenchmarkMirrorProof(b *testing.B) {
	s, _ := benchStore(b)
	file := countedFile{must(os.Open(must(s.TreeFile(1)))), new(int), new(int)}
	defer file.Close()
	r := rand.New(rand.NewPCG(4, 4))
	for b.Loop() {
		mirror := must(catalog.OpenRemote(s.Head(), func(uint64) (io.ReaderAt, error) { return file, nil }))
		must(mirror.ProveItem(mesh.ItemID{byte(r.Int()), byte(r.Int()), byte(r.Int())}))
	}
	b.ReportMetric(float64(*file.reads)/float64(b.N), "reads/op")
	b.ReportMetric(float64(*file.bytes)/float64(b.N), "read-B/op")
}

func BenchmarkScanItems(b *testing.B) {
	s, _ := benchStore(b)
	for b.Loop() {
		check(b, must(s.Latest()).Items(func(catalog.Item) error { return nil }))
	}
}
