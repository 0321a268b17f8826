package catalog_test

import (
	"errors"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestEveryConvictionNeedsTheRightAndCountsOnce(t *testing.T) {
	convict := func(p catalog.Provider, change uint64) catalog.Draft {
		p.SetConviction(catalog.Conviction{Failed: mesh.Whole, Change: change})
		return catalog.Draft{Providers: []catalog.Provider{p}}
	}
	m := dividedMesh(t, mesh.AllRights&^mesh.MayInspect)
	next := m.Store.Head().Seq + 1
	if _, err := m.Store.Commit(m.Archive, convict(m.Version.Providers()[0], next)); !errors.Is(err, catalog.ErrNoRight) {
		t.Errorf("a key that only enrolls: %v", err)
	}
	m = dividedMesh(t, mesh.AllRights)
	if _, err := m.Store.Commit(m.Archive, convict(m.Version.Providers()[0], next-1)); !errors.Is(err, catalog.ErrNoRight) {
		t.Errorf("a conviction that names an earlier change: %v", err)
	}
	moved := m.Change(t, convict(m.Version.Providers()[0], next)).Providers()[0]
	moved.URL = "http://elsewhere.example"
	m.Change(t, catalog.Draft{Providers: []catalog.Provider{moved}})
	for seq, want := range map[uint64]uint64{next: 1, next + 1: 0} {
		if _, amounts, err := m.Store.Amounts(seq); err != nil || amounts.Convictions != want {
			t.Errorf("change %d counts as %+v, %v", seq, amounts, err)
		}
	}
}
