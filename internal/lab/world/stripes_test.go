package world

import (
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func placed(t *testing.T, text string, hosts int) *World {
	s, err := scenario.Parse([]byte(text))
	check(t, err)
	all := slices.Repeat([]string{"127.0.0.1"}, hosts)
	return New(s, Hosts{Auditors: all, Providers: all, Clients: all, Port: 10000}, time.Now())
}

func TestTheCatalogListsEveryShardAndLayoutAsTheProductReadsThem(t *testing.T) {
	w := placed(t, "{auditors: 4, providers: 200, items: 50, stripes: 5, epoch: 1m, changes: [{at: cutoff 1, stripes: 1}]}", 1)
	store, err := catalog.Open(t.TempDir())
	check(t, err)
	version, err := w.Found(store)
	check(t, err)
	g, err := w.Genesis(version.Ref().Root)
	check(t, err)
	check(t, store.Bind(g))
	for _, draft := range w.Drafts {
		version, err = store.Commit(ArchiveKey(), draft)
		check(t, err)
	}
	for s := range w.Stripes {
		for shard, holder := range w.ShardHolders(nil, s) {
			id := w.Content.ID(w.FirstShard(s) + shard)
			item, _, err := version.Item(id)
			check(t, err)
			_, index, found, err := stripe.ShardOf(version, id, item.Size)
			if check(t, err); !found || index != shard || len(item.Holders) != 1 || item.Holders[0].Provider != holder {
				t.Fatalf("shard %d of stripe %d is listed as %v, at index %d (%v)", shard, s, item, index, found)
			}
		}
	}
	for n := range w.CodedItems() {
		want, _ := w.Coded(n)
		item, _, err := version.Item(want.ID)
		check(t, err)
		layouts, err := stripe.Layouts(version, want.ID, item.Size)
		if check(t, err); len(layouts) != 1 {
			t.Fatalf("coded item %d has %d layouts", n, len(layouts))
		}
		extent := layouts[0][0]
		s, found, err := stripe.Get(version, extent.Stripe)
		if check(t, err); !found || extent.Offset+extent.Length > s.Length {
			t.Fatalf("coded item %d lies outside its stripe", n)
		}
	}
}

// A process with 500 clients ran out of descriptors.
func TestNoProcessHasMoreFollowersThanItHasDescriptorsFor(t *testing.T) {
	w := placed(t, `{auditors: 300, providers: 4000, items: 50, epoch: 1m, daemons: {count: 333}, clients: {count: 10000},
		provider_groups: {stating: 120}, acts: [{do: unserved, providers: stating}]}`, 7)
	daemons, all := make([]int, w.FarmCount()), 0
	for p := range mesh.ProviderID(w.Providers) {
		if w.Does(p, scenario.Unserved) && !w.IsDaemon(p) {
			t.Errorf("provider %d has losses to state, and is no daemon", p)
		}
		if w.IsDaemon(p) {
			daemons[w.FarmOf(p)]++
			all++
		}
	}
	if most := max(slices.Max(daemons), w.Clients.Count/w.CrowdCount()); all != 333 || most*w.Auditors > connectionsInProcess {
		t.Errorf("there are %d daemons, and up to %d followers in a process", all, most)
	}
}
