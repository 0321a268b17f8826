package catalog_test

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func sourceOf(s *catalog.Store) catalog.Source {
	return func(_ context.Context, seq uint64) (io.ReadCloser, error) { return os.Open(must(s.ChangeFile(seq))) }
}

func filesIn(dir, sub string) int { return len(must(os.ReadDir(filepath.Join(dir, sub)))) }

func TestAnAdoptedChainDisplacesARivalOnlyWhenTold(t *testing.T) {
	m, items := small(t)
	rival, _ := small(t)
	for i := range 3 {
		rival.Change(t, catalog.Draft{Drop: []mesh.ItemID{items[10+i].ID}})
	}
	for kept := 1; kept <= 5; kept += 2 { // the goal is below, at and past the rival's head
		for m.Store.Head().Seq <= uint64(kept) {
			m.Change(t, catalog.Draft{Drop: []mesh.ItemID{items[m.Store.Head().Seq-1].ID}})
		}
		s, dir := follower(t, rival, 4)
		must(s.Latest())
		goal := catalog.Goal{Ref: m.Store.Head()}
		if err := s.Fetch(t.Context(), goal, sourceOf(m.Store)); !errors.Is(err, catalog.ErrConflict) || s.Head() != rival.Store.Head() {
			t.Fatalf("untold: %v, at %v", err, s.Head())
		}
		goal.Displace = true
		check(t, s.Fetch(t.Context(), goal, sourceOf(m.Store)))
		for _, store := range []*catalog.Store{s, must(catalog.Open(dir))} {
			v := must(store.Latest())
			_, dropped, _ := v.Item(items[0].ID)
			_, back, err := v.Item(items[10].ID)
			if v.Ref() != goal.Ref || dropped || !back || err != nil || filesIn(dir, "rivals") != 3 {
				t.Fatalf("at %v, want %v: %v, %v, %v", v.Ref(), goal.Ref, dropped, back, err)
			}
		}
	}
}

func TestAChangeThatAnotherProcessHasSetAsideIsNotDamage(t *testing.T) {
	m, items := small(t)
	rival, _ := small(t)
	m.Change(t, catalog.Draft{Drop: []mesh.ItemID{items[0].ID}})
	for i := range 2 {
		rival.Change(t, catalog.Draft{Drop: []mesh.ItemID{items[10+i].ID}})
	}
	s, dir := follower(t, rival, 3)
	reader := must(catalog.Open(dir))
	check(t, s.Fetch(t.Context(), catalog.Goal{Ref: m.Store.Head(), Displace: true}, sourceOf(m.Store)))
	if _, err := reader.Latest(); !errors.Is(err, catalog.ErrDisplaced) || errors.Is(err, catalog.ErrDamaged) {
		t.Errorf("a change that was set aside gives: %v", err)
	}
	check(t, os.Remove(must(s.ChangeFile(2))))
	if _, err := catalog.Open(dir); !errors.Is(err, catalog.ErrDamaged) {
		t.Errorf("a lost change that once had a rival gives: %v", err)
	}
}

func TestADisplacedChainIsTakenBackThoughNoSourceHasIt(t *testing.T) {
	m, items := small(t)
	rival, _ := small(t)
	for i := range 2 {
		m.Change(t, catalog.Draft{Drop: []mesh.ItemID{items[i].ID}})
		rival.Change(t, catalog.Draft{Drop: []mesh.ItemID{items[10+i].ID}})
	}
	s, _ := follower(t, rival, 3)
	goal := catalog.Goal{Ref: m.Store.Head(), Displace: true, Fixed: 2}
	if err := s.Fetch(t.Context(), goal, sourceOf(m.Store)); !errors.Is(err, catalog.ErrConflict) || s.Head() != rival.Store.Head() {
		t.Fatalf("with the rival fixed: %v, at %v", err, s.Head())
	}
	goal.Fixed = 1
	check(t, s.Fetch(t.Context(), goal, sourceOf(m.Store)))
	goal.Ref = rival.Store.Head()
	if check(t, s.Fetch(t.Context(), goal, sourceOf(m.Store))); s.Head() != goal.Ref {
		t.Errorf("it is at %v", s.Head())
	}
}

