package catalog_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
)

func threeChanges(t *testing.T) *catalogtest.Mesh {
	m, r := catalogtest.New(t, 4, catalogtest.Providers(20), catalogtest.Items(1000, 20, 3)), rand.New(rand.NewPCG(1, 1))
	for range 2 {
		m.Change(t, randomMoves(r, m.Version, 1))
	}
	return m
}

func TestAMissingFileOfACommittedVersionIsDamage(t *testing.T) {
	m := threeChanges(t)
	for _, name := range []string{"changes/3", "changes/1", "trees/3", "trees/2", "trees/1", "index/2", "index/1"} {
		dir := linkedCopy(t, m.Dir)
		check(t, os.Remove(filepath.Join(dir, name)))
		store, err := catalog.Open(dir)
		if err == nil {
			_, err = store.Latest()
		}
		if !errors.Is(err, catalog.ErrDamaged) {
			t.Errorf("without %s: %v", name, err)
		}
	}
}

func TestADamagedChangeIsFoundAndReplacedOnlyByAGoodCopy(t *testing.T) {
	m := threeChanges(t)
	for seq := uint64(1); seq <= 3; seq++ {
		good := must(os.ReadFile(must(m.Store.ChangeFile(seq))))
		for _, at := range []int{0, catalog.HeaderSize - 1, len(good) - 1} {
			dir := linkedCopy(t, m.Dir)
			store, bad, path := must(catalog.Open(dir)), bytes.Clone(good), filepath.Join(dir, "changes", fmt.Sprint(seq))
			bad[at] ^= 1
			check(t, errors.Join(store.CheckChange(t.Context(), seq), os.Remove(path), os.WriteFile(path, bad, 0o644)))
			if store.CheckChange(t.Context(), seq) == nil || store.MendChange(t.Context(), seq, catalog.Changes(dir)) == nil {
				t.Fatalf("damage to byte %d of change %d passed", at, seq)
			}
			if check(t, store.MendChange(t.Context(), seq, catalog.Changes(m.Dir))); !bytes.Equal(must(os.ReadFile(path)), good) {
				t.Errorf("change %d was not mended", seq)
			}
		}
	}
}

func TestPrunedVersionsAreBuiltAgain(t *testing.T) {
	m, r := threeChanges(t), rand.New(rand.NewPCG(2, 2))
	for m.Version.Base() == 1 {
		m.Change(t, randomMoves(r, m.Version, 300))
	}
	pruned := must(catalog.Open(linkedCopy(t, m.Dir)))
	check(t, pruned.Prune(m.Version.Ref().Seq))
	if _, err := pruned.At(2); !errors.Is(err, catalog.ErrPruned) {
		t.Fatalf("got %v", err)
	}
	check(t, pruned.Rebuild(t.Context(), 2))
	for seq := uint64(2); seq <= m.Version.Ref().Seq; seq++ {
		if must(pruned.At(seq)).Totals() != must(m.Store.At(seq)).Totals() ||
			!bytes.Equal(must(os.ReadFile(must(pruned.TreeFile(seq)))), must(os.ReadFile(must(m.Store.TreeFile(seq))))) {
			t.Errorf("version %d differs", seq)
		}
	}
}

func TestFilesCutShortUnderALoadedVersionAreAnErrorAndNotACrash(t *testing.T) {
	m := threeChanges(t)
	v := must(must(catalog.Open(m.Dir)).Latest())
	must(v.Nth(0, 100, 0))
	for _, path := range must(filepath.Glob(filepath.Join(m.Dir, "[it]*", "*"))) {
		check(t, os.Truncate(path, 0))
	}
	if _, err := v.Nth(0, 100, 0); !errors.Is(err, catalog.ErrDamaged) {
		t.Errorf("got %v", err)
	}
}
