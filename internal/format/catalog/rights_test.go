package catalog_test

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// dividedMesh has three providers, one item, and one working key with some rights, which may write records of kind 200.
func dividedMesh(t *testing.T, rights mesh.Rights, planned ...mesh.Params) *catalogtest.Mesh {
	m := meshtest.New(4)
	key := mesh.WorkingKey{Name: "working", Key: m.Archive.Public().Sign, Rights: rights, Kinds: mesh.KindsWhere(func(kind uint8) bool { return kind == 200 })}
	m.Genesis.Charter.SetAuthority(mesh.Authority{Root: meshtest.Key("root").Public().Sign, Working: []mesh.WorkingKey{key}, Planned: planned})
	return catalogtest.Found(t, m, catalogtest.Providers(3), []catalog.Item{heldBy(0, 1)})
}

func heldBy(holders ...mesh.ProviderID) catalog.Item {
	it := catalog.Item{ID: mesh.ItemID{1}, Size: 9}
	for _, p := range holders {
		it.Holders = append(it.Holders, catalog.Holder{Provider: p})
	}
	return it
}

func TestAWorkingKeySignsOnlyTheKindsOfChangeThatItHasTheRightTo(t *testing.T) {
	paid, inspected := catalogtest.Providers(1), catalogtest.Providers(1)
	paid[0].Payee = "thief"
	wire.Optional(wire.NewSchema("provider"), 99, "result", wire.WriteUint[uint64], wire.ReadNonzero).Set(&inspected[0].Fields, 1)
	for name, c := range map[string]struct {
		draft catalog.Draft
		needs mesh.Rights
	}{
		"an item":       {catalog.Draft{Items: catalog.Sorted(catalog.Item{ID: mesh.ItemID{2}, Size: 1})}, mesh.MayStore},
		"a copy":        {catalog.Draft{Items: catalog.Sorted(heldBy(0, 1, 2))}, mesh.MayStore},
		"a move":        {catalog.Draft{Items: catalog.Sorted(heldBy(0, 2))}, mesh.MayStore | mesh.MayRelease},
		"a drop":        {catalog.Draft{Drop: []mesh.ItemID{{1}}}, mesh.MayDrop},
		"a payee":       {catalog.Draft{Providers: paid}, mesh.MayEnroll},
		"a provider":    {catalog.Draft{Providers: catalogtest.Providers(4)[3:]}, mesh.MayEnroll},
		"an inspection": {catalog.Draft{Providers: inspected}, mesh.MayInspect},
	} {
		enough := dividedMesh(t, c.needs)
		if _, err := enough.Store.Commit(enough.Archive, c.draft); err != nil {
			t.Errorf("%s, with the right: %v", name, err)
		}
		lacking := mesh.AllRights &^ c.needs
		if c.needs == mesh.MayInspect {
			lacking &^= mesh.MayEnroll
		} else if name == "a move" {
			lacking |= mesh.MayStore
		}
		m := dividedMesh(t, lacking)
		if _, err := m.Store.Commit(m.Archive, c.draft); !errors.Is(err, catalog.ErrNoRight) {
			t.Errorf("%s, with every other right: %v", name, err)
		}
		if _, err := m.Store.Commit(meshtest.Key("root"), c.draft); err != nil {
			t.Errorf("%s, by the root: %v", name, err)
		}
	}
	m := dividedMesh(t, mesh.AllRights)
	for kind, allowed := range map[uint8]bool{200: true, 201: false} {
		_, err := m.Store.Commit(m.Archive, catalog.Draft{Records: map[catalog.RecordKey][]byte{{Kind: kind}: {1}}})
		if allowed && err != nil || !allowed && !errors.Is(err, catalog.ErrNoRight) {
			t.Errorf("a record of kind %d: %v", kind, err)
		}
	}
}

func TestOnlyTheRootChangesTheCharter(t *testing.T) {
	later := mesh.DefaultParams()
	later.RerunPercent++
	newcomer, _ := meshtest.Auditor(4)
	for name, c := range map[string]struct {
		edit    func(*mesh.Charter)
		working bool
	}{
		"an auditor":             {edit: func(c *mesh.Charter) { c.Roster = append(slices.Clip(c.Roster), newcomer) }},
		"a client":               {edit: func(c *mesh.Charter) { c.Clients = []mesh.Client{{Name: "thief", Key: newcomer.Keys.Sign}} }},
		"a parameter":            {edit: func(c *mesh.Charter) { c.Params.JobRewardPercent = 100 }},
		"room that nobody needs": {edit: func(c *mesh.Charter) { c.Params.BatchProviders *= 2 }},
		"the end of the root":    {edit: (*mesh.Charter).ClearAuthority},
		"a higher limit": {edit: func(c *mesh.Charter) {
			a, _ := c.Authority()
			a.Working[0].DailyBytes++
			c.SetAuthority(a)
		}},
		"the planned parameters": {edit: func(c *mesh.Charter) { c.Params = later }, working: true},
	} {
		m := dividedMesh(t, mesh.AllRights, mesh.DefaultParams(), later)
		d := catalog.Draft{Charter: new(*m.Version.Charter())}
		c.edit(d.Charter)
		if _, err := m.Store.Commit(m.Archive, d); c.working && err != nil || !c.working && !errors.Is(err, catalog.ErrNoRight) {
			t.Errorf("%s, by a working key: %v", name, err)
		}
		if _, err := m.Store.Commit(meshtest.Key("root"), d); err != nil {
			t.Errorf("%s, by the root: %v", name, err)
		}
	}
}

func TestTheAmountsOfAChangeCountItsProvidersAndNoRecord(t *testing.T) {
	m := dividedMesh(t, mesh.AllRights)
	seq := m.Change(t, catalog.Draft{Providers: catalogtest.Providers(500), Records: map[catalog.RecordKey][]byte{{Kind: 200}: {1}}}).Ref().Seq
	h, amounts, err := m.Store.Amounts(seq)
	if err != nil || amounts.Providers != 500 {
		t.Fatalf("%+v, %v", amounts, err)
	}
	path, _ := m.Store.ChangeFile(seq)
	file, _ := os.ReadFile(path)
	body := bytes.NewReader(file[catalog.HeaderSize:])
	if amounts, err := catalog.ReadAmounts(h, body, 10); err != nil || amounts.Providers != 11 || body.Len() < len(file)/2 {
		t.Errorf("with a limit: %+v, %v, and %d of %d bytes are unread", amounts, err, body.Len(), len(file))
	}
}
