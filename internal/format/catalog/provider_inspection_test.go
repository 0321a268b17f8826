package catalog_test

import (
	"errors"
	"os"
	"testing"

	"github.com/auditmesh/auditmesh/history/format"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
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

func TestTheHistoryCheckerReadsPenaltiesFromChanges(t *testing.T) {
	providers := catalogtest.Providers(3)
	m := catalogtest.Found(t, meshtest.New(4), providers, nil)
	providers[1].SetConviction(catalog.Conviction{Failed: mesh.Whole, LastPassed: 4})
	providers[2].SetDownloadLimit(catalog.DownloadLimit{MonthlyBytes: 1, PayPercent: 80, Since: 6})
	m.Change(t, catalog.Draft{Providers: providers[1:]})
	providers[1].SetConviction(catalog.Conviction{})
	m.Change(t, catalog.Draft{Providers: providers[1:2]})

	versions := []*format.Catalog{{}}
	for seq := uint64(1); seq <= m.Store.Head().Seq; seq++ {
		path, errPath := m.Store.ChangeFile(seq)
		change, errRead := os.ReadFile(path)
		next, err := versions[len(versions)-1].Apply(change)
		if err := errors.Join(errPath, errRead, err); err != nil {
			t.Fatal(err)
		}
		versions = append(versions, next)
	}
	convicted, pardoned := versions[len(versions)-2].Penalties, versions[len(versions)-1].Penalties
	if convicted[1] != (format.Penalty{Failed: "whole", LastPassed: 4}) || len(pardoned) != 1 || pardoned[2] != (format.Penalty{LimitedSince: 6, CutPercent: 20}) {
		t.Errorf("the penalties are %v, and after the pardon %v", convicted, pardoned)
	}
}
