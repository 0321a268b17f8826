package catalog_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestACrashAtAnyStepOfAnImportLeavesTheVersionBefore(t *testing.T) {
	m, items := small(t)
	rival, _ := small(t)
	m.Change(t, catalog.Draft{Drop: []mesh.ItemID{items[0].ID}})
	rival.Change(t, catalog.Draft{Drop: []mesh.ItemID{items[1].ID}})
	for _, installed := range [][]string{{"tmp"}, {"changes"}, {"changes", "trees"}} {
		_, dir := follower(t, m, 1)
		for _, sub := range installed {
			from := filepath.Join(rival.Dir, sub, "2")
			if sub == "tmp" {
				from = must(rival.Store.ChangeFile(2))
			}
			check(t, os.Link(from, filepath.Join(dir, sub, "2")))
		}
		s := must(catalog.Open(dir))
		if _, err := s.ChangeFile(2); s.Head() != m.Genesis.Catalog || !errors.Is(err, catalog.ErrUnknown) {
			t.Fatalf("with %v in place: head %v, %v", installed, s.Head(), err)
		}
		must(s.Import(bytes.NewReader(changeBytes(m.Store, 2))))
		want := newModel(4, items[1:])
		want.released = map[mesh.ProviderID]uint64{0: 2, 1: 2}
		want.compare(t, must(must(catalog.Open(dir)).At(2)))
	}
}

func TestStoresCopiedWithHardLinksAreIndependent(t *testing.T) {
	m, items := small(t)
	linked := must(catalog.Open(linkedCopy(t, m.Dir)))
	must(linked.Commit(m.Archive, catalog.Draft{Drop: []mesh.ItemID{items[0].ID}}))
	newModel(4, items).compare(t, must(must(catalog.Open(m.Dir)).Latest()))
}

func TestAStoreBuildsOnWhatAnotherProcessCommitted(t *testing.T) {
	m, items := small(t)
	other := must(catalog.Open(m.Dir))
	m.Change(t, catalog.Draft{Drop: newModel(4, items[1:]).ids()})
	m.Change(t, catalog.Draft{Items: catalog.Sorted(items[2:]...)})
	check(t, m.Store.Prune(3))
	if v := must(other.Commit(m.Archive, catalog.Draft{Drop: []mesh.ItemID{items[0].ID}})); v.Ref().Seq != 4 || v.Totals().Items != 98 {
		t.Errorf("change %d has %d items", v.Ref().Seq, v.Totals().Items)
	}
}

func TestSmallChangesCostLittleAndPruningBoundsTheDisk(t *testing.T) {
	m := catalogtest.New(t, 4, catalogtest.Providers(20), catalogtest.Items(10_000, 20, 3))
	packs := func() int64 {
		return bytesUnder(t, filepath.Join(m.Dir, "trees")) + bytesUnder(t, filepath.Join(m.Dir, "index"))
	}
	r, fresh := rand.New(rand.NewPCG(5, 5)), packs()
	m.Change(t, randomMoves(r, m.Version, 1))
	if cost := packs() - fresh; cost > fresh/50 {
		t.Errorf("moving one copy wrote %d bytes; the whole catalog has %d", cost, fresh)
	}
	for range 250 {
		check(t, m.Store.Prune(m.Change(t, randomMoves(r, m.Version, 10)).Ref().Seq))
		if size := packs(); size > 2*fresh+1<<20+100<<10 {
			t.Fatalf("%d bytes after change %d; the catalog alone has %d", size, m.Version.Ref().Seq, fresh)
		}
	}
	if _, err := m.Store.At(1); !errors.Is(err, catalog.ErrPruned) {
		t.Errorf("the first version: %v", err)
	}
	if charter, since, err := m.Store.Charter(2); err != nil || since != 1 || charter.Hash() != m.Version.CharterHash() {
		t.Errorf("the charter of a pruned version: since %d, %v", since, err)
	}
	check(t, m.Store.Prune(1))
	if v := must(must(catalog.Open(m.Dir)).At(m.Version.Base())); v.Totals() != m.Version.Totals() {
		t.Errorf("the oldest version kept has %v", v.Totals())
	}
}

