package client

import (
	"math/rand/v2"
	"testing"
	"time"
)

// CallEveryCatalogLarge lasts until the test ends.
func CallEveryCatalogLarge(t *testing.T) {
	was := smallCatalog
	smallCatalog = 0
	t.Cleanup(func() { smallCatalog = was })
}

// DoubtHintsSoon has reads by a hint search almost at once, until the test ends.
func DoubtHintsSoon(t *testing.T) {
	was := hintPatience
	hintPatience = time.Millisecond
	t.Cleanup(func() { hintPatience = was })
}

// Other tests expect equal holders in the order of their IDs.
func init() { drawWait = func() float64 { return 1 } }

// RankByChance gives clients their real ranking, with a fixed seed, until the test ends.
func RankByChance(t *testing.T) {
	fixed := drawWait
	drawWait = rand.New(rand.NewPCG(1, 2)).ExpFloat64
	t.Cleanup(func() { drawWait = fixed })
}
