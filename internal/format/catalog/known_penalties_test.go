package catalog_test

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// Known issue (harm): Made-up providers that a stolen key has listed raise its limit on convictions once they have stayed for a day, by one for each hundred.
// `archive undo` takes the convictions back.
// To avoid it: Give keys that enroll few providers a low limit, with `archive keys limit --providers`.
func TestKnownBugMadeUpProvidersRaiseTheLimitOnConvictionsAfterADay(t *testing.T) {
	padded := catalogtest.Providers(808)
	if sameDay, _ := catalog.DailyPenalties(padded, catalog.Amounts{Providers: 800}); sameDay != 3 {
		t.Fatalf("on the same day the limit is %d", sameDay)
	}
	nextDay, _ := catalog.DailyPenalties(padded, catalog.Amounts{})
	knownbug.Expect(t, nextDay > 3, "a day later the limit is %d", nextDay)
}
