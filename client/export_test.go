package client

import "testing"

// CallEveryCatalogLarge lasts until the test ends.
func CallEveryCatalogLarge(t *testing.T) {
	was := smallCatalog
	smallCatalog = 0
	t.Cleanup(func() { smallCatalog = was })
}

// Other tests expect equal holders in the order of their IDs.
func init() { drawMargin, realMargin = func() uint32 { return 0 }, drawMargin }

var realMargin func() uint32

// RankByChance gives clients their real ranking until the test ends.
func RankByChance(t *testing.T) {
	fixed := drawMargin
	drawMargin = realMargin
	t.Cleanup(func() { drawMargin = fixed })
}
