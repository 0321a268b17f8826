package settings

import (
	"maps"
	"net/netip"
	"reflect"
	"testing"
	"time"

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

// Any record, in either form, is refused, or gives a setting that survives being written again.
func FuzzRecords(f *testing.F) {
	m := catalogtest.New(f, 4, catalogtest.Providers(1), nil)
	samples := Edits{}
	samples.PutMember(0, Member{Invitation: 1, Leaving: true})
	samples.PutInvitation(0, Invitation{Uses: 4, Expires: time.Unix(1e9, 0)})
	samples.ReplacePolicy(Policy{}, Policy{Reception: "http://reception.example", Relays: []string{"relay.example:7700"}})
	samples.PutNetwork(0, netip.MustParsePrefix("192.0.2.0/24"), m.Archive)
	for _, record := range samples {
		f.Add(record, false)
		f.Add(record, true)
	}
	f.Fuzz(func(t *testing.T, record []byte, tagged bool) {
		if len(record) > catalog.MaxRecordBytes {
			return
		}
		m := catalogtest.Found(t, m.Mesh, catalogtest.Providers(1), nil)
		write := func(e Edits) *catalog.Version {
			var d catalog.Draft
			must(0, e.AddTo(&d, m.Version))
			return m.Change(t, d)
		}
		raw, again := Edits{}, Edits{}
		for kind := range oldKinds {
			raw[catalog.RecordKey{Kind: kind}] = record
		}
		if tagged {
			raw[wantedKind.Key(catalog.RecordID{})], raw[moveKind.Key(catalog.RecordID{})] = record, record
		} else {
			m.SetParams(t, func(p *mesh.Params) { p.Rules = 6 })
			var names []catalog.Item
			for _, kind := range []byte{kindNamesItem, kindNamesBytes} {
				for _, id := range entriesOf(string(recordPrefix(kind, 0)), record) {
					names = append(names, catalog.Item{ID: id, Size: size})
				}
			}
			m.Change(t, catalog.Draft{Items: catalog.Sorted(names...)})
		}
		v := write(raw)
		_, _ = Networks(v, m.Archive) // it must not panic
		_, _ = ReadOwed(v)
		_, _ = Inventories(v)
		items, _ := NamesItems(v)
		_, _ = ReadInline(v, items[0].ID)
		if _, err := Read(v); err != nil && !tagged { // only a tagged catalog has been given bad records of its kinds
			t.Error(err)
		}
		members, _ := Members(v)
		invitations, _ := Invitations(v)
		policy, policyErr := ReadPolicy(v)
		again.PutMember(0, members[0])
		again.PutInvitation(0, invitations[0])
		again.ReplacePolicy(policy, policy)
		v = write(again)
		if len(members) > 0 && !maps.Equal(must(Members(v)), members) {
			t.Errorf("the member %+v changed", members[0])
		}
		if len(invitations) > 0 && !maps.Equal(must(Invitations(v)), invitations) {
			t.Errorf("the invitation %+v changed", invitations[0])
		}
		if policyErr == nil && !reflect.DeepEqual(must(ReadPolicy(v)), policy) {
			t.Errorf("the policy %+v changed", policy)
		}
	})
}
