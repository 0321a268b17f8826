package score_test

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

// Of the ten auditors, three may lie.
func TestClaimsThatLiarsCrowdOutCountTowardsALargeLoss(t *testing.T) {
	for name, tc := range map[string]struct {
		confirmed, accusers, claimsEach int
		oneCopy, begins                 bool
	}{
		"the liars alone, with many claims": {confirmed: 7, accusers: 3, claimsEach: 20},
		"one more accuser":                  {confirmed: 7, accusers: 4, claimsEach: 1, begins: true},
		"too few in all":                    {confirmed: 2, accusers: 8, claimsEach: 9},
		"enough in all":                     {confirmed: 2, accusers: 9, claimsEach: 1, begins: true},
		"all accuse one copy":               {confirmed: 7, accusers: 9, claimsEach: 1, oneCopy: true},
	} {
		items := catalogtest.Items(200, 1, 1)
		m := publishtest.New(t, catalogtest.New(t, 10, catalogtest.Providers(1), items))
		m.Close(publishtest.Epoch{Confirmed: claimsOfLoss(items[:tc.confirmed]), Edit: func(h *batch.Header, body *batch.Body) {
			if first := 10 + int(h.Author)*tc.claimsEach; h.Slot == 9 && int(h.Author) < tc.accusers {
				if tc.oneCopy {
					first = 10
				}
				body.Claims = claimsOfLoss(items[first:][:tc.claimsEach])
			}
		}})
		if large, err := verdict.FindLargeLosses(m.Last, verdict.AllLargeLosses); err != nil || (large[0] != 0) != tc.begins {
			t.Errorf("%s: the large losses are %v, %v", name, large, err)
		}
	}
}
