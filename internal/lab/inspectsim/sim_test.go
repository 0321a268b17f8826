package inspectsim

import (
	"slices"
	"testing"
	"time"
)

// The target is 99%. With so few providers of each kind, the share that is measured may be half a point less.
// Half of the mesh cheats at once, so the limits on pauses bind.
func TestEachCheatIsUnlistedInThreeHoursAndNewKeysEarnLittle(t *testing.T) {
	for i, cheat := range Cheats {
		t.Run(cheat.Name, func(t *testing.T) {
			t.Parallel()
			c := Crowd{Layout: WholeCopies, Cheats: []Cheat{cheat}, Each: 2000, Honest: 2000, Longest: 4 * time.Hour}
			c.Copies, c.RootSigns = 50, true
			if caught, pay := c.Catch(uint64(i))[0], c.PayUnderNewKeys(uint64(i))[0]; caught.Within(3*time.Hour) < 0.985 || pay >= 0.25 {
				t.Errorf("%.2f%% are caught in time, and new keys get %.1f%% of honest pay", 100*caught.Within(3*time.Hour), 100*pay)
			}
		})
	}
}

func TestNoKindOfHonestProviderIsConvictedInAYearOrSendsOverFifteenGigabytesAMonth(t *testing.T) {
	t.Parallel()
	const challenges = 5.4e9
	for i, year := range LiveAYear(WholeCopies, 1, 0) {
		if year.Convicted > 0 || year.Listed() < 0.99 || year.Pay() < 0.9 || year.MonthlyBytes()+challenges > 15e9 {
			t.Errorf("%s: %+v", HonestKinds[i].Name, year)
		}
	}
}

// The mesh is like that of TestEveryCheatOnStripes in e2e/archive. It has room for a pause in two seconds, and its screenings alone would take that.
// Its providers have only twelve shards, so one that borrows half of all items may have as few as two of them.
func TestCheatsInACrowdAreCaughtWherePausesAreScarce(t *testing.T) {
	t.Parallel()
	layout := Layout{Holders: 8, Need: 2, Copies: 12, Gap: 12 * time.Second, Answer: 2 * time.Second, Epoch: 8 * time.Second, RootSigns: true}
	all, silent, half, staller := Cheats[0], Cheats[1], Cheats[3], Cheats[8]
	c := Crowd{Layout: layout, Cheats: []Cheat{half, all, all, all, all, all, silent, silent, staller, staller, staller}, Each: 1, Honest: 37, Longest: 60 * layout.Epoch}
	const runs = 60
	missed := make([]int, len(c.Cheats))
	for seed := range uint64(runs) {
		for i, caught := range c.Catch(seed) {
			if caught.Within(c.Longest) < 1 {
				missed[i]++
			}
		}
	}
	if missed[0] > runs/5 || slices.Max(missed[1:]) > 0 {
		t.Errorf("of %d runs, each cheat was missed in %v", runs, missed)
	}
}

// A working key may convict three a day, and stop 15.
func TestOverTheDailyLimitsConvictsAreStoppedAndThenWaitForTheNextDay(t *testing.T) {
	t.Parallel()
	c := Crowd{Layout: WholeCopies, Cheats: Cheats[:1], Each: 24, Honest: 76, Longest: 2 * day}
	if caught := c.Catch(0)[0]; caught.Within(3*time.Hour) != 18.0/24 || caught.Within(day) != 18.0/24 || caught.Within(32*time.Hour) != 1 {
		t.Errorf("they are unlisted after %v", caught.Times)
	}
}

func TestAProviderThatAlwaysTricklesIsPaidAsIfItStatedThatRate(t *testing.T) {
	t.Parallel()
	cheats := []Cheat{{does: trickles(16 << 10)}, {does: trickles(8 << 10)}}
	caught := Crowd{Layout: WholeCopies, Cheats: cheats, Each: 2, Honest: 20, Longest: day}.Catch(0)
	if caught[0].Pay != 0.75 || caught[1].Pay != 0 {
		t.Errorf("at 16 and 8 KiB/s they get %+v", caught)
	}
}
