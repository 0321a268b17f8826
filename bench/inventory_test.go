//go:build e2e

package bench

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/inventory"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
)

// TestInventory imports a whole catalog from a CSV file that is not in order.
func TestInventory(t *testing.T) {
	d := newDesk(t)
	providers, items := catalogtest.Providers(sized(200, 40_000)), sized(20_000, 12_000_000)
	records := []any{"archive", "init"}
	for _, p := range providers {
		record := archive.Record{Role: archive.RoleProvider, Name: p.Name, URL: p.URL, Kind: catalog.Stock}
		must(0, os.WriteFile(d.path(fmt.Sprint(p.ID)), record.Encode(), 0o600))
		records = append(records, p.ID)
	}
	for i := range siteAuditors {
		name := fmt.Sprint("auditor-", i)
		d.run(nil, "keys", "auditor", "--name", name, "--url", "http://"+freeAddress(), "--peer", freeAddress(), "--out", name)
		records = append(records, name+".json")
	}
	d.run(nil, records...).print(fmt.Sprintf("archive init, %d providers", len(providers)))

	file := must(os.Create(d.path("all.csv")))
	defer file.Close()
	rows := inventory.NewWriter(file, false)
	var sample []catalog.Item
	for it := range catalogtest.Uneven(items, len(providers), 3) {
		slices.Reverse(it.ID[:]) // so that the rows are not sorted
		for _, h := range it.Holders {
			must(0, rows.Write(it.ID, it.Size, providers[h.Provider].Name))
		}
		if d.rand.IntN(items) < 10_000 {
			it.Holders = slices.Clone(it.Holders)
			sample = append(sample, it)
		}
	}
	must(0, rows.Flush())
	d.run(nil, "archive", "inventory", "all.csv").print(fmt.Sprintf("archive inventory, %d rows", 3*items))

	version := must(must(catalog.Open(d.path("archive/catalog"))).Latest())
	d.expect(version.Totals().Items == uint64(items)+1, "the catalog has %d items, with the inventory's mark", version.Totals().Items)
	for _, want := range sample {
		got, _, err := version.Item(want.ID)
		d.expect(err == nil && got.Size == want.Size && slices.Equal(got.Holders, want.Holders), "the catalog has %v, not %v: %v", got, want, err)
	}
	d.run(nil, "archive", "place").print("archive place, nothing to do")
}
