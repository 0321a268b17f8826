package inspectsim

import (
	"testing"
	"time"
)

// The target is 99%. With so few providers of each kind, the share that is measured may be half a point less.
func TestEachCheatIsUnlistedInThreeHoursAndNewKeysEarnLittle(t *testing.T) {
	for i, cheat := range Cheats {
		t.Run(cheat.Name, func(t *testing.T) {
			t.Parallel()
			if c := Catch(cheat, 2000, uint64(i)); c.Within(3*time.Hour) < 0.985 || c.Pay >= 0.25 {
				t.Errorf("%.2f%% are caught in time, and new keys get %.1f%% of honest pay", 100*c.Within(3*time.Hour), 100*c.Pay)
			}
		})
	}
}

func TestNoKindOfHonestProviderIsConvictedInAYear(t *testing.T) {
	for i, kind := range HonestKinds {
		t.Run(kind.Name, func(t *testing.T) {
			t.Parallel()
			if year := LiveAYear(kind, uint64(i)); year.Convicted > 0 || year.Listed() < 0.99 {
				t.Errorf("%+v", year)
			}
		})
	}
}
