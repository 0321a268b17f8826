package catalog_test

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

var testKinds = []catalog.RecordKind[uint64]{
	catalog.NewRecordKind(250, "first", wire.WriteUint[uint64], (*wire.Reader).Uint),
	catalog.NewRecordKind(251, "second", wire.WriteUint[uint64], (*wire.Reader).Uint),
	catalog.NewRecordKind(catalog.FirstRecordKind, "lowest", wire.WriteUint[uint64], (*wire.Reader).Uint),
}

func meshUnder(tb testing.TB, rules uint64, providers int) *catalogtest.Mesh {
	founders := meshtest.New(4)
	founders.Genesis.Charter.Params.Rules = rules
	return catalogtest.Found(tb, founders, catalogtest.Providers(providers), nil)
}

func recordsOf(t *testing.T, kind catalog.RecordKind[uint64], from catalog.RecordReader, prefix []byte) map[catalog.RecordID]uint64 {
	t.Helper()
	all, last := map[catalog.RecordID]uint64{}, []byte(nil)
	if err := kind.EachWithPrefix(from, prefix, func(id catalog.RecordID, value uint64) error {
		if bytes.Compare(id[:], last) <= 0 {
			t.Errorf("record %x follows %x", id, last)
		}
		all[id], last = value, id[:]
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	return all
}

func TestRecordsReadAsWrittenFromAStoreAServerAndAMirror(t *testing.T) {
	for seed, providers := range []int{0, 3, 100} {
		r, m := rand.New(rand.NewPCG(uint64(seed), 0)), meshUnder(t, 7, providers)
		copied := must(catalog.Open(t.TempDir()))
		must(copied.Import(bytes.NewReader(changeBytes(m.Store, 1))))
		want := []map[catalog.RecordID]uint64{{}, {}, {}}
		someID := func() catalog.RecordID {
			return catalog.RecordID{0: byte(r.IntN(3)), 9: byte(r.IntN(8) << 3), 30: byte(r.IntN(4))}
		}
		for change := range 12 {
			var d catalog.Draft
			for range 1 + r.IntN(1+6*change) {
				k, id := r.IntN(len(testKinds)), someID()
				if r.IntN(3) == 0 {
					testKinds[k].Delete(&d, id)
					delete(want[k], id)
				} else {
					want[k][id] = r.Uint64()
					testKinds[k].Put(&d, id, want[k][id])
				}
			}
			v := m.Change(t, d)
			edited := map[catalog.RecordKey][]byte{}
			must(0, m.Store.RecordsEditedBy(v.Ref().Seq, func(key catalog.RecordKey, value []byte) { edited[key] = value }))
			must(copied.Import(bytes.NewReader(changeBytes(m.Store, v.Ref().Seq))))
			if !maps.EqualFunc(edited, d.Records, bytes.Equal) || !slices.Equal(must(copied.Latest()).Providers(), catalogtest.Providers(providers)) {
				t.Fatalf("seed %d, change %d: other edits or other providers", seed, change)
			}
			for _, from := range []catalog.RecordReader{
				v, must(copied.Latest()),
				catalog.RecordProofs{Root: v.Ref().Root, Prove: v.ProveRecord},
				catalog.RecordProofs{Root: v.Ref().Root, Prove: remote(m.Store, v.Ref()).ProveRecord},
			} {
				for k, kind := range testKinds {
					id, ones := someID(), maps.Clone(want[k])
					maps.DeleteFunc(ones, func(id catalog.RecordID, _ uint64) bool { return id[0] != 1 })
					value, found, err := kind.Get(from, id)
					if _, exists := want[k][id]; err != nil || found != exists || value != want[k][id] {
						t.Fatalf("seed %d, %T: %d, %v, %v", seed, from, value, found, err)
					}
					if !maps.Equal(recordsOf(t, kind, from, nil), want[k]) || !maps.Equal(recordsOf(t, kind, from, []byte{1}), ones) {
						t.Fatalf("seed %d, %T: kind %d lists other records", seed, from, kind.Number())
					}
				}
			}
		}
	}
}

func TestAServerCannotHideARecord(t *testing.T) {
	m, kind := meshUnder(t, 7, 40), testKinds[0]
	var d catalog.Draft
	for n := range uint64(50) {
		kind.Put(&d, catalog.NumberID(n), n)
	}
	before := m.Version
	v := m.Change(t, d)
	hidden := kind.Key(catalog.NumberID[uint64](32))
	for name, lie := range map[string][]byte{
		"an older version": must(before.ProveRecord(hidden)),
		"its neighbour":    must(v.ProveRecord(kind.Key(catalog.NumberID[uint64](33)))),
		"a provider":       must(v.ProveProvider(0)),
		"an item":          must(v.ProveItem(mesh.ItemID{250})),
	} {
		liar := catalog.RecordProofs{Root: v.Ref().Root, Prove: func(key catalog.RecordKey) ([]byte, error) {
			if key == hidden {
				return lie, nil
			}
			return v.ProveRecord(key)
		}}
		_, _, errGet := kind.Get(liar, hidden.ID)
		errList := kind.Each(liar, func(catalog.RecordID, uint64) error { return nil })
		if !errors.Is(errGet, catalog.ErrBadProof) || !errors.Is(errList, catalog.ErrBadProof) {
			t.Errorf("%s: %v, %v", name, errGet, errList)
		}
	}
}

func TestEditingRecordsSharesTheListOfProviders(t *testing.T) {
	m := meshUnder(t, 7, 100)
	var d catalog.Draft
	testKinds[0].Put(&d, catalog.RecordID{}, 1)
	first := m.Change(t, d)
	testKinds[0].Put(&d, catalog.RecordID{}, 2)
	if &m.Change(t, d).Providers()[0] != &first.Providers()[0] {
		t.Error("the providers were decoded again")
	}
}

// An auditor of an earlier release refuses both, so one of this release must too.
func TestRecordsAndProviderFieldsNeedATaggedCharter(t *testing.T) {
	m, provider := meshUnder(t, 6, 1), catalogtest.Providers(1)
	wire.Optional(wire.NewSchema("provider"), 1000, "later", wire.WriteUint[uint64], wire.ReadNonzero).Set(&provider[0].Fields, 5)
	var d catalog.Draft
	testKinds[0].Put(&d, catalog.RecordID{}, 1)
	for _, early := range []catalog.Draft{d, {Providers: provider}} {
		if _, err := m.Store.Commit(m.Archive, early); !errors.Is(err, catalog.ErrRefused) {
			t.Errorf("under rules 6: %v", err)
		}
	}
	d.Charter, d.Providers = new(*m.Version.Charter()), provider
	d.Charter.Params.Rules = 7
	if v := m.Change(t, d); v.Providers()[0] != provider[0] || len(recordsOf(t, testKinds[0], v, nil)) != 1 {
		t.Errorf("the change that switches the charter lost its edits: %+v", v.Providers())
	}
}

func TestBadRecordsAndProviderFieldsAreRefused(t *testing.T) {
	m, provider := meshUnder(t, 7, 1), catalogtest.Providers(1)
	wire.Required(wire.NewSchema("provider"), 1000, "later", wire.WriteUint[uint64], wire.ReadNonzero).Set(&provider[0].Fields, 5)
	for name, d := range map[string]catalog.Draft{
		"a provider's key":          {Records: map[catalog.RecordKey][]byte{{}: {1}}},
		"a long value":              {Records: map[catalog.RecordKey][]byte{{Kind: 250}: make([]byte, catalog.MaxRecordBytes+1)}},
		"an unknown required field": {Providers: provider},
	} {
		if _, err := m.Store.Commit(m.Archive, d); !errors.Is(err, catalog.ErrRefused) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func FuzzVerifyRecord(f *testing.F) {
	m, key := meshUnder(f, 7, 40), testKinds[0].Key(catalog.RecordID{})
	v := m.Change(f, catalog.Draft{Records: map[catalog.RecordKey][]byte{key: {9}, {Kind: 251}: {8}}})
	f.Add(must(v.ProveRecord(key)))
	f.Add(must(v.ProveProvider(0)))
	f.Fuzz(func(t *testing.T, proof []byte) {
		if value, err := catalog.VerifyRecord(v.Ref().Root, key, proof); err == nil && !bytes.Equal(value, []byte{9}) {
			t.Errorf("proved %x", value)
		}
	})
}

// Damage would send its operator to 'archive recover', which cannot help.
func TestACharterThatALaterReleaseStoredIsNotTakenForDamage(t *testing.T) {
	m := meshUnder(t, 7, 0)
	later, h := *m.Version.Charter(), *must(m.Store.Header(1))
	wire.Required(wire.NewSchema("charter"), 1000, "later", wire.WriteUint[uint64], wire.ReadNonzero).Set(&later.Fields, 5)
	h.Charter, h.CharterBytes = later.Hash(), uint64(len(later.Encode()))
	must(0, os.WriteFile(must(m.Store.ChangeFile(1)), catalog.Resign(h, later.Encode(), m.Archive), 0o644))
	if _, _, err := m.Store.Charter(1); !errors.Is(err, wire.ErrTooNew) || errors.Is(err, catalog.ErrDamaged) {
		t.Errorf("got %v", err)
	}
}
