package place

import (
	"os"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// holdersFile is a cache of a health.HolderTable. Without it, place looks up every shard.
const holdersFile = "holders.cache"

// EachMaybeLost visits at least those stripes that have under K shards that are not gone. Unless it is a dry run, it makes the next call quick.
func EachMaybeLost(a *archive.Archive, stripes *health.Stripes, dryRun bool, visit func(*health.Stripe) error) error {
	if stripes.Version.Totals().Items <= smallCatalog {
		return stripes.Each(visit)
	}
	data, _ := os.ReadFile(a.Path(holdersFile))
	table, _ := health.DecodeHolderTable(data) // one that is missing or damaged is made anew
	better, err := stripes.EachMaybeLost(table, visit)
	if better != nil && !dryRun {
		_ = durable.WriteFile(a.Path(holdersFile), better.Encode()) // an older table is still true
	}
	return err
}
