package page

import (
	"testing"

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
}