func TestReadersSeeWholeVersionsDuringImports(t *testing.T) {
	m := catalogtest.New(t, 4, catalogtest.Providers(5), catalogtest.Items(1000, 5, 2))
	stop := make(chan struct{})
	var readers sync.WaitGroup
	for range 3 {
		readers.Go(func() {
			for seq := uint64(0); ; seq++ {
				v, copies := must(m.Store.At(1+seq%m.Store.Head().Seq)), 0
				runtime.GC() // unmaps the generations that nobody holds
				for p := range mesh.ProviderID(5) {
					must(0, v.HeldBy(p, func(catalog.Placement) error { copies++; return nil }))
				}
				if copies != 2000 {
					t.Errorf("version %d has %d copies", v.Ref().Seq, copies)
				}
				select {
				case <-stop:
					return
				default:
				}
			}
		})
	}
	r := rand.New(rand.NewPCG(6, 6))
	for i := range 30 {
		m.Change(t, randomMoves(r, m.Version, 10+i%3*100))
	}
	close(stop)
	readers.Wait()
}

// readAll returns everything that a store says, or its first error.
func readAll(dir string) (all []any, err error) {
	s, err := catalog.Open(dir)
	if err != nil {
		return nil, err
	}
	v, err := s.Latest()
	if err != nil {
		return nil, err
	}
	all = append(all, v.Ref(), v.Charter().Hash())
	for _, p := range v.Providers() {
		all = append(all, p)
		err = errors.Join(err, v.HeldBy(p.ID, func(placement catalog.Placement) error { all = append(all, placement); return nil }))
	}
	return all, errors.Join(err, v.Items(func(it catalog.Item) error { all = append(all, it.ID, it.Size, it.Holders[0]); return nil }))
}

func TestADamagedFileGivesAnErrorNeverAWrongAnswer(t *testing.T) {
	m, _ := small(t)
	want := must(readAll(m.Dir))
	for _, sub := range []string{"changes", "trees", "index"} {
		path := filepath.Join(m.Dir, sub, "1")
		good, noticed := must(os.ReadFile(path)), 0
		for i := range good {
			if i%37 != 0 && (i >= 256 || sub == "changes") { // a pack's tag and head get every byte
				continue
			}
			bad := slices.Clone(good)
			if bad[i] ^= 0x10; i%5 == 0 {
				bad = bad[:i]
			}
			check(t, errors.Join(os.Remove(path), os.WriteFile(path, bad, 0o644)))
			if got, err := readAll(m.Dir); errors.Is(err, catalog.ErrDamaged) {
				noticed++
			} else if err != nil || !slices.Equal(got, want) {
				t.Fatalf("%s, byte %d: a wrong answer, or an error that does not say damaged: %v", sub, i, err)
			}
		}
		if noticed == 0 {
			t.Errorf("%s: no damage was noticed", sub)
		}
		check(t, errors.Join(os.Remove(path), os.WriteFile(path, good, 0o644)))
	}
}

func TestACopyThatTookTheIndexesBeforeSeveralChangesImportsThemAgain(t *testing.T) {
	m, items := small(t)
	for _, item := range items[:3] {
		m.Change(t, catalog.Draft{Drop: []mesh.ItemID{item.ID}})
	}
	dir := linkedCopy(t, m.Dir)
	for _, seq := range []string{"2", "3", "4"} {
		check(t, os.Remove(filepath.Join(dir, "index", seq)))
	}
	s := must(catalog.Open(dir))
	for seq := uint64(2); seq <= 4; seq++ {
		if _, err := s.Import(bytes.NewReader(changeBytes(m.Store, seq))); err != nil || s.Head().Seq != seq {
			t.Fatalf("importing change %d leads to %d: %v", seq, s.Head().Seq, err)
		}
	}
	if v := must(must(catalog.Open(dir)).Latest()); v.Ref() != m.Store.Head() {
		t.Errorf("it has %v", v.Ref())
	}
}

func TestAReopenedStoreSeesNewChangesAndDecodesOnlyChangedProviders(t *testing.T) {
	m, items := small(t)
	reader := must(catalog.Open(m.Dir))
	before := must(reader.Latest()).Providers()
	m.Change(t, catalog.Draft{Drop: []mesh.ItemID{items[0].ID}})
	if v := must(must(reader.Reopen()).Latest()); v.Ref() != m.Version.Ref() || &v.Providers()[0] != &before[0] {
		t.Errorf("it is at %v, or has decoded the same providers again", v.Ref())
	}
	moved := before[0]
	moved.URL = "http://moved.invalid"
	m.Change(t, catalog.Draft{Providers: []catalog.Provider{moved}})
	if got := must(must(reader.Reopen()).Latest()).Providers()[0]; got != moved {
		t.Errorf("the provider is %+v", got)
	}
}
