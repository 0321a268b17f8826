package group

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

func TestRecordsGiveNeitherNamesNorKeysAway(t *testing.T) {
	root, ada, g := keys.Generate(), keys.Generate(), must(New("lung-trial"))
	g.Members = []Member{NewMember("Ada Hartmann", ada)}
	for range 30 { // so that each value has several parts
		g.Renew()
	}
	var d catalog.Draft
	if err := g.Put(&d, catalog.RecordList{}, root, nil); err != nil {
		t.Fatal(err)
	}
	records := catalog.RecordList{}
	for _, key := range slices.SortedFunc(maps.Keys(d.Records), func(a, b catalog.RecordKey) int { return strings.Compare(a.String(), b.String()) }) {
		value := d.Records[key]
		records.Add(key, value)
		for _, secret := range [][]byte{[]byte("lung"), []byte("Hartmann"), []byte("AGE-SECRET"), g.Members[0].publicKey[:16]} {
			if bytes.Contains(value, secret) {
				t.Errorf("record %s has %q", key, secret)
			}
		}
	}
	if got := must(Granted(records, ada)); len(got) != 1 || got[0].Name != g.Name || got[0].Generations() != 31 || got[0].Recipient().String() != g.Recipient().String() {
		t.Errorf("the member has %d groups", len(got))
	}
	if got := must(All(records, root)); len(got) != 1 || !got[0].Members[0].SameKey(g.Members[0]) {
		t.Errorf("the root has %d groups", len(got))
	}
	if _, err := All(records, ada); err == nil || len(must(Granted(records, root))) > 0 {
		t.Error("a record opens for another key")
	}
}

func TestOnlyTheGroupsNewestKeysOpenAnIndexOrMakeOne(t *testing.T) {
	g, other := must(New("trial")), must(New("trial"))
	old := g.Keys
	g.Renew()
	other.ID = g.ID
	other.Renew()
	item := g.Seal(Index{Folder: "/data/ward", Number: 3, Editions: []Edition{{Number: 1}}})
	if x, err := g.Open(item); err != nil || x.Name() != "ward" || x.Number != 3 || len(x.Editions) != 1 {
		t.Errorf("the index is %+v, %v", x, err)
	}
	for _, k := range []Keys{old, other.Keys} {
		if _, err := k.Open(item); !errors.Is(err, ErrForeignIndex) {
			t.Errorf("other keys give %v", err)
		}
	}
	for i := range item {
		damaged := bytes.Clone(item)
		damaged[i] ^= 1
		if _, err := g.Open(damaged); !errors.Is(err, ErrForeignIndex) {
			t.Errorf("damage to byte %d gives %v", i, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	g, member := must(New("trial")), NewMember("ada", keys.Generate())
	var w wire.Writer
	g.write(&w)
	f.Add(w.Buf)
	f.Add(member.Record())
	f.Add(g.Seal(Index{}))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = g.Open(data) // these must only not panic
		_, _ = Pointers.Decode(data)
		readKeys(wire.NewReader("keys", data))
		if m, err := ParseRecord(data); err == nil && !must(ParseRecord(m.Record())).SameKey(m) {
			t.Error("a record changed")
		}
	})
}
