package catalog_test

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

// model is the slow, obvious catalog.
type model struct {
	providers int
	items     map[mesh.ItemID]catalog.Item
	released  map[mesh.ProviderID]uint64
}

func newModel(providers int, items []catalog.Item) model {
	m := model{providers, map[mesh.ItemID]catalog.Item{}, map[mesh.ProviderID]uint64{}}
	for _, it := range items {
		m.items[it.ID] = it
	}
	return m
}

func (m model) ids() []mesh.ItemID { return slices.SortedFunc(maps.Keys(m.items), catalog.CompareIDs) }

func (m model) placements(p mesh.ProviderID, epoch mesh.Epoch) (all []catalog.Placement) {
	for _, it := range m.items {
		if h, ok := it.Holder(p); ok && h.Due <= epoch && it.Size > 0 {
			all = append(all, catalog.Placement{Item: it.ID, Size: it.Size, Due: h.Due})
		}
	}
	slices.SortFunc(all, func(a, b catalog.Placement) int {
		return cmp.Or(cmp.Compare(a.Due, b.Due), catalog.CompareIDs(a.Item, b.Item))
	})
	return all
}

// randomChange edits up to count items, in the model and in the draft it returns.
func (m model) randomChange(r *rand.Rand, seq uint64, count int) (d catalog.Draft) {
	ids, touched := m.ids(), map[mesh.ItemID]bool{}
	var items []catalog.Item
	for range count {
		old, listed := m.items[ids[r.IntN(len(ids))]]
		if !listed || r.IntN(3) == 0 {
			old = m.newItem(r, old.ID)
		}
		if touched[old.ID] {
			continue
		}
		touched[old.ID] = true
		next := catalog.Item{ID: old.ID, Size: old.Size}
		if _, listed := m.items[old.ID]; listed && r.IntN(4) == 0 {
			d.Drop = append(d.Drop, old.ID)
			delete(m.items, old.ID)
		} else {
			next.Holders = m.newHolders(r, old)
			m.items[next.ID], items = next, append(items, next)
		}
		for _, h := range old.Holders {
			if _, kept := next.Holder(h.Provider); !kept {
				m.released[h.Provider] = seq
			}
		}
	}
	d.Items = catalog.Sorted(items...)
	return d
}

// newItem often shares a long prefix with an existing ID, as real hashes never do.
func (m model) newItem(r *rand.Rand, id mesh.ItemID) catalog.Item {
	for i := []int{0, 0, 1, 31}[r.IntN(4)]; i < len(id); i++ {
		id[i] = byte(r.Uint32())
	}
	it := catalog.Item{ID: id, Size: 1 + r.Uint64N(1<<r.IntN(40))}
	if r.IntN(30) == 0 {
		it = catalog.Item{ID: catalog.EmptyItem}
	}
	if old, listed := m.items[it.ID]; listed {
		return old
	}
	return it
}

func (m model) newHolders(r *rand.Rand, old catalog.Item) (all []catalog.Holder) {
	for p := range mesh.ProviderID(m.providers) {
		h, held := old.Holder(p)
		if held && r.IntN(3) > 0 {
			all = append(all, catalog.Holder{Provider: p, Due: h.Due / mesh.Epoch(1+r.IntN(3))})
		} else if !held && r.IntN(int(p)+2) == 0 {
			all = append(all, catalog.Holder{Provider: p, Due: mesh.Epoch(r.IntN(6))})
		}
	}
	return all
}

func (m model) compare(t *testing.T, v *catalog.Version) {
	t.Helper()
	var totals catalog.Totals
	ids := m.ids()
	check(t, v.Items(func(it catalog.Item) error {
		want := m.items[ids[totals.Items]]
		if it.ID != want.ID || it.Size != want.Size || !slices.Equal(it.Holders, want.Holders) {
			t.Fatalf("item %v, want %v", it, want)
		}
		totals.Items++
		totals.Placements += uint64(len(it.Holders))
		totals.Bytes += uint64(len(it.Holders)) * it.Size
		return nil
	}))
	for i := 0; i < len(ids); i += 1 + len(ids)/4 {
		prefix := ids[i][:[]int{1, 2, 32}[i%3]]
		var got []mesh.ItemID
		check(t, v.ItemsWithPrefix(prefix, func(it catalog.Item) error { got = append(got, it.ID); return nil }))
		if !slices.Equal(got, slices.DeleteFunc(slices.Clone(ids), func(id mesh.ItemID) bool { return !slices.Equal(id[:len(prefix)], prefix) })) {
			t.Fatalf("the items that begin with %x are %v", prefix, got)
		}
	}
	if totals != v.Totals() || int(totals.Items) != len(ids) {
		t.Fatalf("totals %v, counted %v, want %d items", v.Totals(), totals, len(ids))
	}
	for p := range mesh.ProviderID(m.providers + 1) {
		if got := v.LastRelease(p); got != m.released[p] {
			t.Fatalf("provider %d: last release %d, want %d", p, got, m.released[p])
		}
		for _, epoch := range []mesh.Epoch{2, 9} {
			comparePlacements(t, v, p, epoch, m.placements(p, epoch))
		}
	}
}