// generations returns a chain in which changes 1, 2, 4, 6 ... 12 begin generations.
func generations(t *testing.T) *catalogtest.Mesh {
	m, items := small(t)
	for range 6 {
		m.Change(t, catalog.Draft{Items: catalog.Sorted(items...)})
		m.Change(t, catalog.Draft{Items: catalog.Sorted(items[0])})
	}
	return m
}

func TestARivalIsDisplacedThoughTheVersionsBeforeItWerePruned(t *testing.T) {
	rival := generations(t)
	for shared := range 6 {
		m, items := small(t)
		for i := range shared {
			m.Change(t, catalog.Draft{Items: catalog.Sorted([][]catalog.Item{items, items[:1]}[i%2]...)})
		}
		m.Change(t, catalog.Draft{Drop: []mesh.ItemID{items[3].ID}})
		dir := t.TempDir()
		s := must(catalog.Open(dir))
		check(t, s.Fetch(t.Context(), catalog.Goal{Ref: rival.Store.Head(), Keep: 13}, sourceOf(rival.Store)))
		check(t, s.Fetch(t.Context(), catalog.Goal{Ref: m.Store.Head(), Displace: true}, sourceOf(m.Store)))
		v := must(must(catalog.Open(dir)).Latest())
		if _, listed, err := v.Item(items[3].ID); v.Ref() != m.Store.Head() || listed || err != nil || filesIn(dir, "rivals") != 12-shared {
			t.Errorf("with %d changes shared, it is at %v: %v, %v", shared+1, v.Ref(), listed, err)
		}
	}
}

func TestALongChainIsPrunedAsItIsFetched(t *testing.T) {
	m, dir := generations(t), t.TempDir()
	s, most := must(catalog.Open(dir)), 0
	check(t, s.Fetch(t.Context(), catalog.Goal{Ref: m.Store.Head(), Keep: 11}, func(ctx context.Context, seq uint64) (io.ReadCloser, error) {
		most = max(most, filesIn(dir, "trees"))
		return sourceOf(m.Store)(ctx, seq)
	}))
	if _, err := s.At(11); err != nil || most > 3 {
		t.Fatalf("it held up to %d versions: %v", most, err)
	}
}

func TestACacheBuildsAnyVersionAndKeepsOnlyThoseUsed(t *testing.T) {
	m, dir := generations(t), t.TempDir()
	check(t, must(catalog.Open(dir)).Fetch(t.Context(), catalog.Goal{Ref: m.Store.Head(), Keep: 13}, sourceOf(m.Store)))
	for _, seq := range []uint64{7, 3, 8, 9, 1, 13, 11} {
		s := must(catalog.OpenCache(dir))
		want := must(m.Store.At(seq))
		got := must(s.At(seq))
		check(t, s.Trim())
		if got.Ref() != want.Ref() || must(got.Nth(0, catalog.Eventually, 3)) != must(want.Nth(0, catalog.Eventually, 3)) {
			t.Fatalf("version %d differs", seq)
		}
		if left := filesIn(dir, "trees"); left > 4 || must(catalog.Open(dir)).Head() != m.Store.Head() {
			t.Fatalf("after version %d, %d are left", seq, left)
		}
	}
}

// A kill leaves a change with no index, whether it was being imported or set aside.
func TestAChangeThatWasNeverCommittedGoesWithTheRivalBeforeIt(t *testing.T) {
	m, items := small(t)
	rival, _ := small(t)
	for i := range 2 {
		rival.Change(t, catalog.Draft{Drop: []mesh.ItemID{items[10+i].ID}})
	}
	m.Change(t, catalog.Draft{Drop: []mesh.ItemID{items[0].ID}})
	for _, alreadyStuck := range []bool{false, true} {
		_, dir := follower(t, rival, 3)
		gone := []string{"index/3"}
		if alreadyStuck { // as earlier releases left it
			gone = append(gone, "index/2", "trees/2", "changes/2")
		}
		for _, name := range gone {
			check(t, os.Remove(filepath.Join(dir, name)))
		}
		s := must(catalog.Open(dir))
		check(t, s.Fetch(t.Context(), catalog.Goal{Ref: m.Store.Head(), Displace: true}, sourceOf(m.Store)))
		if head := must(catalog.Open(dir)).Head(); head != m.Store.Head() || !alreadyStuck && filesIn(dir, "rivals") != 2 {
			t.Errorf("the store is at %v, want %v", head, m.Store.Head())
		}
	}
}
