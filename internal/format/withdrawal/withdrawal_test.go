package withdrawal_test

import (
	"encoding/hex"
	"errors"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/withdrawal"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

var root = meshtest.Key("root")

// newMesh has one item, and a working key with every right and kind.
func newMesh(t *testing.T) *catalogtest.Mesh {
	founders := meshtest.New(4)
	key := mesh.WorkingKey{Name: "working", Key: founders.Archive.Public().Sign, Rights: mesh.AllRights, Kinds: mesh.KindsWhere(func(uint8) bool { return true })}
	founders.Genesis.Charter.SetAuthority(mesh.Authority{Root: root.Public().Sign, Working: []mesh.WorkingKey{key}})
	return catalogtest.Found(t, founders, catalogtest.Providers(1), []catalog.Item{{ID: mesh.ItemID{1}, Size: 9}})
}

func takedown() catalog.Draft {
	d := catalog.Draft{Drop: []mesh.ItemID{{1}}}
	withdrawal.Put(&d, 0, withdrawal.Notice{Time: time.Unix(1_800_000_000, 0), Reason: "why", Items: d.Drop, Shards: []mesh.ItemID{{2}}})
	return d
}

func TestOnlyTheRootWithdrawsAndNobodyListsTheItemAgain(t *testing.T) {
	m := newMesh(t)
	if _, err := m.Store.Commit(m.Archive, takedown()); !errors.Is(err, catalog.ErrNoRight) {
		t.Fatalf("a working key's takedown: %v", err)
	}
	v, err := m.Store.Commit(root, takedown())
	if err != nil {
		t.Fatal(err)
	}
	if err := withdrawal.Check(v, mesh.ItemID{1}); !errors.Is(err, withdrawal.ErrWithdrawn) || !strings.Contains(err.Error(), `2027-01-15: "why"`) {
		t.Errorf("the item's record gives %v", err)
	}
	for key := range takedown().Records {
		if _, err := m.Store.Commit(m.Archive, catalog.Draft{Records: map[catalog.RecordKey][]byte{key: nil}}); !errors.Is(err, catalog.ErrNoRight) {
			t.Errorf("a working key's deletion of kind %d: %v", key.Kind, err)
		}
	}
	again := catalog.Draft{Items: catalog.Sorted(catalog.Item{ID: mesh.ItemID{1}, Size: 9})}
	_, byWorking := m.Store.Commit(m.Archive, again)
	_, byRoot := m.Store.Commit(root, again)
	if !errors.Is(byWorking, catalog.ErrRefused) || !errors.Is(byRoot, catalog.ErrRefused) {
		t.Errorf("listing it again: %v; %v", byWorking, byRoot)
	}
	m.Change(t, catalog.Draft{Items: catalog.Sorted(catalog.Item{ID: mesh.ItemID{2}, Size: 9})}) // an undo may list a shard again
}

func TestATakedownOfAnySizeReadsBackWhole(t *testing.T) {
	m, want := newMesh(t), withdrawal.Log{Items: map[mesh.ItemID]bool{}, Shards: map[mesh.ItemID]bool{}}
	for round, sizes := range [][2]byte{{1, 0}, {45, 0}, {46, 80}, {3, 250}} {
		n := withdrawal.Notice{Time: time.Unix(1<<37, 0), Reason: strings.Repeat("x", withdrawal.MaxReason)}
		for i := range sizes[0] {
			n.Items = append(n.Items, mesh.ItemID{7, byte(round), i})
			want.Items[n.Items[i]] = true
		}
		for i := range sizes[1] {
			n.Shards = append(n.Shards, mesh.ItemID{8, byte(round), i})
			want.Shards[n.Shards[i]] = true
		}
		var d catalog.Draft
		withdrawal.Put(&d, want.Last, n)
		v, err := m.Store.Commit(root, d)
		if err != nil {
			t.Fatal(err)
		}
		want.Last += (uint64(sizes[0]) + uint64(sizes[1]) + 44) / 45
		if got, err := withdrawal.ReadLog(v); err != nil || got.Last != want.Last || !maps.Equal(got.Items, want.Items) || !maps.Equal(got.Shards, want.Shards) {
			t.Fatalf("round %d: %d notices, %d items and %d shards; %v", round, got.Last, len(got.Items), len(got.Shards), err)
		}
	}
}

func TestTheRecordsKeepTheirBytes(t *testing.T) {
	zeros := strings.Repeat("00", 31)
	want := map[string]string{
		"6e01" + zeros[2:]:                "01",
		"6f0000000000000001" + zeros[16:]: "80a4a7da06" + "03776879" + "0101" + zeros + "0102" + zeros + "00",
	}
	got := map[string]string{}
	for key, value := range takedown().Records {
		got[key.String()] = hex.EncodeToString(value)
	}
	if !maps.Equal(got, want) {
		t.Errorf("the records are %v", got)
	}
}

func FuzzNotice(f *testing.F) {
	key := catalog.RecordKey{Kind: catalog.NoticeKind, ID: catalog.NumberID[uint64](1)}
	f.Add(takedown().Records[key])
	f.Fuzz(func(t *testing.T, value []byte) {
		var list catalog.RecordList
		list.Add(key, value)
		if n, found, err := withdrawal.Get(list, 1); found && (err != nil || len(n.Reason) > withdrawal.MaxReason) {
			t.Errorf("%+v, %v", n, err)
		}
	})
}