func comparePlacements(t *testing.T, v *catalog.Version, p mesh.ProviderID, epoch mesh.Epoch, want []catalog.Placement) {
	t.Helper()
	var sum catalog.Holdings
	for k, placement := range want {
		if got := must(v.Nth(p, epoch, uint64(k))); got != placement {
			t.Fatalf("provider %d, epoch %d: placement %d is %v, want %v", p, epoch, k, got, placement)
		}
		offset := uint64(k%2) * (placement.Size - 1) // the first byte or the last
		if got, within, err := v.AtByte(p, epoch, sum.Bytes+offset); got != placement || within != offset || err != nil {
			t.Fatalf("provider %d: byte %d is %v + %d (%v), want %v + %d", p, sum.Bytes+offset, got, within, err, placement, offset)
		}
		sum.Placements, sum.Bytes = sum.Placements+1, sum.Bytes+placement.Size
	}
	if got := must(v.Holdings(p, epoch)); got != sum {
		t.Fatalf("provider %d, epoch %d: holdings %v, want %v", p, epoch, got, sum)
	}
	_, errNth := v.Nth(p, epoch, sum.Placements)
	_, _, errByte := v.AtByte(p, epoch, sum.Bytes)
	if !errors.Is(errNth, catalog.ErrPastEnd) || !errors.Is(errByte, catalog.ErrPastEnd) {
		t.Fatalf("past the end: %v, %v", errNth, errByte)
	}
}

func (m model) compareProofs(t *testing.T, r *rand.Rand, root mesh.Hash, prover catalog.Prover) {
	t.Helper()
	ids := m.ids()
	for range 20 {
		id := ids[r.IntN(len(ids))]
		id[r.IntN(32)] ^= byte(r.IntN(2)) << r.IntN(8)
		want, listed := m.items[id]
		got, found, err := catalog.VerifyItem(root, id, must(prover.ProveItem(id)))
		if err != nil || found != listed || !reflect.DeepEqual(got, want) {
			t.Fatalf("proof of %s gives %v, %v, %v; want %v", id, got, found, err, want)
		}
	}
}

func changeBytes(s *catalog.Store, seq uint64) []byte {
	return must(os.ReadFile(must(s.ChangeFile(seq))))
}

func remote(s *catalog.Store, ref mesh.CatalogRef) *catalog.Remote {
	files := map[uint64]io.ReaderAt{}
	return must(catalog.OpenRemote(ref, func(seq uint64) (io.ReaderAt, error) {
		if files[seq] == nil {
			files[seq] = bytes.NewReader(must(os.ReadFile(must(s.TreeFile(seq)))))
		}
		return files[seq], nil
	}))
}

func TestEveryVersionMatchesTheObviousModel(t *testing.T) {
	const providers = 4
	r := rand.New(rand.NewPCG(1, 2))
	items := catalogtest.Items(3000, providers, 3)
	source, want := catalogtest.New(t, 4, catalogtest.Providers(providers), items), newModel(providers, items)
	follower := must(catalog.Open(t.TempDir()))
	must(follower.Import(bytes.NewReader(changeBytes(source.Store, 1))))

	past, bases := map[uint64]model{}, map[uint64]bool{}
	for seq := uint64(2); seq <= 60; seq++ {
		count := []int{1, 5, 100}[r.IntN(3)]
		if seq == 40 {
			count = 2000
		}
		v := source.Change(t, want.randomChange(r, seq, count))
		must(follower.Import(bytes.NewReader(changeBytes(source.Store, seq))))
		if a, b := must(source.Store.TreeFile(seq)), must(follower.TreeFile(seq)); !bytes.Equal(must(os.ReadFile(a)), must(os.ReadFile(b))) {
			t.Fatalf("tree file %d differs between stores", seq)
		}
		bases[v.Base()] = true
		if seq%6 == 4 {
			past[seq] = model{providers, maps.Clone(want.items), maps.Clone(want.released)}
		}
	}
	if len(bases) < 3 || len(bases) > 20 {
		t.Fatalf("%d generations: the test must cover both ways of writing a version", len(bases))
	}
	reopened := must(catalog.Open(source.Dir))
	for seq, want := range past {
		v := must(reopened.At(seq))
		want.compare(t, v)
		want.compareProofs(t, r, v.Ref().Root, v)
		want.compareProofs(t, r, v.Ref().Root, remote(follower, v.Ref()))
	}
}

func TestRootDoesNotDependOnHistoryOrCompaction(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	items := catalogtest.Items(500, 3, 2)
	edited, want := catalogtest.New(t, 4, catalogtest.Providers(3), items), newModel(3, items)
	for seq := uint64(2); seq < 20; seq++ {
		edited.Change(t, want.randomChange(r, seq, 50))
	}
	fresh := catalogtest.New(t, 4, catalogtest.Providers(3), slices.Collect(maps.Values(want.items)))
	if a, b := must(edited.Store.Header(19)), must(fresh.Store.Header(1)); a.Items != b.Items || a.Providers != b.Providers {
		t.Fatalf("edited in steps: %s; written at once: %s", a.Items, b.Items)
	}
}

func TestACatalogCanBeEmptiedAndRefilled(t *testing.T) {
	items := catalogtest.Items(200, 2, 2)
	m := catalogtest.New(t, 4, catalogtest.Providers(2), items)
	for part := range slices.Chunk(newModel(2, items).ids(), 50) {
		m.Change(t, catalog.Draft{Drop: part})
	}
	want := newModel(2, nil)
	want.released = map[mesh.ProviderID]uint64{0: 5, 1: 5}
	want.compare(t, m.Version)
	id := items[0].ID
	if _, found, err := catalog.VerifyItem(m.Version.Ref().Root, id, must(m.Version.ProveItem(id))); found || err != nil {
		t.Fatalf("in an empty catalog: found %v, error %v", found, err)
	}
	want.items[id] = items[0]
	want.compare(t, m.Change(t, catalog.Draft{Items: catalog.Sorted(items[0])}))
}
