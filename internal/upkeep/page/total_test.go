package page

import (
	"testing"
	"testing/synctest"

	"github.com/auditmesh/auditmesh/internal/score/reward"
)

// The provider earns a tenth of what is seen. The newer period is wholly unseen, and the older one half.
func TestTheTotalSpreadsUnseenSlotsOverAllPeriods(t *testing.T) {
	var v view
	v.Earnings.Value = []period{
		{From: 2, To: 2, basis: reward.Basis{Unseen: 800}},
		{From: 1, To: 1, Paid: 80, spread: 40, basis: reward.Basis{Storage: 40, Budget: 400, Unseen: 400}},
	}
	if paid := v.Total().Paid; paid != 160 {
		t.Errorf("two epochs pay %d", paid)
	}
	v.Earnings.Value[0].basis = reward.Basis{Withheld: 800}
	if total := v.Total(); total.Paid != 80 || total.Withheld != 80 {
		t.Errorf("after a conviction they pay %d, and withhold %d", total.Paid, total.Withheld)
	}
}

func TestWithheldPayIsShownForAnyRange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		visit := open(t, &fake{latest: 10, settled: 6, convicted: true})
		visit("http://localhost/?budget=1000.00", "Another 4% is withheld", "60.00 paid, and 0.00 held; 40.00 is withheld", "<th>Withheld")
		visit("http://localhost/?budget=1000.00&from=6&to=7", "50.00 paid, and 0.00 held; 50.00 is withheld")
	})
}
