package score_test

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// Nobody knows which copies were on the lost disk.
//
// Limit (delay): A large loss makes all intact copies at that provider suspect too, until votes have marked the
// lost ones. Clients try them last, and the archive does not count on them.
func TestLimitALargeLossMakesIntactCopiesSuspect(t *testing.T) {
	items := catalogtest.Items(200, 1, 1)
	m := publishtest.New(t, catalogtest.New(t, 4, catalogtest.Providers(1), items))
	m.Close(publishtest.Epoch{Confirmed: claimsOfLoss(items[:8]), Open: claimsOfLoss(items[8:9])})
	rows, err := m.Last.ProviderRows()
	if err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, rows[0].Suspect > 1, "with 8 losses and 1 open claim, %d copies are suspect", rows[0].Suspect)
}
